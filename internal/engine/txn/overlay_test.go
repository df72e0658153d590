package txn

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/flow/fairshare"
)

func TestLookupVisitsAbortedWritesOnce(t *testing.T) {
	const hash, writeCount = 7, 100
	o, key := newOverlay(1<<20), []byte("k")
	account := (&fairshare.Accounts{Limit: 1 << 20, HeadroomDivisor: 1}).GetAccount("")
	var lastRecord *commit.Transaction
	for i := range writeCount {
		pending := newPendingWrite(1)
		pending.entry.Writes = []logentry.Write{{Table: 1, Key: key}}
		pending.hashes = []uint64{hash}
		pending.account = account
		o.add(pending, 0, nil)
		if i > 0 {
			// The last abort record belongs to the write in the middle.
			pending.State = commit.Aborted
			pending.AbortRecord = &commit.Transaction{Index: uint64(min(i, writeCount-i))}
		}
		if i == writeCount/2 {
			lastRecord = pending.AbortRecord
		}
	}
	first := o.writes.Front().pending
	require.Same(t, first, o.find(hash, 1, key, nil).owner)
	require.Len(t, slices.Collect(o.links.listLinks(hash)), 2, "the list holds one aborted write")
	aborted := o.links.getLink(o.links.findNewest(hash).olderNumber)
	require.Same(t, first, o.links.getLink(aborted.olderNumber).owner, "a lookup passes only the newest removed link")
	var dependencies dependencySet
	o.find(hash, 1, key, &dependencies)
	require.Equal(t, dependencySet{lastRecord, &first.Transaction}, dependencies)
}

// A suspended write is released only once its copy is applied, so a later write to its key can be evicted first.
func TestEvictedWriteDoesNotUncoverAnOlderOneOfItsKey(t *testing.T) {
	f := newFixture(t)
	overlay := &f.sequencer.overlay
	f.write(newOperation(api.OpPut, "k", "older"))
	older := overlay.findByIndex(f.GetLastIndex())
	f.sequencer.suspendNew(older)
	f.write(newOperation(api.OpPut, "other", "1"))
	hash, write := older.hashes[0], &older.entry.Writes[0]
	overlay.evict(f.GetLastIndex(), f.GetLastIndex())
	require.Same(t, older, overlay.find(hash, write.Table, write.Key, nil).owner)

	f.write(newOperation(api.OpPut, "k", "newer"))
	require.Equal(t, "newer", string(overlay.find(hash, write.Table, write.Key, nil).write.Value))
	overlay.evict(f.GetLastIndex(), f.GetLastIndex())
	require.Nil(t, overlay.find(hash, write.Table, write.Key, nil))
	overlay.removeRetained(older)
	require.Empty(t, overlay.links.retained)
	require.Zero(t, overlay.bytes)
}
