package diskio

import (
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// fileWithDescriptor has a descriptor that is not that of its contents.
type fileWithDescriptor struct {
	vfs.File
	descriptor uintptr
}

func (f fileWithDescriptor) Fd() uintptr { return f.descriptor }

func TestFailedWritebackFailsTheSync(t *testing.T) {
	reader, writer, err := os.Pipe() // A pipe refuses writeback.
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	file, err := vfs.NewMem().Create("file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	file = PaceWrites(fileWithDescriptor{file, writer.Fd()}, Task{})
	_, err = file.Write(make([]byte, unpacedStepBytes))
	require.ErrorIs(t, err, syscall.ESPIPE)
	require.ErrorIs(t, file.SyncData(), syscall.ESPIPE)
	require.ErrorIs(t, file.Sync(), syscall.ESPIPE)
}
