package filedisk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/metadata"
)

var fileDamages = map[string]func(t *testing.T, path string){
	"deleted":   func(t *testing.T, path string) { require.NoError(t, os.Remove(path)) },
	"emptied":   func(t *testing.T, path string) { require.NoError(t, os.Truncate(path, 0)) },
	"truncated": func(t *testing.T, path string) { require.NoError(t, os.Truncate(path, 5000)) },
	// Offset 8 is the format version.
	"flipped_version": func(t *testing.T, path string) { flipBits(t, path, 8) },
}

// runOnEachFile calls test for each kind of damage to each file of an open, bootstrapped disk.
func runOnEachFile(t *testing.T, test func(t *testing.T, disk *Disk, directory string, damage func())) {
	state, err := metadata.NewState("cluster", []metadata.Member{{Name: "a1", Group: "a"}}, nil, nil)
	require.NoError(t, err)
	for name, damage := range fileDamages {
		for _, file := range []string{"raft.0", "raft.1", "stamp.0", "stamp.1"} {
			t.Run(name+"_"+file, func(t *testing.T) {
				directory := filepath.Join(t.TempDir(), "control")
				disk, err := Open(directory)
				require.NoError(t, err)
				require.NoError(t, control.Bootstrap(disk, state, "a1"))
				for record := range control.RecordCount {
					require.NoError(t, disk.saveToBothFiles(record))
				}
				test(t, disk, directory, func() { damage(t, filepath.Join(directory, file)) })
			})
		}
	}
}

func TestReadDamagedToleratesTheLossOfAnyOneFile(t *testing.T) {
	runOnEachFile(t, func(t *testing.T, disk *Disk, directory string, damage func()) {
		require.NoError(t, disk.Close())
		damage()
		info := ReadDamaged(directory)
		require.NotNil(t, info)
		require.Equal(t, "a1 cluster", info.Name+" "+info.Membership.ClusterID)
	})
}

func TestScrubRestoresAnyOneFile(t *testing.T) {
	runOnEachFile(t, func(t *testing.T, disk *Disk, directory string, damage func()) {
		expected, err := control.ReadDisk(disk)
		require.NoError(t, err)
		repairedCount, err := disk.Scrub()
		require.NoError(t, err)
		require.Zero(t, repairedCount)
		damage()
		_, err = disk.Scrub()
		require.NoError(t, err)
		require.True(t, disk.records[control.RecordRaft].isIntact() && disk.records[control.RecordStamp].isIntact())
		require.NoError(t, disk.Close())

		reopened, err := Open(directory)
		require.NoError(t, err)
		actual, err := control.ReadDisk(reopened)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.NoError(t, reopened.Close())
	})
}
