package storage

import "github.com/tervola/quorate/internal/api"

// Tombstone describes the last delete of a key, or the last put that replaced its counter.
type Tombstone struct {
	// Version is the result of Store.GetTombstone.
	Version api.Position
	// ExpiredVersion is that of the deleted row if the delete was an expiry, and otherwise zero. It is also zero if a
	// release before 0.6.0 has applied the expiry.
	ExpiredVersion api.Position
	// ExpiredValue is the stored form of that row's value, if HasExpiredValue.
	ExpiredValue []byte
}

// HasExpiredValue reports whether the row was written in an earlier epoch than its expiry, as is every row that a lost
// write has found. The values of other rows are not kept, so that a table's tombstones cannot outgrow the table.
func (t *Tombstone) HasExpiredValue() bool {
	return t.ExpiredVersion != (api.Position{}) && t.ExpiredVersion.Epoch < t.Version.Epoch
}
