package service

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/document"
	"github.com/tervola/quorate/internal/codec/forward"
)

func TestProjectionIsNoLargerThanItsEstimate(t *testing.T) {
	random := rand.New(rand.NewPCG(945, 1))
	for range 300 {
		depth := 1 + random.IntN(document.MaxFields)
		row := strings.Repeat(`{"a":`, depth) + `"` + strings.Repeat("x", random.IntN(1<<random.IntN(16))) + `"` + strings.Repeat("}", depth)
		var fields [][]byte
		for i := range 1 + random.IntN(document.MaxFields) {
			absent := "/" + strconv.Itoa(i) + strings.Repeat([]string{"\x01", `"`, "b", "\u2028"}[random.IntN(4)], random.IntN(300))
			fields = append(fields, []byte([]string{strings.Repeat("/a", i), absent}[random.IntN(4)/3]))
		}
		response := api.Response{Found: true, Value: []byte(row)}
		if random.IntN(2) == 0 {
			response = api.Response{Rows: make([]api.Row, 1+random.IntN(20))}
			for i := range response.Rows {
				response.Rows[i].Value = []byte(row)
			}
		}
		estimatedBytes := EstimateDecodedBytes(fields, &response)
		if projectResponse(fields, &response) == nil {
			require.LessOrEqual(t, forward.EstimateResponseSize(&response), estimatedBytes)
		}
	}
	row := api.Response{Found: true, Value: []byte(strings.Repeat("1", 10_000))}
	require.Less(t, EstimateDecodedBytes([][]byte{[]byte("/a"), []byte("/b"), []byte("/c/d")}, &row), 11_000,
		"pointers that do not overlap count the row once")
}
