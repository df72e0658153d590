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
	// StartsNow selects the end of the leader's log in place of After, which is then zero.
	StartsNow bool
	// Consumer, unless empty, names a cursor that the cluster keeps. It moves forward to After, and the page follows it.
	// A new one starts as After and StartsNow say.
	Consumer string
	Table    string // Empty selects every table.
	// Partition, unless zero, selects a share of the keys, and so splits transactions. Consumer has a cursor for each.
	Partition Partition
	// PartitionMask, unless 0, selects the PartitionSet that starts at Partition. Only routers send it.
	PartitionMask uint64
	// Acknowledged, unless nil, has a new cursor of Consumer for each bit of PartitionMask, at most After. The request only
	// saves them, and its page is empty.
	Acknowledged *[PartitionGroupSize]Position
	Limit        int // 1 to MaxRangeRows. A page never splits a transaction, so it may exceed Limit.
	// Block is how long to wait if there is no change yet.
	Block time.Duration
}

// GetPartitions returns the partitions that r selects.
func (r *ChangesRequest) GetPartitions() PartitionSet {
	return PartitionSet{r.Partition, max(r.PartitionMask, 1)}
}

// NowPosition is the text that selects ChangesRequest.StartsNow.
const NowPosition = "$"

// SetStart parses a position or NowPosition.
func (r *ChangesRequest) SetStart(text string) (err error) {
	r.After = Position{}
	r.StartsNow = text == NowPosition
	if !r.StartsNow {
		r.After, err = ParsePosition(text)
	}
	return err
}

// FormatStart returns the text that SetStart parses.
func (r *ChangesRequest) FormatStart() string {
	if r.StartsNow {
		return NowPosition
	}
	return r.After.String()
}

// Change is the write of one key.
type Change struct {
	Position Position
	// Version is the key's new version. It differs from Position only for a merged write.
	Version    Position
	Table      string
	Delete     bool
	Key, Value []byte
	// UnixMillis is the time of the log at Position. It never decreases along the log.
	UnixMillis int64
	// User is empty for an anonymous write, an expiry, and a write of release 0.2 or earlier.
	User string
	// ExpiresAt is in Unix milliseconds, or 0. A delete has one, and a Value, only if it is an expiry.
	ExpiresAt int64
	// Error, unless empty, says why the value cannot be decompressed.
	Error string
}

// IsExpiry reports whether the row was deleted because its TTL had ended.
func (c *Change) IsExpiry() bool { return c.Delete && c.ExpiresAt != 0 }

// HasValue is false for a client's delete, and with an Error.
func (c *Change) HasValue() bool { return c.Error == "" && (!c.Delete || c.IsExpiry()) }

// Consumer is a named consumer of the change feed, or one of its partitions.
type Consumer struct {
	Name string `json:"name"`
	User string `json:"user"`
	// Table is empty for every table.
	Table     string    `json:"table"`
	Partition Partition `json:"partition,omitzero"`
	Position  Position  `json:"position"`
	// LagMillis is the age of the log at Position, or 0 if Table has no later write.
	LagMillis int64 `json:"lag_ms"`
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
const ChangeOverheadBytes = 256

// SmallPageBytes is the EstimateSize up to which a page is read and encoded without waiting for a turn.
const SmallPageBytes = 16 << 10

// EstimateSize approximates the size of the page, in memory or encoded.
func (p *ChangesPage) EstimateSize() (size int) {
	for i := range p.Changes {
		size += ChangeOverheadBytes + len(p.Changes[i].Key) + len(p.Changes[i].Value)
	}
	return size
}
