package api

// Limits of indexes.
const (
	MaxTableIndexes = 16
	MaxIndexFields  = 8
	// MaxIndexedBytes limits an indexed string, and the significant digits of an indexed number.
	MaxIndexedBytes = 512
	// MaxIndexedExponent limits the decimal exponent of an indexed number.
	MaxIndexedExponent = 32000
	// MaxIndexedElements limits an array that a field's * expands.
	MaxIndexedElements = 1000
	// MaxRowIndexBytes limits the entries of one row in one index. Each counts as its key and IndexEntryOverheadBytes.
	MaxRowIndexBytes        = 96 << 10
	IndexEntryOverheadBytes = 24
	// MaxIndexChangeBytes limits the entries that one transaction adds and removes, so that its frame stays within the
	// log's limit. It allows any change of a single row.
	MaxIndexChangeBytes = 2 * MaxTableIndexes * MaxRowIndexBytes
	// maxIndexKeyBytes exceeds the key of every entry: escapes may double a string.
	maxIndexKeyBytes = MaxIndexFields*(2*MaxIndexedBytes+4) + MaxKeyBytes + 2
)

// Query is the part of a KindQuery that a KindRange lacks. Request.Key and Request.End bound the keys of the index's
// entries, as package codec/index encodes them.
type Query struct {
	Index string
	// FieldCount is the number of leading fields that the bounds use.
	FieldCount uint8
	// IsCount makes the front end count the rows, and add up their fields at SumPointer unless that is nil. A gateway forwards
	// only OmitsRows.
	IsCount    bool
	SumPointer []byte
}

// OmitsRows reports whether the response has an empty Row for each entry, so that the table is not read.
func (q *Query) OmitsRows() bool { return q.IsCount && q.SumPointer == nil }

func (r *Request) validateQuery() *Error {
	switch {
	case r.Query == nil || len(r.Key) == 0 || len(r.End) == 0:
		return Errorf(CodeErr, "the query lacks its index or its bounds")
	case len(r.Query.Index) > MaxTableNameBytes:
		return newLimitError("index name", len(r.Query.Index), MaxTableNameBytes)
	case max(len(r.Key), len(r.End)) > maxIndexKeyBytes:
		return newLimitError("cursor", max(len(r.Key), len(r.End)), maxIndexKeyBytes)
	}
	return r.validateRowLimit()
}

// The ADMIN operations on indexes, with their arguments and results.
const (
	AdminIndexList   = "index.list"   // IndexName, whose fields are optional -> []IndexStatus
	AdminIndexCreate = "index.create" // IndexDefinition -> CatalogChange
	AdminIndexDrop   = "index.drop"   // IndexName -> CatalogChange
)

// IndexName identifies an index.
type IndexName struct {
	Table string `json:"table"`
	Name  string `json:"name"`
}

// IndexDefinition describes an index.
type IndexDefinition struct {
	Table string `json:"table"`
	Name  string `json:"name"`
	// Fields holds JSON Pointers. In one of them, the token * stands for every element of an array.
	Fields []string `json:"fields"`
	Unique bool     `json:"unique"`
}

// Values of IndexStatus.State.
const (
	IndexBuilding = "building"
	IndexReady    = "ready"
	IndexFailed   = "failed"
)

// IndexStatus describes an index and its build.
type IndexStatus struct {
	IndexDefinition
	State string `json:"state"`
	// ScannedRows counts the rows that the build has indexed, and ProgressPercent estimates their part of the table.
	ScannedRows     uint64 `json:"scanned_rows"`
	ProgressPercent int    `json:"progress_percent"`
	// Error says why the build has failed.
	Error string `json:"error,omitempty"`
}

// IndexCheck compares an index with the rows of its table, on one replica.
type IndexCheck struct {
	IndexName
	// EntryCount counts the stored entries, and ExpectedCount those that follow from the rows.
	EntryCount    uint64 `json:"entry_count"`
	ExpectedCount uint64 `json:"expected_count"`
	// Result is IndexEqual, IndexDifferent, IndexBuilding or IndexUnchecked.
	Result string `json:"result"`
	// Error names a row that the index rejects, or that the replica cannot decompress.
	Error string `json:"error,omitempty"`
}

// Values of IndexCheck.Result.
const (
	IndexEqual     = "equal"
	IndexDifferent = "different"
	IndexUnchecked = "unchecked"
)

// VerifyIndexMismatch is the Verification.Result if an index differs from its table on some replica.
const VerifyIndexMismatch = "index_mismatch"
