package diskio

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCreatedDirectorySurvivesAPowerFailure(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	require.NoError(t, CreateDirectory(fileSystem, "/data/a1/"))
	_, err := fileSystem.CrashClone(vfs.CrashCloneCfg{}).Stat("/data/a1")
	require.NoError(t, err)
}
