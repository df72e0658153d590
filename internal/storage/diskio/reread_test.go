package diskio

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// faultyReader fails the first failureCount reads that include badOffset.
type faultyReader struct {
	*bytes.Reader
	badOffset    int64
	failureCount int
}

func (r *faultyReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset <= r.badOffset && r.badOffset < offset+int64(len(buffer)) && r.failureCount > 0 {
		r.failureCount--
		return 0, syscall.ENODATA
	}
	return r.Reader.ReadAt(buffer, offset)
}

func TestOutageOfTheWholeDiskIsNoDamage(t *testing.T) {
	t.Parallel()
	// A full file system refuses a creation or a write from its counters in memory, without a request to the disk.
	probeFaults := map[string]struct {
		kind errorfs.OpKind
		err  error
	}{
		"sync fails":            {errorfs.OpFileSync, syscall.EIO},
		"no space for the file": {errorfs.OpCreate, syscall.ENOSPC},
		"quota refuses a write": {errorfs.OpFileWrite, syscall.EDQUOT},
		"no space at the sync":  {errorfs.OpFileSync, syscall.ENOSPC},
	}
	for name, fault := range probeFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			injector := errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == fault.kind {
					return fault.err
				}
				return nil
			})
			location := Location{errorfs.Wrap(vfs.NewMem(), injector), "/file"}
			_, unreadableOffsets, err := location.ReadSectors(&faultyReader{failureCount: 100}, make([]byte, SectorBytes), 0)
			require.ErrorIs(t, err, syscall.ENODATA)
			require.ErrorContains(t, err, fault.err.Error())
			require.NotErrorIs(t, err, ErrUnreadable)
			require.False(t, IsOutOfSpace(err), "a caller must not retry the read as a write to a full disk")
			require.Empty(t, unreadableOffsets)
		})
	}
}

func TestOnlyASectorThatStaysUnreadableIsReplaced(t *testing.T) {
	t.Parallel()
	location := Location{vfs.NewMem(), "/file"}
	contents := bytes.Repeat([]byte("data"), SectorBytes-1)
	buffer := make([]byte, 8*SectorBytes)
	count, unreadableOffsets, err := location.ReadSectors(&faultyReader{bytes.NewReader(contents), 9000, 2}, buffer, 0)
	require.NoError(t, err)
	require.Empty(t, unreadableOffsets)
	require.Equal(t, contents, buffer[:count])

	reader := &faultyReader{bytes.NewReader(contents), 9000, 100}
	count, unreadableOffsets, err = location.ReadSectors(reader, buffer, SectorBytes)
	require.NoError(t, err)
	require.Equal(t, []int64{2 * SectorBytes}, unreadableOffsets)
	expected := bytes.Clone(contents[SectorBytes:])
	copy(expected[SectorBytes:], bytes.Repeat([]byte{0xff}, SectorBytes))
	require.Equal(t, expected, buffer[:count])
}
