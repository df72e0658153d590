package jsonl_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/cli/jsonl"
)

var errOverload = &client.Error{Code: client.ErrRefused, Reason: string(api.ErrorOverload)}

// F972: the destination accepts one transaction in 30 s, so the import outlasts the timeout of a single overload.
func TestImportBacksOffDuringAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount = 12 * api.MaxOperations
		destination, acceptAt := newModelDestination(0), time.Now()
		destination.getFailure = func(int) error {
			if time.Now().Before(acceptAt) {
				return errOverload
			}
			acceptAt = time.Now().Add(30 * time.Second)
			return nil
		}
		result, err := destination.runImport(t, formatDistinctLines(rowCount), jsonl.ImportOptions{})
		require.NoError(t, err)
		require.Equal(t, []int{rowCount, rowCount}, []int{result.RowCount, len(destination.rows)})
		require.Less(t, destination.commitCount, 12*40, "expected about one retry per second")
	})
}

func TestImportStopsIfAnOverloadDoesNotEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		destination, startTime := newModelDestination(0), time.Now()
		destination.getFailure = func(int) error { return errOverload }
		result, err := destination.runImport(t, formatDistinctLines(12*api.MaxOperations), jsonl.ImportOptions{})
		require.ErrorIs(t, err, errOverload)
		require.Equal(t, 1, result.NextLine)
		require.InDelta(t, 2*time.Minute, time.Since(startTime), float64(5*time.Second))
	})
}
