package txn

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/flow/pacing"
)

const hintReplica api.NodeID = 1

// hintedValue differs from the store, so that each result shows its source.
var hintedValue = storedvalue.Value{Found: true, Version: api.Position{Epoch: 1, Index: 1}, Data: []byte("100")}

func (f *fixture) enableHints() { f.sequencer.Hints.SetReplicas(api.NodeSet(0).With(hintReplica)) }

func newHints(applied api.Position, reads ...forward.Hint) *forward.Hints {
	return &forward.Hints{Epoch: 1, Applied: applied, Reads: reads}
}

func newGet(key string) api.Request {
	return api.Request{Kind: api.KindGet, Table: []byte("t"), Key: []byte(key)}
}

// takeQueries returns the reads that each replica has been asked for.
func (f *fixture) takeQueries() map[api.NodeID][]forward.HintRead {
	f.host.Time += pacing.MaxInterval
	f.sequencer.Hints.Advance(f.host.Time)
	reads := map[api.NodeID][]forward.HintRead{}
	for _, sent := range f.host.Sent {
		query, err := forward.DecodeHintQuery(sent.Payload)
		require.NoError(f.t, err)
		reads[sent.To] = append(reads[sent.To], query.Reads...)
	}
	f.host.Sent = nil
	return reads
}

// answerQuery delivers hints, whose Request counts from the one request that waits, and then lets that wait time out.
func (f *fixture) answerQuery(hints *forward.Hints) {
	reads := f.takeQueries()[hintReplica]
	answer := *hints
	answer.SentAt = f.host.Time
	answer.Reads = slices.Clone(hints.Reads)
	for i := range answer.Reads {
		answer.Reads[i].Request += reads[0].Request
	}
	f.sequencer.Hints.AddHints(hintReplica, &answer)
	f.sequencer.Hints.Advance(f.host.Time + maxHintTimeout)
}

func TestHintIsUsedOnlyIfItsKeyHasNoLaterWrite(t *testing.T) {
	f := newFixture(t)
	f.enableHints()
	f.write(newOperation(api.OpPut, "k", "5"))
	f.applyAll()
	f.hints = newHints(f.store.GetApplied(), forward.Hint{Value: hintedValue})
	f.write(newOperation(api.OpPut, "other", "1"))
	f.applyAll()
	add := newOperation(api.OpAdd, "k", "")
	require.Equal(t, []int64{101}, f.write(add).Receipt.Results, "from the hint")
	require.Equal(t, []int64{102}, f.write(add).Receipt.Results, "from the overlay")
	f.applyAll()
	require.Zero(t, f.sequencer.GetOverlayBytes())
	require.Equal(t, []int64{103}, f.write(add).Receipt.Results, "from the store")
}

func TestUnusableHintIsIgnored(t *testing.T) {
	for name, change := range map[string]func(*forward.Hints){
		"other request":   func(h *forward.Hints) { h.Reads[0].Request++ },
		"other operation": func(h *forward.Hints) { h.Reads[0].Operation++ },
		"omitted value":   func(h *forward.Hints) { h.Reads[0].VersionOnly = true },
		// The same node has asked under the same ID in an earlier epoch.
		"earlier query": func(h *forward.Hints) { h.Epoch-- },
		// A deposed leader can get hints from a replica that has applied its successor's writes.
		"later epoch": func(h *forward.Hints) { h.Applied = api.Position{Epoch: 2, Index: 9} },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.enableHints()
			f.applyAll()
			f.hints = newHints(f.store.GetApplied(), forward.Hint{Value: hintedValue})
			change(f.hints)
			require.Equal(t, []int64{1}, f.commitBatch(f.prefetch(newIncrement("id"))).Receipt.Results)
		})
	}
}

func TestHintFromBeforeHintsWereEnabledIsIgnored(t *testing.T) {
	f := newFixture(t)
	f.applyAll()
	f.hints = newHints(f.store.GetApplied(), forward.Hint{})
	f.commitBatch(f.prefetch(newIncrement("first")))
	f.applyAll()
	f.enableHints()
	require.Equal(t, []int64{2}, f.commitBatch(f.prefetch(newIncrement("other"))).Receipt.Results)
}

// The replica has applied the index of a suspended write, and has skipped it.
func TestHintFromBeforeACopyIsIgnored(t *testing.T) {
	f := newFixture(t)
	f.enableHints()
	f.hints = newHints(api.Position{}, forward.Hint{})
	f.sequence(f.prefetch(newIncrement("first")))
	pending := f.sequencer.overlay.findByIndex(f.GetLastIndex())
	f.sequencer.suspendNew(pending)
	f.sequencer.resume(pending)
	batch := f.sequencer.OpenBatch([]api.Request{newIncrement("other")}, nil)
	f.sequencer.Prefetch(batch)
	f.answerQuery(newHints(pending.Version, forward.Hint{}))
	require.True(t, batch.requests[0].keys[0].NeedsValue)
}

func TestVersionThatAGetHasReadNeedsNoQuery(t *testing.T) {
	f := newFixture(t)
	f.enableHints()
	f.sequencer.Hints.recent = make([]recentHint, 1)
	f.applyAll()
	f.hints = newHints(f.store.GetApplied(), forward.Hint{Value: hintedValue})
	require.Equal(t, hintedValue.Data, f.commitBatch(f.prefetch(newGet("k"))).Value)
	f.hints.Reads[0].Value = storedvalue.Value{}
	isAmended := func(key string) bool {
		put := newOperation(api.OpPut, key, "1")
		put.Condition = api.IfVersion
		put.Version = hintedValue.Version
		return f.write(put).Error == nil
	}
	require.False(t, isAmended("other"))
	f.sequencer.Hints.recent[0].table++
	require.False(t, isAmended("k"))
	f.sequencer.Hints.recent[0].table--
	require.True(t, isAmended("k"))
	f.applyAll()
	require.False(t, isAmended("k"), "the key has a later write")
}

func TestOnlyAReplicaThatIsSlowerThanTheOthersStaysOverdue(t *testing.T) {
	const fastDelay, slowDelay = time.Millisecond, 100 * time.Millisecond
	observeDelays := func(overdue api.NodeSet, firstDelay time.Duration) api.NodeSet {
		q := hintQueries{replicas: 0b110, overdue: overdue}
		for range hintDelayWindow {
			q.observeReply(1, firstDelay)
			q.observeReply(2, slowDelay)
		}
		return q.overdue
	}
	require.Equal(t, api.NodeSet(0b100), observeDelays(0b110, fastDelay))
	require.Zero(t, observeDelays(0b110, slowDelay))
}

func TestKeysAreSpreadOverTheReplicasThatAnswer(t *testing.T) {
	const keyCount = unhintedPeriod
	f := newFixture(t)
	f.sequencer.Hints.SetReplicas(0b1110)
	f.applyAll()
	// readKeys returns the replica of each key. Replica 3 answers only if isThirdAnswering is set.
	readKeys := func(isThirdAnswering bool) (replicas map[string]api.NodeID, thirdReadCount int) {
		var requests []api.Request
		for i := range keyCount {
			requests = append(requests, newGet(fmt.Sprint(i)))
		}
		batch := f.sequencer.OpenBatch(requests, nil)
		f.sequencer.Prefetch(batch)
		replicas = map[string]api.NodeID{}
		queries := f.takeQueries()
		for replica, reads := range queries {
			for i := 0; i < len(reads) && (replica != 3 || isThirdAnswering); i++ {
				replicas[string(reads[i].Key)] = replica
				hints := newHints(f.store.GetApplied(), forward.Hint{HintID: reads[i].HintID})
				hints.SentAt = f.host.Time
				f.sequencer.Hints.AddHints(replica, hints)
			}
		}
		f.host.Time += time.Second
		f.sequencer.Hints.Advance(f.host.Time)
		f.finishReads()
		require.False(t, batch.IsReading())
		return replicas, len(queries[3])
	}
	before, thirdReadCount := readKeys(false)
	require.InEpsilon(t, keyCount/3, thirdReadCount, 0.3)
	after, thirdReadCount := readKeys(false)
	require.Equal(t, 1, thirdReadCount, "a probe")
	require.Len(t, after, keyCount-unhintedCount)
	require.Subset(t, after, before)
	readKeys(true)
	_, thirdReadCount = readKeys(true)
	require.InEpsilon(t, keyCount/3, thirdReadCount, 0.3)
}

// The filter does not see merged writes, so it cannot show that a row of a fenced table is unchanged.
func TestHintForAFencedTableIsIgnored(t *testing.T) {
	f := newFixture(t)
	f.enableHints()
	f.write(newOperation(api.OpPut, "k", "5"))
	f.applyAll()
	f.hints = newHints(f.store.GetApplied(), forward.Hint{Value: hintedValue})
	require.Equal(t, hintedValue.Data, f.commitBatch(f.prefetch(newGet("k"))).Value)
	f.sequencer.Hints.setState(1, []api.TableID{1})
	require.Equal(t, "5", string(f.commitBatch(f.prefetch(newGet("k"))).Value))
}
