package txn

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/commit"
	"github.com/tervola/quorate/internal/entry"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/values"
)

func (s *Sequencer) sequenceWrite(r *prefetchedRequest) *api.Error {
	fenceError, err := s.resolveTables(r)
	if err != nil {
		return err
	}
	writeScope, err := s.resolveScope(r)
	switch {
	case err != nil:
		return err
	case s.answerDuplicate(r, writeScope):
		s.host.CountEvent("duplicate_request")
		return nil
	case fenceError != nil:
		return fenceError
	}
	if err := cmp.Or(s.checkDictionaries(r), s.checkAdmission(writeScope)); err != nil {
		return err
	}
	pending := &pendingWrite{entry: entry.Entry{Kind: entry.KindWrite, ID: r.ID, WeakRules: writeScope.WeakRules}}
	pending.entry.Writes, pending.links = pending.firstWrite[:0], pending.firstLink[:0]
	for i := range r.Operations {
		if cause := s.evaluate(r, i, pending); cause != "" {
			conflict := api.Errorf(api.CodeConflict, "operation %d on key %.128q: %s", i+1, r.Operations[i].Key, cause)
			s.tracker.AddRead(s.caller, &api.Response{Error: conflict}, s.dependencies)
			return nil
		}
	}
	s.logWrite(pending, writeScope)
	return nil
}

// answerDuplicate reports whether an earlier attempt of r has committed or may still commit. If so, r gets
// that attempt's receipt.
func (s *Sequencer) answerDuplicate(r *prefetchedRequest, writeScope *commit.Scope) bool {
	if r.record.Found && !r.record.Aborted {
		s.awaitReceipt(writeScope, r.record.Index, r.record.Version, r.record.Results, nil)
		return true
	}
	original := s.overlay.byID[r.ID]
	if original == nil || !s.dependencies.observe(original) {
		return false
	}
	s.awaitReceipt(writeScope, original.Index, original.Version, original.Results, &original.Transaction)
	return true
}

// readKey replaces key's prefetched value if the overlay has a newer one.
func (s *Sequencer) readKey(key *prefetchedKey, name []byte) {
	if link := s.overlay.find(key.hash, key.table, name, &s.dependencies); link != nil {
		key.value = newValue(link.write, link.owner.Version)
	}
}

func newValue(write *entry.Write, version api.Position) storage.Value {
	if write.Delete {
		return storage.Value{}
	}
	return storage.Value{Found: true, Version: version, ExpiresAt: write.ExpiresAt, Data: write.Value}
}

// evaluate adds the result of one operation to pending, or returns why its condition fails.
func (s *Sequencer) evaluate(r *prefetchedRequest, offset int, pending *pendingWrite) (conflict string) {
	operation, key := &r.Operations[offset], &r.keys[r.keys[offset].firstUse]
	if int(key.firstUse) == offset && operation.ReadsKey() {
		s.readKey(key, operation.Key)
	}
	if conflict = checkCondition(operation, &key.value); conflict != "" || operation.Kind == api.OpCheck {
		return conflict
	}
	write := entry.Write{Table: key.table, Key: operation.Key, Value: operation.Value, Delete: operation.Kind == api.OpDelete}
	if operation.TTLSeconds != 0 {
		write.ExpiresAt = s.host.WallTime().Add(time.Duration(operation.TTLSeconds) * time.Second).UnixMilli()
	}
	if operation.Kind == api.OpAdd {
		sum, conflict := addToCounter(operation, &key.value)
		if conflict != "" {
			return conflict
		}
		write.Value, write.ExpiresAt = strconv.AppendInt(nil, sum, 10), key.value.ExpiresAt
		pending.entry.Results = append(pending.entry.Results, sum)
	}
	// No client knows this transaction's version yet, so a later IFVERSION on this key fails.
	key.value = newValue(&write, api.Position{Epoch: s.state.Epoch})
	if key.writeCount == 0 {
		pending.entry.Writes, pending.links = append(pending.entry.Writes, write), append(pending.links, keyLink{hash: key.hash})
		key.writeCount = int32(len(pending.links))
	} else {
		pending.entry.Writes[key.writeCount-1] = write
	}
	return ""
}

func checkCondition(operation *api.Operation, current *storage.Value) (conflict string) {
	switch {
	case operation.Condition == api.IfAbsent && current.Found:
		return "expected no value, but the current version is " + current.Version.String()
	case operation.Condition == api.IfVersion && !current.Found:
		return "expected version " + operation.Version.String() + ", but the key is absent"
	case operation.Condition == api.IfVersion && current.Version != operation.Version:
		return "expected version " + operation.Version.String() + ", but the current version is " + current.Version.String()
	default:
		return ""
	}
}

func addToCounter(operation *api.Operation, current *storage.Value) (sum int64, conflict string) {
	var counter int64
	if values.IsCompressed(current.Data) {
		return 0, fmt.Sprintf("the current value of %d bytes is not a decimal int64", values.GetSize(current.Data))
	}
	if current.Found {
		var err error
		if counter, err = strconv.ParseInt(string(current.Data), 10, 64); err != nil {
			return 0, fmt.Sprintf("the current value %.32q is not a decimal int64", current.Data)
		}
	}
	sum = counter + operation.Delta
	var violation string
	switch {
	case sum > counter != (operation.Delta > 0):
		violation = "overflows int64"
	case sum < operation.Min:
		violation = fmt.Sprintf("is below MIN %d", operation.Min)
	case sum > operation.Max:
		violation = fmt.Sprintf("is above MAX %d", operation.Max)
	default:
		return sum, ""
	}
	return 0, fmt.Sprintf("the current value %d plus %d %s", counter, operation.Delta, violation)
}

func (s *Sequencer) logWrite(pending *pendingWrite, writeScope *commit.Scope) {
	// Only a merge reads logged dependencies, and it takes only entries with a weak rule.
	if len(writeScope.WeakRules) > 0 {
		for _, dependency := range s.dependencies {
			pending.entry.Dependencies = append(pending.entry.Dependencies, dependency.Index)
		}
	}
	pending.Index = s.appender.Append(&pending.entry)
	pending.Version = api.Position{Epoch: s.state.Epoch, Index: pending.Index}
	pending.Caller, pending.Results, pending.Leader = s.caller, pending.entry.Results, s.state.Leader
	s.overlay.add(pending)
	for i := range pending.links {
		*s.hintFilter.getSlot(pending.links[i].hash) = pending.Index
	}

	var grantThreshold time.Duration
	s.tableIDs = s.tableIDs[:0]
	for _, t := range s.writtenTables {
		s.tableIDs, grantThreshold = append(s.tableIDs, t.ID), max(grantThreshold, t.GrantThreshold)
	}
	slices.Sort(s.tableIDs)
	s.tracker.AddWrite(s.now, &pending.Transaction, writeScope, s.tableIDs, grantThreshold, s.dependencies)
}
