package merge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

// F907: a successor could name neither write.
func TestUndecidedWriteIsLoggedOnlyOnceTheFenceNamesIt(t *testing.T) {
	for name, isIntent := range map[string]bool{"intent": true, "orphan": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			undecidedIndex := uint64(forkIndex)
			if isIntent {
				f.store.intents = []storage.Intent{{Index: forkIndex, Entry: newUndecidedWrite(forkIndex, nil)}}
				f.addOrphan(replica, logentry.Header{FirstIndex: 11}, &logentry.Entry{Kind: logentry.KindNoop})
			} else {
				undecidedIndex++
				f.addOrphan(replica, logentry.Header{FirstIndex: 11}, newUndecidedWrite(11, nil))
			}
			f.addOrphanedWrites(replica, 12)
			f.declareLost(oldLeader)
			f.isControlStalled = true
			f.requireWait()
			f.requireMerged()

			f.isControlStalled = false
			f.requireLift(12, fencedTable)
			f.requireMerged(undecidedIndex, 12)
			require.Equal(t, metadata.UndecidedWrites{Indexes: []uint64{undecidedIndex}, Count: 1}, f.applyLift().Losses[0].Undecided)
		})
	}
}

// F930: an earlier leader has named two writes under a grant that this one finds covered.
func TestLiftRecordsTheUndecidedWritesThatAnEarlierLeaderHasLogged(t *testing.T) {
	for name, isLogged := range map[string]bool{"one is logged": true, "none is logged": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.state.ClusterVersion = api.ClusterVersion6
			f.getFence().Undecided = metadata.UndecidedWrites{Indexes: []uint64{11, 12}, Count: 2}
			if !isLogged {
				f.requireLift(forkIndex)
				return
			}
			f.store.merged, f.store.lastMerged = []uint64{11}, 11
			f.requireLift(11, fencedTable)
			require.Equal(t, metadata.UndecidedWrites{Indexes: []uint64{11}, Count: 1}, f.applyLift().Losses[0].Undecided)
		})
	}
}

// F1121: an earlier leader has named and resumed the intents, which this one no longer finds.
func TestUndecidedCountAddsTheOrphansToTheIntentsOfAnEarlierLeader(t *testing.T) {
	const intentCount = metadata.MaxUndecidedIndexes + 200
	f := newFixture(t)
	f.getFence().LogCheck = &metadata.LogCheck{}
	for range intentCount { // The fixture's fork is too low for distinct indexes.
		f.store.intents = append(f.store.intents, storage.Intent{Index: forkIndex, Entry: newUndecidedWrite(forkIndex, nil)})
	}
	f.declareLost(oldLeader)
	f.requireLift(forkIndex, fencedTable)
	named := f.getFence().Undecided

	f = newFixture(t)
	f.getFence().LogCheck, f.getFence().Undecided = &metadata.LogCheck{}, named
	f.addOrphan(replica, logentry.Header{FirstIndex: 11}, newUndecidedWrite(11, nil))
	f.declareLost(oldLeader)
	f.requireLift(11, fencedTable)
	require.Equal(t, intentCount+1, f.applyLift().Losses[0].Undecided.Count)
}
