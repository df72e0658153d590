package diskio

import (
	"bytes"
	"syscall"
	"testing"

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
		return 0, syscall.EIO
	}
	return r.Reader.ReadAt(buffer, offset)
}

func TestOnlyASectorThatStaysUnreadableIsReplaced(t *testing.T) {
	contents := bytes.Repeat([]byte("data"), SectorBytes-1)
	buffer := make([]byte, 8*SectorBytes)
	count, unreadableOffsets, err := ReadSectors(&faultyReader{bytes.NewReader(contents), 9000, 2}, buffer, 0)
	require.NoError(t, err)
	require.Empty(t, unreadableOffsets)
	require.Equal(t, contents, buffer[:count])

	count, unreadableOffsets, err = ReadSectors(&faultyReader{bytes.NewReader(contents), 9000, 100}, buffer, SectorBytes)
	require.NoError(t, err)
	require.Equal(t, []int64{2 * SectorBytes}, unreadableOffsets)
	expected := bytes.Clone(contents[SectorBytes:])
	copy(expected[SectorBytes:], bytes.Repeat([]byte{0xff}, SectorBytes))
	require.Equal(t, expected, buffer[:count])
}
