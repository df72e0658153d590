package metadata

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// One backup can be restored many times, and the original cluster goes on after it. These clusters share a
// prefix of the log and know nothing of each other, yet a client can carry a position from one to another.
// So each restore continues at a random epoch, and so does a new cluster.
// Two clusters that begin n epochs each then share one with a
// probability of 2n/restoredEpochRange, whatever their clocks say. See journal/restored-positions.md.
const (
	// foreignEpochDistance exceeds the number of elections that a cluster ever has.
	foreignEpochDistance = 10_000_000
	restoredEpochRange   = 1_000_000_000_000
	// maxExactEpoch is the highest integer that JavaScript and Prometheus represent exactly.
	maxExactEpoch = 1<<53 - 1
)

// DrawFirstEpoch returns the epoch at which a new cluster begins.
func DrawFirstEpoch() uint64 { return drawDistantEpoch(1) }

// IsDrawnEpoch reports whether epoch follows a random draw, so that two clusters with a position in it have a common origin.
// Releases before 0.4.0 began every cluster at epoch 1.
func IsDrawnEpoch(epoch uint64) bool { return epoch > 2*foreignEpochDistance }

// DrawRestoredEpoch returns the epoch at which to continue a cluster whose last known epoch is lastEpoch.
func DrawRestoredEpoch(lastEpoch uint64) uint64 {
	// The original cluster may have continued, with a SkipEpochs at each restart of all its nodes. The margin keeps the
	// epochs of at least 100 such restarts below the result, where Loss.LastEpoch covers them. It ends after some 1,500
	// successive restores, so that the epochs stay exact.
	if lastEpoch < maxExactEpoch/4 {
		lastEpoch += restoredEpochRange
	}
	return drawDistantEpoch(lastEpoch)
}

func drawDistantEpoch(lastEpoch uint64) uint64 {
	first := lastEpoch + 2*foreignEpochDistance
	return first + rand.Uint64N(limitEpochRange(first, restoredEpochRange))
}

// limitEpochRange returns the size of the range of a random step from epoch. That is less than size only near
// maxExactEpoch: after some 13,000 successive restores, or 1.8 million restarts.
func limitEpochRange(epoch, size uint64) uint64 {
	headroom := maxExactEpoch - min(epoch, maxExactEpoch)
	return min(size, headroom/1000+1)
}

// precedesCluster reports whether epoch is before the one at which this cluster was formed or restored.
func (s *State) precedesCluster(epoch uint64) bool {
	lastConsecutive := s.Epoch
	if len(s.Skips) > 0 {
		lastConsecutive = s.Skips[0].From
	}
	return epoch+foreignEpochDistance < lastConsecutive
}

// IsForeign reports whether position is evidently of another cluster: the original after the backup that this cluster
// was restored from, another restore, or a copy. A position of this cluster's own lost writes is not foreign, nor is one
// of epoch 0, which precedes every log. For a position after s.Epoch the result holds only if no later epoch has begun,
// because that may have followed a SkipEpochs.
func (s *State) IsForeign(position api.Position) bool {
	epoch := position.Epoch
	isOutside := s.precedesCluster(epoch) || epoch > s.Epoch+foreignEpochDistance || s.isSkipped(epoch)
	return epoch != 0 && isOutside && !s.History.Contains(position)
}

// listSkipEpochs returns the epochs to which this cluster, or one whose data it continues, has skipped. A fork can remove
// such an epoch from the history, and a merge keep its writes.
func (s *State) listSkipEpochs() []uint64 {
	epochs := slices.Clone(s.EarlierSkipEpochs)
	for _, skip := range s.Skips {
		epochs = append(epochs, skip.To)
	}
	return epochs
}

// ListForeignEpochs returns the first and the last epoch of each range above afterEpoch in which no write of this
// cluster's history lies. Another restore of the same backup draws its epochs independently, so no bound that a restore
// stores can cover them. The last range has no practical end, and a later SkipEpochs moves this cluster into it.
func (s *State) ListForeignEpochs(afterEpoch uint64) (ranges [][2]uint64) {
	ownEpochs := append(s.listSkipEpochs(), s.Epoch)
	for _, start := range s.History {
		ownEpochs = append(ownEpochs, start.Epoch)
	}
	slices.Sort(ownEpochs)
	first := afterEpoch + 1
	for _, epoch := range ownEpochs {
		if epoch <= afterEpoch {
			continue
		}
		if first+foreignEpochDistance < epoch {
			ranges = append(ranges, [2]uint64{first, epoch - foreignEpochDistance - 1})
		}
		first = epoch + foreignEpochDistance + 1
	}
	if first <= maxExactEpoch {
		ranges = append(ranges, [2]uint64{first, maxExactEpoch})
	}
	return ranges
}

// ListUnexaminedEpochs returns the epochs at which release 0.2.0 restored a backup. Their suspended writes are lost,
// but in no loss record.
func (s *State) ListUnexaminedEpochs() (epochs []uint64) {
	for i := 1; i < len(s.History); i++ {
		epoch, next := s.History[i-1].Epoch, s.History[i].Epoch
		// A later gap may be a SkipEpochs, and release 0.2.0 cannot have caused it.
		precedesVersion4 := s.GetClusterVersion() < api.ClusterVersion4 || next <= s.UpgradeEpoch
		if precedesVersion4 && epoch > s.ExaminedEpoch && next-epoch > foreignEpochDistance {
			epochs = append(epochs, epoch)
		}
	}
	return epochs
}

// MayBeLost reports whether a restore may have left out the write at position, although the History contains it. It has
// done so if the store shows the entry as skipped, and has no copy of it.
func (s *State) MayBeLost(position api.Position) bool {
	return s.precedesCluster(position.Epoch) &&
		(s.IsLost(position) || slices.Contains(s.ListUnexaminedEpochs(), position.Epoch))
}

// Each run is an element of the reply to LOSSES, which repeats the record's tables. These limits bound a LossPage, and
// the control state.
const (
	maxRunCount      = 10_000
	maxRunTableCount = 30_000
)

func (l *Loss) getMaxRunCount() int {
	return min(maxRunCount, 1+maxRunTableCount/max(len(l.Tables), 1))
}

// SetRuns limits l to indexes, which are ascending and within l, and to what precedes or follows them all. Beyond the
// limits, the runs with the shortest distance are joined, and State.ReadLossPage separates them again.
func (l *Loss) SetRuns(indexes []uint64) {
	var offsets []int // Each is that of the first index of a run.
	getDistance := func(offset int) uint64 { return indexes[offset] - indexes[offset-1] - 1 }
	for offset := 1; offset < len(indexes); offset++ {
		if getDistance(offset) > 0 {
			offsets = append(offsets, offset)
		}
	}
	slices.SortStableFunc(offsets, func(left, right int) int { return cmp.Compare(getDistance(right), getDistance(left)) })
	offsets = offsets[:min(len(offsets), l.getMaxRunCount()-1)]
	slices.Sort(offsets)
	l.RunLengths = nil
	afterIndex := l.AfterIndex
	for _, offset := range offsets {
		l.RunLengths = append(l.RunLengths, [2]uint64{indexes[offset-1] - afterIndex, getDistance(offset)})
		afterIndex = indexes[offset] - 1
	}
}

// ScanRuns yields the AfterIndex and the LastIndex of each run of l. A record without RunLengths is one run.
func (l *Loss) ScanRuns(yield func(afterIndex, lastIndex uint64) bool) {
	afterIndex := l.AfterIndex
	for _, lengths := range l.RunLengths {
		if !yield(afterIndex, afterIndex+lengths[0]) {
			return
		}
		afterIndex += lengths[0] + lengths[1]
	}
	yield(afterIndex, l.LastIndex)
}
