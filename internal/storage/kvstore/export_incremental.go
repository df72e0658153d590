package kvstore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/storage"
)

// The store does not remember deletions. So an incremental export names every live row, and has the value only of
// those that have changed. A row of the base that it does not name has been deleted.

// FindUnchangedBound returns a version below which every row of the snapshot is as it was at the position base.
// A merged or resumed write keeps its version, which may precede base although it was applied later.
func (s *Snapshot) FindUnchangedBound(base api.Position) (api.Position, error) {
	bound := api.Position{Epoch: base.Epoch, Index: base.Index + 1}
	err := s.useReader(func(source reader) error {
		keys := span{lower: []byte{prefixMerged}, upper: encodeMergedKey(bound)}
		return source.scan(keys, ascending, func(key, value []byte) error {
			if copyIndex := wire.NewReader(value).Uint(); copyIndex <= base.Index {
				return nil
			}
			bound = api.Position{Epoch: binary.BigEndian.Uint64(key[1:]), Index: decodeIndex(key)}
			return errStopScan
		})
	})
	return bound, err
}

// GetLastKey returns the ExportQuery.After of the page that follows page.
func GetLastKey(page []byte) (lastKey []byte, err error) {
	err = visitPage(page, func(key, _ []byte) error {
		lastKey = key
		return nil
	})
	return lastKey, err
}

// MergePages completes an incremental export with the rows of its base.
func MergePages(increment, base Pages) Pages {
	return func(yield func([]byte, error) bool) {
		nextPage, stop := iter.Pull2(base)
		defer stop()
		cursor := pageCursor{nextPage, wire.NewReader(nil)}
		for page, err := range increment {
			if err == nil {
				page, err = cursor.completePage(page)
			}
			if !yield(page, err) {
				return
			}
		}
	}
}

// pageCursor moves forward through an export.
type pageCursor struct {
	nextPage func() ([]byte, error, bool)
	reader   *wire.Reader
}

func (c *pageCursor) completePage(page []byte) ([]byte, error) {
	completed := make([]byte, 0, ExportPageBytes+len(page))
	err := visitPage(page, func(key, value []byte) (err error) {
		if isRowKey(key) && len(value) == 0 {
			value, err = c.findValue(key)
		}
		completed = wire.AppendBytes(wire.AppendBytes(completed, key), value)
		return err
	})
	return completed, err
}

func (c *pageCursor) findValue(rowKey []byte) ([]byte, error) {
	for {
		for c.reader.Len() > 0 {
			key := c.reader.Bytes()
			value := c.reader.Bytes()
			if bytes.Equal(key, rowKey) {
				return value, nil
			}
		}
		page, err, hasPage := c.nextPage()
		if err != nil {
			return nil, err
		}
		if !hasPage {
			return nil, fmt.Errorf("%w: the base lacks an unchanged row of table %d", storage.ErrCorrupt, decodeTable(rowKey))
		}
		c.reader = wire.NewReader(page)
	}
}
