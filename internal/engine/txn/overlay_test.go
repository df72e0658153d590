package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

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
