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
	failSyncs := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync {
			return syscall.EIO
		}
		return nil
	})
	location := Location{errorfs.Wrap(vfs.NewMem(), failSyncs), "/file"}
	_, unreadableOffsets, err := location.ReadSectors(&faultyReader{failureCount: 100}, make([]byte, SectorBytes), 0)
	require.ErrorIs(t, err, syscall.ENODATA)
	require.NotErrorIs(t, err, ErrUnreadable)
	require.Empty(t, unreadableOffsets)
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
