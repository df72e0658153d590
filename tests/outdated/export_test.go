package outdated_test

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/cli/jsonl"
	"github.com/tervola/quorate/internal/devtools/devcluster"
)

type writerFunc func()

func (f writerFunc) Write(data []byte) (int, error) {
	f()
	return len(data), nil
}

func TestExportWithABoundIsOneState(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	// The row is too large for the export's buffer, so it is written before the next page is read.
	position := f.commitOperations(client.Put("bookings", "a", bytes.Repeat([]byte("v"), api.MaxValueBytes)))
	for _, bound := range []client.ReadOptions{{MaxStaleness: time.Millisecond}, {After: position}} {
		f.commitOperations(client.Put("bookings", "z", []byte("earlier")))
		var output strings.Builder
		changeRow := writerFunc(func() {
			f.commitOperations(client.Put("bookings", "z", []byte("later")))
			time.Sleep(50 * time.Millisecond) // The node applies it meanwhile.
		})
		options := jsonl.ExportOptions{Tables: []string{"bookings"}, Read: bound, Progress: changeRow}
		_, err := jsonl.Export(t.Context(), f.database, &output, options)
		require.NoError(t, err)
		require.Contains(t, output.String()[api.MaxValueBytes:], "earlier")
	}
	lost := jsonl.ExportOptions{Read: client.ReadOptions{After: client.Position{Index: 1}}, Progress: io.Discard}
	_, err := jsonl.Export(t.Context(), f.database, io.Discard, lost)
	require.Error(t, err)
}
