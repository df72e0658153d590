package commit

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// keyEnds holds the end of each key's list.
type keyEnds map[int]*KeyOrder

func (e keyEnds) follow(write *Transaction, keys ...int) *Transaction {
	var predecessors []*KeyOrder
	for _, key := range keys {
		predecessors = append(predecessors, e[key])
	}
	orders := write.Follow(len(keys), predecessors)
	for i, key := range keys {
		e[key] = &orders[i]
	}
	return write
}

// Every abort and commit visits a write once for each of its blockers, so their number measures the work.
func TestAbortsLeaveOneBlockerForEachKey(t *testing.T) {
	const keyCount, overwriteCount = 300, 1000
	f, ends, random := newFixture(t), keyEnds{}, rand.New(rand.NewPCG(1, 1))
	all := f.compileScope("ALL CLUSTER ABORT ON (timeout=60s)")
	majority := f.compileScope("MAJORITY CLUSTER ABORT ON (timeout=1s)")
	for key := range keyCount {
		ends.follow(f.addWrite(all), key)
	}
	var overwrites []*Transaction
	for range overwriteCount {
		overwrites = append(overwrites, ends.follow(f.addWrite(majority), random.Perm(keyCount)[:2]...))
		f.advance(500 * time.Microsecond)
	}
	f.confirm(0b01111)
	for len(f.abortedIndexes) < overwriteCount-1 {
		f.advance(500 * time.Microsecond)
		for _, write := range overwrites[len(f.abortedIndexes):] {
			if write.blockerCount != 2 {
				t.Fatalf("write %d has %d blockers, expected 2", write.Index, write.blockerCount)
			}
		}
	}
	last := overwrites[overwriteCount-1]
	f.confirm(allNodes)
	require.Equal(t, Pending, last.State)
	f.confirm(allNodes)
	require.Equal(t, Committed, last.State)
}

func TestOverwriteIgnoresTheOtherKeysOfAnAbortedWrite(t *testing.T) {
	f, ends := newFixture(t), keyEnds{}
	majority := f.compileScope("MAJORITY CLUSTER")
	waiting := ends.follow(f.addWrite(f.compileScope("ALL CLUSTER")), 1)
	aborted := ends.follow(f.addWrite(majority), 1, 2)
	sameKey, otherKey := ends.follow(f.addWrite(majority), 1), ends.follow(f.addWrite(majority), 2)
	f.tracker.CancelWrite(f.host.Time, aborted)
	f.confirm(0b01111)
	require.Equal(t, []State{Pending, Pending, Committed}, []State{waiting.State, sameKey.State, otherKey.State})
}
