package backup

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/tervola/quorate/internal/base/wire"
)

// A failed read must not end the part like the end of its range.
func TestPartHasEveryPageInOrderOrFails(t *testing.T) {
	const pageCount = 4
	var pages [][]byte
	var expected []byte
	for number := range pageCount {
		// The keys are not those of rows, so the pages need no conversion.
		page := wire.AppendBytes(wire.AppendBytes(nil, []byte{byte(number)}), bytes.Repeat([]byte{'v'}, 1000))
		pages, expected = append(pages, page), appendPage(expected, page)
	}
	pages = append(pages, nil)
	errRead := errors.New("injected read error")
	for failedNumber := range len(pages) + 1 {
		d := &download{limiter: rate.NewLimiter(rate.Inf, partBytes), progress: io.Discard}
		d.runAdmin = func(_ context.Context, _ string, argument any) ([]byte, error) {
			number := 0
			if after := argument.(ChunkRequest).After; after != nil {
				number = int(after[0]) + 1
			}
			if number == failedNumber {
				return nil, errRead
			}
			return binary.LittleEndian.AppendUint32(bytes.Clone(pages[number]), crc32.ChecksumIEEE(pages[number])), nil
		}
		var request ChunkRequest
		part, err := d.fetchPart(t.Context(), &request, nil)
		if failedNumber < len(pages) {
			require.ErrorIs(t, err, errRead, "page %d", failedNumber)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, expected, part)
		require.Equal(t, []byte{pageCount - 1}, request.After)
	}
}
