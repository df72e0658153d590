package kvstore

import (
	"bytes"
	"slices"
)

// ListSplitKeys returns fewer than rangeCount ascending keys, which divide the store's files about evenly.
func (s *Store) ListSplitKeys(rangeCount int) (splitKeys [][]byte, err error) {
	var fileEnds [][]byte
	err = s.useDatabase(func() error {
		buffer, isOnDisk := s.database.(*writeBuffer)
		if !isOnDisk {
			return nil
		}
		levels, err := buffer.db.SSTables()
		for _, file := range slices.Concat(levels...) {
			fileEnds = append(fileEnds, file.Largest.UserKey)
		}
		return err
	})
	slices.SortFunc(fileEnds, bytes.Compare)
	for i := 1; i < rangeCount && len(fileEnds) > 0; i++ {
		splitKeys = append(splitKeys, fileEnds[(len(fileEnds)-1)*i/rangeCount])
	}
	return slices.CompactFunc(splitKeys, bytes.Equal), err
}
