package kvstore

import (
	"bytes"
	"slices"
)

// ListSplitKeys returns fewer than rangeCount ascending keys, which divide the store's files about evenly.
func (s *Store) ListSplitKeys(rangeCount int) (splitKeys [][]byte, err error) {
	err = s.useDatabase(func() (err error) {
		if buffer, isOnDisk := s.database.(*writeBuffer); isOnDisk {
			splitKeys, err = buffer.listSplitKeys(span{upper: []byte{0xff}}, rangeCount)
		}
		return err
	})
	return splitKeys, err
}

// listSplitKeys is Store.ListSplitKeys for the files that end within keys.
func (p *pebbleDatabase) listSplitKeys(keys span, rangeCount int) (splitKeys [][]byte, err error) {
	var fileEnds [][]byte
	levels, err := p.db.SSTables()
	for _, file := range slices.Concat(levels...) {
		if keys.contains(file.Largest.UserKey) {
			fileEnds = append(fileEnds, file.Largest.UserKey)
		}
	}
	slices.SortFunc(fileEnds, bytes.Compare)
	for i := 1; i < rangeCount && len(fileEnds) > 0; i++ {
		splitKeys = append(splitKeys, fileEnds[(len(fileEnds)-1)*i/rangeCount])
	}
	return slices.CompactFunc(splitKeys, bytes.Equal), err
}
