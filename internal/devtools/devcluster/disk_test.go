package devcluster

import (
	"bytes"
	"log/slog"
	"math/bits"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

var fileContents = append(bytes.Repeat([]byte("data"), 100), make([]byte, 4096)...)

func newDisk(t *testing.T) disk {
	d := disk{filepath.Join(t.TempDir(), "a1"), slog.New(slog.DiscardHandler)}
	require.NoError(t, os.MkdirAll(filepath.Join(d.directory, "current"), 0o700))
	for name, data := range map[string][]byte{
		"current/first": fileContents, "current/second": fileContents, "empty": nil,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(d.directory, name), data, 0o600))
	}
	return d
}

func readFile(t *testing.T, d disk, name string) []byte {
	data, err := os.ReadFile(filepath.Join(d.directory, name))
	require.NoError(t, err)
	return data
}

func TestFlipBitChangesOneBitOfOneFile(t *testing.T) {
	d := newDisk(t)
	require.NoError(t, d.damageFile("", fileFaults["flip-bit"]))
	flippedCount := 0
	for _, name := range []string{"current/first", "current/second"} {
		for i, value := range readFile(t, d, name) {
			flippedCount += bits.OnesCount8(value ^ fileContents[i])
		}
	}
	require.Equal(t, 1, flippedCount)
}

func TestTruncateRemovesDataFromTheMatchingFile(t *testing.T) {
	d := newDisk(t)
	require.NoError(t, d.damageFile("*/s*", fileFaults["truncate"]))
	require.Equal(t, fileContents, readFile(t, d, "current/first"))
	require.Less(t, len(readFile(t, d, "current/second")), 400)
	for _, pattern := range []string{"empty", "../*", "["} {
		require.ErrorContains(t, d.damageFile(pattern, fileFaults["truncate"]), "no file in")
	}
}

func TestAnUnmountedDiskReturnsUnchanged(t *testing.T) {
	d := newDisk(t)
	require.ErrorContains(t, d.mountDirectory(), "needs an earlier unmount")
	require.NoError(t, d.unmountDirectory())
	require.NoDirExists(t, filepath.Join(d.directory, "current"))
	require.NoError(t, os.WriteFile(filepath.Join(d.directory, "hidden"), fileContents, 0o600))
	require.ErrorContains(t, d.unmountDirectory(), "already unmounted")
	require.NoError(t, d.mountDirectory())
	names, err := ListFiles(d.directory)
	require.NoError(t, err)
	require.Equal(t, []string{"current/first", "current/second"}, names)
}

func TestAnImageCanBeRestoredRepeatedly(t *testing.T) {
	d := newDisk(t)
	require.ErrorContains(t, d.restoreImage(), "needs an earlier save-image")
	require.NoError(t, replaceDirectory(d.directory+imageSuffix, d.directory))
	for range 2 {
		require.NoError(t, d.deleteFiles())
		require.NoError(t, d.restoreImage())
		require.Equal(t, fileContents, readFile(t, d, "current/first"))
	}
}
