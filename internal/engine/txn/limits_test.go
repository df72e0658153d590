package txn

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/monitor"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/storage"
)

// submitWrite returns the error of a write that no node confirms, or nil if it waits.
func (f *fixture) submitWrite(user, scopeText, value string) *api.Error {
	f.responses = nil
	operations := []api.Operation{newOperation(api.OpPut, "k", value)}
	batch := f.prefetch(api.Request{User: user, Scope: []byte(scopeText), Operations: operations})
	f.sequence(batch)
	if len(f.responses) == 0 {
		return nil
	}
	return f.responses[0].Error
}

func (f *fixture) confirmAll() {
	f.durable[0], f.grants.SafeIndex = f.GetLastIndex(), f.GetLastIndex()
	f.tracker.Advance(f.host.Time)
}

func formatScope(number int) string {
	return fmt.Sprintf("ALL CLUSTER ABORT ON (timeout=%dms)", 1000+number)
}

func TestPrefetchHoldsNoValueThatTheReplyLacks(t *testing.T) {
	f := newFixture(t)
	f.write(newOperation(api.OpPut, "k", strings.Repeat("x", api.MaxValueBytes)))
	f.applyAll()
	add := f.prefetch(api.Request{Operations: []api.Operation{newOperation(api.OpAdd, "k", "")}})
	require.Empty(t, add.requests[0].keys[0].Value.Data)
	require.Contains(t, f.commitBatch(add).Error.Message, "1048576 bytes is not a decimal int64")

	get := api.Request{Kind: api.KindGet, Table: []byte("t"), Key: []byte("k"), ReplyByteLimit: 1000}
	get.ReplyByteLimit = f.commitBatch(f.prefetch(get)).RequiredByteLimit
	require.Equal(t, api.MaxValueBytes, get.ReplyByteLimit)
	require.Len(t, f.commitBatch(f.prefetch(get)).Value, api.MaxValueBytes)
}

func TestOverlayRefusesOnlyTheUserWhoFillsIt(t *testing.T) {
	f := newFixture(t)
	value := strings.Repeat("x", 10_000)
	for range 100 {
		_ = f.submitWrite("heavy", "", value)
	}
	require.Equal(t, errOverlayFull, f.submitWrite("heavy", "", value))
	require.Nil(t, f.submitWrite("light", "", value))
	require.Less(t, f.sequencer.GetOverlayBytes(), f.sequencer.overlayBytes.Limit)
	f.confirmAll()
	f.applyAll()
	require.Nil(t, f.submitWrite("heavy", "", value))
}

func TestInlineScopesOfOneUserDisplaceOnlyItsOwn(t *testing.T) {
	f := newFixture(t)
	f.sequencer.overlayBytes.Limit = 1 << 30
	scopes := f.sequencer.Scopes
	expected, _ := scopes.resolve("light", []byte(formatScope(-1)))
	for number := range 1000 {
		require.Nil(t, f.submitWrite("heavy", formatScope(number), "v"))
		f.confirmAll()
	}
	require.Len(t, scopes.inline, 1+maxInlineScopes/2)
	require.Same(t, expected, scopes.spellings["light"][formatScope(-1)].scope)
	require.Contains(t, scopes.List(), expected)

	for number := range maxInlineScopes / 2 {
		require.Nil(t, f.submitWrite("heavy", formatScope(number), "v"))
	}
	require.Equal(t, errTooManyScopes, f.submitWrite("heavy", formatScope(500), "v"))
	require.Nil(t, f.submitWrite("heavy", formatScope(0), "v"))
	require.Nil(t, f.submitWrite("heavy", "", "v"), "the table's default")
	require.Nil(t, f.submitWrite("light", formatScope(500), "v"))

	f.confirmAll()
	for range 2 {
		f.host.Time += inlineScopeIdleTimeout
		scopes.expireInline(f.host.Time)
	}
	require.Equal(t, monitor.MaxReportedScopes, scopes.inlineCounts.GetAccount("heavy").GetAmount())
}

// largeLog has frames of two entries, which write 1 MiB each to the table whose ID is their index.
type largeLog struct {
	storage.Log
	readCount int
}

func (l *largeLog) Read(index uint64, _ int) ([]logentry.Frame, error) {
	l.readCount++
	header := logentry.Header{Epoch: 1, FirstIndex: index &^ 1}
	var entries []*logentry.Entry
	for offset := range uint64(2) {
		table := api.TableID(header.FirstIndex + offset)
		write := logentry.Write{Table: table, Key: []byte("k"), Value: make([]byte, 1<<20)}
		entries = append(entries, &logentry.Entry{Kind: logentry.KindWrite, Writes: []logentry.Write{write}})
	}
	return []logentry.Frame{logentry.EncodeFrame(header, entries, logentry.CompressionNone)}, nil
}

func TestAwaitsReadEachFrameOnceAndWithinTheUsersRate(t *testing.T) {
	log := new(largeLog)
	reader := newAwaitedTableReader(log)
	isServed := func(now host.Time, user string, index uint64) bool {
		tables, refusal, err := reader.readTables(now, user, index)
		require.NoError(t, err)
		if refusal == nil {
			require.Equal(t, []api.TableID{api.TableID(index)}, tables)
		}
		return refusal == nil
	}
	for index := uint64(2); index < 100; index++ {
		require.Equal(t, index < 10, isServed(time.Second, "heavy", index), index)
	}
	require.Equal(t, 4, log.readCount)
	require.True(t, isServed(time.Second, "light", 100))
	require.True(t, isServed(2*time.Second, "heavy", 102))
}

func TestRangeSelectsSuspendedKeysInBothDirections(t *testing.T) {
	set := newSuspendedSet()
	newWrite := func(table api.TableID, key string) []logentry.Write {
		return []logentry.Write{{Table: table, Key: []byte(key)}}
	}
	for table := range api.TableID(3) {
		for key := range strings.SplitSeq("abbcde", "") {
			set.keys.addWrites(newWrite(table, key))
		}
	}
	set.keys.removeWrites(newWrite(1, "b"))
	set.keys.removeWrites(newWrite(1, "c"))
	for _, isReverse := range []bool{false, true} {
		for end, keys := range map[string]string{"": "bde", "e": "bd"} {
			selector := keySelector{table: 1, start: []byte("b"), end: []byte(end), isReverse: isReverse, limit: 10}
			set.keys.selectKeys(&selector)
			expected := []byte(keys)
			if isReverse {
				slices.Reverse(expected)
			}
			require.Equal(t, expected, bytes.Join(selector.keys, nil))
		}
	}
}
