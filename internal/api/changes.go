package api

import "time"

// Defaults and limits of RANGE and CHANGES.
const (
	DefaultPageLimit = 1000
	MaxChangesBlock  = 5 * time.Minute
)

// ChangesRequest asks for the committed writes that follow a position.
type ChangesRequest struct {
	After Position // The zero position selects the oldest retained write.
	Table string   // Empty selects every table.
	Limit int      // 1 to MaxRangeRows. A page never splits a transaction, so it may exceed Limit.
	// Block is how long to wait if there is no change yet.
	Block time.Duration
}

// Change is the write of one key.
type Change struct {
	Position Position
	// Version is the key's new version. It differs from Position only for a merged write.
	Version    Position
	Table      string
	Delete     bool
	Key, Value []byte
}

// GetOperation returns "put" or "delete".
func (c *Change) GetOperation() string {
	if c.Delete {
		return "delete"
	}
	return "put"
}

// ChangesPage holds changes in log order. Next is the After of the next request.
type ChangesPage struct {
	Changes []Change
	Next    Position
}

// ChangeOverheadBytes approximates the size of a change beyond its key and value, in memory or encoded.
const ChangeOverheadBytes = 160

// SmallPageBytes is the EstimateSize up to which a page is read and encoded without waiting for a turn.
const SmallPageBytes = 16 << 10

// EstimateSize approximates the size of the page, in memory or encoded.
func (p *ChangesPage) EstimateSize() (size int) {
	for i := range p.Changes {
		size += ChangeOverheadBytes + len(p.Changes[i].Key) + len(p.Changes[i].Value)
	}
	return size
}
