package kvstore

import "github.com/tervola/quorate/internal/storage"

// GetRows implements storage.Store.
func (s *Store) GetRows(reads []storage.RowRead) (err error) {
	for i := range reads {
		read := &reads[i]
		if read.Value, err = s.Get(read.Table, read.Key, read.Options); err != nil {
			return err
		}
	}
	return nil
}
