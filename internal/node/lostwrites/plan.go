package lostwrites

import (
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostwrite"
)

// A key is newer than a lost write if its row or its tombstone has a later version, unless that version is the
// resubmission of an earlier lost write, also of an earlier epoch. A put, patch or delete of a newer key skips the whole
// transaction. An ADD applies to a newer counter, within its bounds, unless a newer put or delete has replaced it; that
// counter stays newer. Every written key gets a guard: a condition that it is still as it was read, or for a newer
// counter that nothing has replaced it since.

type writePlan struct {
	operations []api.Operation
	// guardedOffsets holds the operations whose condition is a guard.
	guardedOffsets []int
	lostwrite.Resubmission
}

// keyUse summarizes a transaction's operations on one key.
type keyUse struct {
	table                 api.TableID
	firstOffset           int
	isWritten, isReplaced bool
	// isPatched says that the new row follows from an earlier one, which nothing shows to be the same as in the lost write.
	isPatched bool
	// lostCounter is the value before the lost write's first ADD. It is nil without an ADD, or without its result.
	lostCounter *int64
}

func (r *resubmitter) planWrite(write *storedWrite) (*writePlan, error) {
	plan := &writePlan{operations: slices.Clone(write.Operations)}
	plan.LostIndex = write.position.Index
	plan.Run = r.run
	results := write.Results
	var uses []*keyUse
	usesByKey := map[[2]string]*keyUse{}
	for i := range plan.operations {
		operation := &plan.operations[i]
		table := r.findTable(write, i)
		if table == nil {
			return nil, newSkipError("table %q was dropped, or is not in the loss record", operation.Table)
		}
		if err := r.translateVersion(operation, table.ID); err != nil {
			return nil, err
		}
		name := [2]string{string(operation.Table), string(operation.Key)}
		if usesByKey[name] == nil {
			usesByKey[name] = &keyUse{table: table.ID, firstOffset: i}
			uses = append(uses, usesByKey[name])
		}
		use := usesByKey[name]
		if operation.Kind == api.OpAdd && len(results) > 0 {
			if !use.isWritten {
				use.lostCounter = new(results[0] - operation.Delta)
			}
			results = results[1:]
		}
		if operation.ReplacesRow() {
			hasKnownBase := plan.operations[use.firstOffset].Condition == api.IfVersion || (use.isReplaced && !use.isPatched)
			use.isPatched = operation.Kind == api.OpPatch && !hasKnownBase
		}
		use.isWritten = use.isWritten || operation.WritesKey()
		use.isReplaced = use.isReplaced || operation.ReplacesRow()
	}
	for _, use := range uses {
		if !use.isWritten {
			continue
		}
		if err := r.planKey(plan, use, write.position); err != nil {
			return nil, err
		}
	}
	return plan, nil
}

// translateVersion replaces an IFVERSION that names a lost write with the version of its resubmission, if the key has
// that version. A counter that is newer, or whose sum has changed, and a patched row whose earlier value is unknown, may not have the value that the client has read.
func (r *resubmitter) translateVersion(operation *api.Operation, table api.TableID) error {
	version := operation.Version
	if operation.Condition != api.IfVersion || version.Epoch != r.loss.Epoch || version.Index <= r.loss.AfterIndex {
		return nil
	}
	current, err := r.readKey(operation)
	earlier := r.resubmitted.byPosition[current.Version]
	if earlier == nil || earlier.LostIndex != version.Index {
		return err
	}
	hash := hashKey(table, operation.Key)
	if !slices.Contains(earlier.NewerKeyHashes, hash) && !slices.Contains(earlier.ChangedSumKeyHashes, hash) {
		operation.Version = current.Version
	}
	return err
}

func (r *resubmitter) readKey(operation *api.Operation) (api.Response, error) {
	return r.cluster.Execute(r.ctx, &api.Request{Kind: api.KindGet, Table: operation.Table, Key: operation.Key})
}

func hashKey(table api.TableID, key []byte) uint64 { return xxh3.HashSeed(key, uint64(table)) }

// planKey sets the condition of the first operation on a written key.
func (r *resubmitter) planKey(plan *writePlan, use *keyUse, lost api.Position) error {
	first := &plan.operations[use.firstOffset]
	current, err := r.readKey(first)
	if err == nil && !current.Found {
		current.Version, err = r.cluster.GetTombstone(use.table, first.Key)
	}
	if err != nil {
		return err
	}
	hash := hashKey(use.table, first.Key)
	isNewer, err := r.isNewer(current.Version, hash, lost)
	switch {
	case err != nil:
		return err
	case isNewer && !current.Found:
		return newSkipError("key %.128q of table %q was deleted at %v", first.Key, first.Table, current.Version)
	case isNewer && use.isReplaced:
		return newSkipError("key %.128q of table %q has the newer version %v", first.Key, first.Table, current.Version)
	case !meetsCondition(first, &current):
		return newSkipError("the condition on key %.128q of table %q fails now", first.Key, first.Table)
	case isNewer:
		plan.NewerKeyHashes = append(plan.NewerKeyHashes, hash)
		return r.planNewerCounter(plan, use, lost)
	case current.Found:
		first.Condition = api.IfVersion
	default:
		first.Condition = api.IfTombstone
	}
	if use.isPatched || (!use.isReplaced && !use.hasLostCounter(&current)) {
		plan.ChangedSumKeyHashes = append(plan.ChangedSumKeyHashes, hash)
	}
	first.Version = current.Version
	plan.guardedOffsets = append(plan.guardedOffsets, use.firstOffset)
	return nil
}

// isNewer reports whether the write at version, of the key with hash, is newer than the write at lost.
func (r *resubmitter) isNewer(version api.Position, hash uint64, lost api.Position) (bool, error) {
	if !lost.Less(version) {
		return false, nil
	}
	earlier, err := r.findResubmission(version)
	if earlier == nil || !earlier.lostPosition.Less(lost) {
		return true, err
	}
	return slices.Contains(earlier.NewerKeyHashes, hash), nil
}

// planNewerCounter lets the ADDs of the write at lost apply to a counter that only ADDs have changed since.
func (r *resubmitter) planNewerCounter(plan *writePlan, use *keyUse, lost api.Position) error {
	first := &plan.operations[use.firstOffset]
	replacedAt, err := r.cluster.GetTombstone(use.table, first.Key)
	if err != nil {
		return err
	}
	isNewer, err := r.isNewer(replacedAt, hashKey(use.table, first.Key), lost)
	switch {
	case err != nil:
		return err
	case isNewer:
		return newSkipError("key %.128q of table %q has a newer put or delete at %v", first.Key, first.Table, replacedAt)
	case first.Condition == api.IfVersion:
	case lost.Epoch < r.state.UpgradeEpoch: // An earlier put has left no tombstone.
		return newSkipError("key %.128q of table %q has changed since the loss, which precedes cluster version 4, "+
			"so it may have a newer put", first.Key, first.Table)
	default:
		first.Condition = api.IfLastReplaced
		first.Version = replacedAt
	}
	plan.guardedOffsets = append(plan.guardedOffsets, use.firstOffset)
	return nil
}

// hasLostCounter reports whether the ADDs start from the same value as in the lost write. An absent key counts as 0.
func (u *keyUse) hasLostCounter(current *api.Response) bool {
	counter, err := strconv.ParseInt(string(current.Value), 10, 64)
	return (err == nil || !current.Found) && u.lostCounter != nil && counter == *u.lostCounter
}

func meetsCondition(operation *api.Operation, current *api.Response) bool {
	if operation.ReadsDocument() && !current.Found {
		return false
	}
	switch operation.Condition {
	case api.Unconditional:
		return true
	case api.IfExists:
		return current.Found
	case api.IfVersion:
		return current.Found && current.Version == operation.Version
	default:
		return !current.Found
	}
}
