package storeread

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/index"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

var testTables = Tables{Rows: 1, Index: 2}

// changingStore has an index of whole values, and calls beforeRows once, between the read of the entries and that of the rows.
type changingStore struct {
	*kvstore.Store
	t          *testing.T
	values     map[string]int
	beforeRows func()
}

func newChangingStore(t *testing.T) *changingStore {
	store, err := kvstore.NewMemoryDisk().Open()
	require.NoError(t, err)
	s := &changingStore{Store: store, t: t, values: map[string]int{}}
	s.applyWrites(logentry.Write{Table: testTables.Index, Key: index.ProgressKey, Value: (&index.Progress{IsReady: true}).Encode()})
	return s
}

func (s *changingStore) GetRows(reads []storage.RowRead) error {
	if change := s.beforeRows; change != nil {
		s.beforeRows = nil
		change()
	}
	return s.Store.GetRows(reads)
}

func (s *changingStore) applyWrites(writes ...logentry.Write) {
	header := logentry.Header{Epoch: 1, FirstIndex: s.GetApplied().Index + 1}
	frame := logentry.EncodeFrame(header, []*logentry.Entry{{Kind: logentry.KindWrite, Writes: writes}}, logentry.CompressionNone)
	require.NoError(s.t, s.Apply([]logentry.Frame{frame}, nil))
}

// putRow gives key a value that it has not had.
func (s *changingStore) putRow(key string, value int) {
	definition := index.NewDefinition(&metadata.Table{Index: &metadata.Index{Fields: []string{""}}})
	encodeKey := func(value int) []byte {
		entries, _ := definition.AppendEntries(nil, []byte(key), fmt.Append(nil, value))
		return entries[0].Key
	}
	s.applyWrites(logentry.Write{Table: testTables.Rows, Key: []byte(key), Value: fmt.Append(nil, value)},
		logentry.Write{Table: testTables.Index, Key: encodeKey(s.values[key]), Delete: true},
		logentry.Write{Table: testTables.Index, Key: encodeKey(value)})
	s.values[key] = value
}

func newQuery(t *testing.T, bounds index.Bounds) *api.Request {
	request := &api.Request{Kind: api.KindQuery, Query: new(api.Query), Limit: 100}
	require.NoError(t, bounds.ApplyTo(request))
	return request
}

func TestQueryOfAFencedTableReturnsNoRowThatAMergeHasMoved(t *testing.T) {
	s := newChangingStore(t)
	s.putRow("a", 1)
	s.putRow("b", 2)
	s.beforeRows = func() { s.putRow("a", 9) }
	response, err := ReadRows(s, testTables, newQuery(t, index.Bounds{Less: []byte("5")}), true)
	require.NoError(t, err)
	require.Len(t, response.Rows, 1)
	require.Equal(t, "b", string(response.Rows[0].Key))
}

func TestQueryIsOfOneStateUnlessARowIsNewerThanItsEntries(t *testing.T) {
	for changedKey, expected := range map[string]bool{"a": false, "other": true} {
		s := newChangingStore(t)
		s.putRow("a", 1)
		s.beforeRows = func() { s.putRow(changedKey, 9) }
		applied := s.GetApplied()
		response, err := ReadRows(s, testTables, newQuery(t, index.Bounds{}), false)
		require.NoError(t, err)
		require.Equal(t, expected, IsOfOneState(&response, applied))
	}
}

func TestPagesWithinAnyByteLimitCoverEachEntryOnce(t *testing.T) {
	s := newChangingStore(t)
	for i := range 70 {
		s.putRow(fmt.Sprint(i), i+1)
	}
	for _, isReverse := range []bool{false, true} {
		for byteLimit := 3; byteLimit < 400; byteLimit += 17 {
			request, rowCount := newQuery(t, index.Bounds{}), 0
			request.Reverse, request.ReplyByteLimit = isReverse, byteLimit
			for hasMore := true; hasMore; {
				response, err := readPageResponse(s, testTables, request, false)
				require.NoError(t, err)
				require.NotEmpty(t, response.Rows)
				for _, row := range response.Rows {
					require.Equal(t, fmt.Sprint(map[bool]int{false: rowCount, true: 69 - rowCount}[isReverse]), string(row.Key))
					rowCount++
				}
				if hasMore = len(response.Next) > 0; isReverse {
					request.End = response.Next
				} else {
					request.Key = response.Next
				}
			}
			require.Equal(t, 70, rowCount)
		}
	}
}
