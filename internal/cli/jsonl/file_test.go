package jsonl

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExportFileHasItsNameOnlyWhenComplete(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "rows.jsonl")
	export := func(failure error) error {
		_, err := ExportFile(path, func(output io.Writer) (ExportResult, error) {
			_, err := io.WriteString(output, "row\n")
			require.NoError(t, err)
			require.NoFileExists(t, path)
			return ExportResult{}, failure
		})
		return err
	}
	require.ErrorIs(t, export(io.ErrUnexpectedEOF), io.ErrUnexpectedEOF)
	require.NoError(t, export(nil))
	require.ErrorIs(t, export(nil), fs.ErrExist)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "row\n", string(data))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}
