package datadir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/repair"
)

func FuzzDecodeOrigin(f *testing.F) {
	directory, err := Lock(f.TempDir())
	require.NoError(f, err)
	lineage := repair.Lineage{Stamps: []metadata.Stamp{{Run: 1 << 60}}}
	written := Origin{Version: originVersion, ClusterID: "id", Name: "a1", Lineage: lineage}
	require.NoError(f, directory.WriteOrigin(written))
	read, err := directory.ReadOrigin()
	require.NoError(f, err)
	require.Equal(f, written, read)
	require.NoError(f, directory.Close())
	data, err := os.ReadFile(filepath.Join(directory.Path, currentName, originName))
	require.NoError(f, err)
	for offset := range data {
		f.Add(uint(offset), byte(1))
	}
	// A wrong byte is damage, also in the version.
	f.Fuzz(func(t *testing.T, offset uint, mask byte) {
		damaged := append([]byte(nil), data...)
		damaged[offset%uint(len(data))] ^= max(mask, 1)
		origin, err := decodeOrigin(damaged)
		require.NoError(t, err)
		require.Zero(t, origin)
	})
}
