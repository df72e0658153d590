package txn

import (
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
		pending.links = []keyLink{{hash: hash}}
		pending.account = account
		o.add(pending)
		if i > 0 {
			// The last abort record belongs to the write in the middle.
			pending.State = commit.Aborted
			pending.AbortRecord = &commit.Transaction{Index: uint64(min(i, writeCount-i))}
		}
		if i == writeCount/2 {
			lastRecord = pending.AbortRecord
		}
	}
	first := o.writes.Front()
	require.Same(t, first, o.find(hash, 1, key, nil).owner)
	require.Same(t, first, (*o.links.getBucket(hash)).older.owner, "the list holds one aborted write")
	var dependencies dependencySet
	o.find(hash, 1, key, &dependencies)
	require.Equal(t, dependencySet{lastRecord, &first.Transaction}, dependencies)
}

// A suspended write is released only once its copy is applied, so a later write to its key can be evicted first.
func TestEvictedWriteDoesNotUncoverAnOlderOneOfItsKey(t *testing.T) {
	f := newFixture(t)
	overlay := &f.sequencer.overlay
	f.write(newOperation(api.OpPut, "k", "older"))
	link := &overlay.findByIndex(f.GetLastIndex()).links[0]
	f.write(newOperation(api.OpPut, "k", "newer"))
	require.NotNil(t, overlay.find(link.hash, link.write.Table, link.write.Key, nil))
	overlay.remove(overlay.findByIndex(f.GetLastIndex()))
	require.Nil(t, overlay.find(link.hash, link.write.Table, link.write.Key, nil))
}
