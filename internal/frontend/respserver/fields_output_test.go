package respserver_test

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
)

func TestFieldsAreChargedBeforeTheyAreSelected(t *testing.T) {
	row := strings.Repeat(`{"a":`, 64) + `"` + strings.Repeat("x", 15_000) + `"` + strings.Repeat("}", 64)
	node := respservertest.Start(t, respservertest.Config{Respond: func(*api.Request) api.Response {
		return api.Response{Found: true, Value: []byte(row)}
	}})
	command := []string{"GET", "t", "k", "FIELDS", "64"}
	for depth := 1; depth <= 64; depth++ {
		command = append(command, strings.Repeat("/a", depth))
	}
	pool := &node.Service.Output.Pool
	pool.MinAge = math.MaxInt64
	unread := fairshare.Hold{Pool: pool}
	require.True(t, unread.TryResize(fairshare.Owner{Address: fairshare.ParseAddress(node.Address)}, pool.Limit-100_000))
	require.Contains(t, respservertest.Dial(t, node).RunCommand(command...), "REFUSED")
	require.Contains(t, respservertest.Dial(t, node).RunCommand("GET", "t", "k", "FIELDS", "2", "/a", "/b"), "xxx")
	unread.Release()
	require.Greater(t, len(respservertest.Dial(t, node).RunCommand(command...)), 64*15_000)
}
