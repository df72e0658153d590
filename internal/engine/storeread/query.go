package storeread

import (
	"bytes"
	"errors"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/index"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

// A QUERY reads a range of an index, and then the rows of those entries in batches. That is several states of a store,
// and each caller has its own way to one: a snapshot never changes, the leader lays its overlay over both reads, and a
// replica declines the query if a row is newer than the range. Opening a snapshot for each query would bypass the row cache
// and the batched reads.

// rowsPerBatch bounds the rows that are read beyond a page's byte limit. A batch omits the rows above their share of that
// limit, or above minBatchedRowBytes, and those that belong in the page are then read one at a time.
const rowsPerBatch, minBatchedRowBytes = 32, 8 << 10

// Tables names what a read uses. Index is 0 unless the read is a QUERY.
type Tables struct{ Rows, Index api.TableID }

// ResolveTables returns the Tables of request, whose table is parent.
func ResolveTables(state *metadata.State, parent *metadata.Table, request *api.Request) (Tables, *api.Error) {
	if request.Kind != api.KindQuery {
		return Tables{Rows: parent.ID}, nil
	}
	switch table := state.FindIndex(parent.ID, request.Query.Index); {
	case table == nil:
		return Tables{}, parent.NewUnknownIndexError(request.Query.Index)
	case int(request.Query.FieldCount) > len(table.Index.Fields):
		return Tables{}, api.Errorf(api.CodeErr, "the query has bounds for %d fields, but index %q has only the fields %q",
			request.Query.FieldCount, table.Index.Name, table.Index.Fields)
	default:
		return Tables{parent.ID, table.ID}, nil
	}
}

// NewNotReadyError refuses a QUERY of a state in which its index lacks entries.
func NewNotReadyError(request *api.Request) *api.Error {
	return api.Errorf(api.CodeRefused, "index %q of table %q is not ready in the state that the query reads; "+
		"'quorate index list' shows its build", request.Query.Index, request.Table).WithReason(api.ErrorIndexNotReady)
}

// Page is a result of storage.RowReader.ReadRange. For a QUERY, Rows holds the index's entries.
type Page struct {
	Rows []api.Row
	Next []byte
	// Targets has the row of each entry, unless the query only counts.
	Targets []storage.RowRead
	// RequiredByteLimit, if positive, replaces the other fields. So does IsNotReady.
	RequiredByteLimit int
	IsNotReady        bool
}

// PageOptions modifies ReadPage.
type PageOptions struct {
	// SpareCount and Spilled are as in storage.RangeQuery.
	SpareCount int
	Spilled    bool
}

// ReadPage makes the reads of a RANGE or a QUERY. isFenced says that a merge may change the table meanwhile.
func ReadPage(
	source storage.RowReader, tables Tables, request *api.Request, options PageOptions, isFenced bool,
) (page Page, err error) {
	if request.Kind == api.KindRange {
		return readRange(source, tables.Rows, request, options)
	}
	// An index stays ready, so it is in every later read.
	progress, err := source.Get(tables.Index, index.ProgressKey, storedvalue.ReadOptions{})
	if err != nil || !index.DecodeProgress(progress.Data).IsReady {
		return Page{IsNotReady: true}, err
	}
	page, err = readRange(source, tables.Index, request, options)
	for err == nil && !request.Query.OmitsRows() {
		entries := page.Rows
		if err = page.readTargets(source, tables.Rows, request, options); err != nil || !isFenced {
			break
		}
		// A merged write has an old version and is in no overlay. An entry that has outlasted the read of its row matches it.
		later, err := readRange(source, tables.Index, request, options)
		if err != nil || slices.EqualFunc(entries, later.Rows, isSameWrite) {
			return page, err
		}
		page = later
	}
	return page, err
}

func isSameWrite(left, right api.Row) bool {
	return left.Version == right.Version && bytes.Equal(left.Key, right.Key)
}

func readRange(source storage.RowReader, table api.TableID, request *api.Request, options PageOptions) (Page, error) {
	rows, next, err := source.ReadRange(storage.RangeQuery{
		Table: table, Start: request.Key, End: request.End, Limit: forward.GetRowLimit(request) + options.SpareCount,
		Reverse: request.Reverse, Spilled: options.Spilled, StopBytes: request.ReplyByteLimit, SpareCount: options.SpareCount,
		MaxStepCount: forward.GetMaxStepCount(request), MaxRowBytes: forward.GetMaxRowBytes(request),
	})
	if errors.Is(err, storage.ErrStepLimit) {
		return Page{RequiredByteLimit: forward.FindStepByteLimit(request)}, nil
	}
	if errors.Is(err, storage.ErrRowLimit) {
		return Page{RequiredByteLimit: forward.FindRowByteLimit(request)}, nil
	}
	return Page{Rows: rows, Next: next}, err
}

// GetRowKey returns the key of the row that an entry of an index refers to.
func GetRowKey(entry *api.Row) []byte {
	return index.Entry{Key: entry.Key, Value: entry.Value}.GetRowKey()
}

// readTargets ends the page once its rows exceed the request's byte limit.
func (p *Page) readTargets(source storage.RowReader, table api.TableID, request *api.Request, options PageOptions) (err error) {
	byteLimit, byteCount := getPageByteLimit(request), 0
	readOptions := storedvalue.ReadOptions{Spilled: options.Spilled, MaxValueBytes: byteLimit}
	batchOptions := readOptions
	batchOptions.SharesMemory = true
	batchOptions.MaxValueBytes = min(max(byteLimit/rowsPerBatch, minBatchedRowBytes), byteLimit)
	p.Targets = make([]storage.RowRead, 0, min(len(p.Rows), rowsPerBatch))
	for start := 0; start < len(p.Rows); start += rowsPerBatch {
		for i := start; i < min(start+rowsPerBatch, len(p.Rows)); i++ {
			p.Targets = append(p.Targets, storage.RowRead{Table: table, Key: GetRowKey(&p.Rows[i]), Options: batchOptions})
		}
		if err := source.GetRows(p.Targets[start:]); err != nil {
			return err
		}
		for i := start; i < len(p.Targets); i++ {
			value := &p.Targets[i].Value
			if value.OmittedBytes > 0 && value.OmittedBytes <= byteLimit && byteCount <= byteLimit {
				if *value, err = source.Get(table, p.Targets[i].Key, readOptions); err != nil {
					return err
				}
			}
			if value.OmittedBytes > 0 || byteCount > byteLimit {
				p.Next = findNext(request, p.Rows, i)
				clear(p.Targets[i:])
				p.Rows, p.Targets = p.Rows[:i], p.Targets[:i]
				return nil
			}
			byteCount += len(p.Targets[i].Key) + storedvalue.GetSize(value.Data)
		}
	}
	return nil
}

// Truncate returns the first entries of p, up to maxCount, and the api.Response.Next that follows them.
func (p *Page) Truncate(request *api.Request, maxCount int) (entries []api.Row, next []byte) {
	if len(p.Rows) <= maxCount {
		return p.Rows, p.Next
	}
	return p.Rows[:maxCount], findNext(request, p.Rows, maxCount)
}

func getPageByteLimit(request *api.Request) int {
	if request.ReplyByteLimit == 0 {
		return api.MaxRangeBytes
	}
	return request.ReplyByteLimit
}

// findNext returns the api.Response.Next of a page that ends before entries[offset].
func findNext(request *api.Request, entries []api.Row, offset int) []byte {
	switch {
	case !request.Reverse:
		return entries[offset].Key
	case offset > 0:
		return entries[offset-1].Key
	default:
		return request.End
	}
}

// JoinRows replaces the entries in response.Rows with their rows, and ends the page at api.MaxRangeBytes. getRow returns
// the row of the entry at offset, which ascends. JoinRows returns false if a row is absent, so that the two reads belong to different states.
func JoinRows(request *api.Request, response *api.Response, getRow func(offset int, key []byte) storedvalue.Value) bool {
	entries := response.Rows
	response.Rows = make([]api.Row, len(entries))
	for i, byteCount := 0, 0; i < len(entries) && !request.Query.OmitsRows(); i++ {
		key := GetRowKey(&entries[i])
		value := getRow(i, key)
		if !value.Found {
			return false
		}
		if byteCount += len(key) + storedvalue.GetSize(value.Data); byteCount > api.MaxRangeBytes {
			response.Rows, response.Next = response.Rows[:i], findNext(request, entries, i)
			break
		}
		response.Rows[i] = api.Row{Key: key, Value: value.Data, Version: value.Version, ExpiresAt: value.ExpiresAt}
	}
	return true
}

// IsOfOneState reports whether the rows of a QUERY are those of the state in which it has read the index. The store had
// applied that position before, and the table has had no intent since: a resumed write keeps its earlier version.
func IsOfOneState(response *api.Response, applied api.Position) bool {
	isNewer := func(row api.Row) bool { return applied.Less(row.Version) }
	return response.Error == nil && !slices.ContainsFunc(response.Rows, isNewer)
}
