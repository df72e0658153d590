package snapshot_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/cli/jsonl"
)

func TestExportOfAGivenSnapshotOmitsNewerTables(t *testing.T) {
	f := startFixture(t)
	id := f.takeSnapshot(f.replica, time.Hour)
	f.requireChange(f.replica.CreateTable(t.Context(), client.TableSettings{Name: "added"}))
	require.Contains(t, f.runCommand("export", "--at", id), `"initial"`)

	options := jsonl.ExportOptions{Tables: []string{"added"}, Read: client.ReadOptions{At: id}, Progress: io.Discard}
	_, err := jsonl.Export(t.Context(), f.replica, io.Discard, options)
	require.ErrorContains(t, err, "created after the snapshot")
}

// delayedWriter blocks each write until readyAt.
type delayedWriter struct{ readyAt time.Time }

func (w delayedWriter) Write(data []byte) (int, error) {
	time.Sleep(time.Until(w.readyAt))
	return len(data), nil
}

func TestExportRenewsAGivenSnapshotAtItsStart(t *testing.T) {
	const ttl = 8 * time.Second // It ends before the first periodic renewal.
	f := startFixture(t)
	options := jsonl.ExportOptions{Read: client.ReadOptions{At: f.takeSnapshot(f.leader, ttl)}, Progress: io.Discard}
	_, err := jsonl.Export(t.Context(), f.leader, delayedWriter{time.Now().Add(ttl + time.Second)}, options)
	require.NoError(t, err)
	f.requireValue(f.leader, options.Read.At, "initial")
}
