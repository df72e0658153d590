package txn

import (
	"bytes"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/engine/txn/evaluate"
	"github.com/tervola/quorate/internal/host"
)

// With the default budget, hintFilter has a million slots, and there are 8,192 recent hints.
const overlayBytesPerSlot, slotsPerRecentHint = 512, 128

// HintSource has replicas read the keys that the leader lacks in memory, and decides which of their answers still hold.
type HintSource struct {
	host     host.Host
	appender Appender
	// readLocally starts the reads that a request still needs after its wait for hints.
	readLocally     func(*prefetchedRequest)
	filterSlotCount int

	// epoch and fencedTables follow the control state. No hint is used for a fenced table.
	epoch        uint64
	fencedTables []api.TableID
	// filter must see every sequenced write.
	filter  hintFilter
	queries hintQueries
	// recent is indexed by the hash of the key, and allocated with filter.
	recent []recentHint
}

func (s *HintSource) setState(epoch uint64, fencedTables []api.TableID) {
	if len(s.fencedTables) > 0 {
		s.filter.minIndex = s.appender.GetLastIndex()
	}
	s.epoch = epoch
	s.fencedTables = fencedTables
}

// hintFilter tells whether a key has been written since a replica read it, however long ago that was.
type hintFilter struct {
	// lastWrites holds, for each residue of a key's hash, the index of the last sequenced write. It is nil until the
	// leader first asks for hints.
	lastWrites []uint64
	// minIndex is at or above each write that lastWrites omits: those before its allocation, and the merged writes
	// to tables that are no longer fenced.
	minIndex uint64
}

func (f *hintFilter) getSlot(hash uint64) *uint64 {
	return &f.lastWrites[hash%uint64(len(f.lastWrites))]
}

// recordWrite records that pending takes effect at index.
func (f *hintFilter) recordWrite(pending *pendingWrite, index uint64) {
	for i := 0; i < len(pending.links) && f.lastWrites != nil; i++ {
		*f.getSlot(pending.links[i].hash) = index
	}
}

func (s *HintSource) enableFilter() {
	if s.filter.lastWrites == nil {
		s.filter.lastWrites = make([]uint64, s.filterSlotCount)
		s.filter.minIndex = s.appender.GetLastIndex()
		s.recent = make([]recentHint, len(s.filter.lastWrites)/slotsPerRecentHint+1)
	}
}

// applyHint uses a hint that was read after applied, if it is as recent as the leader's own store.
func (s *HintSource) applyHint(r *prefetchedRequest, hint *forward.Hint, applied api.Position) (isUsed bool) {
	if applied.Epoch != s.epoch || applied.Index < s.filter.minIndex {
		return false
	}
	key := &r.keys[hint.Operation]
	_, options := r.describeRead(hint.Operation)
	isSufficient := options.VersionOnly || !hint.VersionOnly
	isUnchanged := *s.filter.getSlot(key.Hash) <= applied.Index
	isUsed = isUnchanged && isSufficient && !slices.Contains(s.fencedTables, key.Table)
	if isUsed {
		r.setValue(key, hint.Value)
	}
	return isUsed
}

// recentHint is the version that a GET has read. A write on that version often follows, and then needs no query.
type recentHint struct {
	table   api.TableID
	key     []byte
	applied api.Position
	value   storedvalue.Value
}

func (s *HintSource) getRecentHint(key *evaluate.Key) *recentHint {
	return &s.recent[key.Hash%uint64(len(s.recent))]
}

// applyNewHint takes a hint from a replica.
func (s *HintSource) applyNewHint(r *prefetchedRequest, hint *forward.Hint, applied api.Position) {
	if hint.Operation >= len(r.keys) || !r.keys[hint.Operation].NeedsValue {
		return
	}
	if !s.applyHint(r, hint, applied) {
		s.host.CountEvent("read_hints_outdated")
		return
	}
	s.host.CountEvent("read_hints_used")
	if r.Kind == api.KindGet {
		recent := s.getRecentHint(&r.keys[0])
		*recent = recentHint{r.keys[0].Table, append(recent.key[:0], r.Key...), applied, hint.Value}
		recent.value.Data = nil
	}
}

func (s *HintSource) applyRecentHints(r *prefetchedRequest) {
	for i := range r.Operations {
		key := &r.keys[i]
		if !key.NeedsValue {
			continue
		}
		if recent := s.getRecentHint(key); recent.table == key.Table && bytes.Equal(recent.key, r.Operations[i].Key) {
			s.applyHint(r, &forward.Hint{HintID: forward.HintID{Operation: i}, VersionOnly: true, Value: recent.value},
				recent.applied)
		}
	}
}
