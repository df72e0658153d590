package kvstore

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
)

// waitForCollection returns once a census that began after the call has removed its garbage, which the next one proves.
func waitForCollection(t *testing.T, s *Store) {
	buffer := s.database.(*writeBuffer)
	initialCount := buffer.collector.censusCount.Load()
	require.Eventually(t, func() bool {
		buffer.separated.churnBytes.Store(1 << 40)
		sendRequest(buffer.collector.requests)
		return buffer.collector.censusCount.Load() >= initialCount+3
	}, testTimeout, pollInterval)
}

// Each table has a page of small rows ahead of its large ones, so a census that skipped it would free them.
func TestCensusSkipsOnlyTablesWithoutPointers(t *testing.T) {
	const oldTable, changedTable, smallTable api.TableID = 1, 2, 3
	fs, largeValue := vfs.NewMem(), strings.Repeat("v", minSeparatedValueBytes)
	s := openSeparated(t, fs)
	for _, table := range []api.TableID{oldTable, changedTable, smallTable} {
		var writes []logentry.Write
		for number := range rowPageKeyCount + 1 {
			writes = append(writes, newPut(table, fmt.Sprint(number), "v"))
		}
		require.NoError(t, applyEntries(s, 0, newWriteEntry(writes...)))
	}
	require.NoError(t, errors.Join(applyEntries(s, 0, newWriteEntry(newPut(oldTable, "large", largeValue))), s.Close()))
	s = openSeparated(t, fs)
	waitForCollection(t, s)
	require.NoError(t, errors.Join(applyEntries(s, 0, newWriteEntry(newPut(changedTable, "large", largeValue))), s.Flush()))
	waitForCollection(t, s)
	for _, table := range []api.TableID{oldTable, changedTable} {
		value, err := s.Get(table, []byte("large"), storedvalue.ReadOptions{})
		require.NoError(t, err)
		require.Equal(t, largeValue, string(value.Data))
	}

	rest := span{lower: encodeTableKey(prefixRow, changedTable, []byte("0")), upper: newPrefixSpan(prefixRow).upper}
	next, err := new(recordMarks).markPage(pebbleReader{}, rest)
	require.NoError(t, err)
	require.Equal(t, newTableSpan(prefixRow, smallTable).lower, next)
	require.NoError(t, s.Close())
}
