package jsonl_test

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/cli/jsonl"
)

// F771: the refusal may be a false positive, so it justifies the omission of no row.
func TestImportRepeatsATransactionThatADeleteHasRefused(t *testing.T) {
	for _, ifAbsent := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			destination := newModelDestination(0)
			destination.getFailure = func(number int) error {
				if number < 10 {
					return &client.Error{Code: client.ErrRefused, Reason: string(api.ErrorDeletedSince)}
				}
				return nil
			}
			result, err := jsonl.Import(t.Context(), destination, strings.NewReader(formatDistinctLines(8)),
				jsonl.ImportOptions{Table: "t", IfAbsent: ifAbsent, ClusterVersion: api.ClusterVersion6})
			require.NoError(t, err)
			require.Equal(t, []int{8, 0, 8}, []int{result.RowCount, result.ExistingRowCount, len(destination.rows)})
		})
	}
}
