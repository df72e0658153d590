package lostwrites

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostwrite"
)

// A key is newer than a lost write if its row or its tombstone has a later version, unless that version is the
// resubmission of an earlier lost write, also of an earlier epoch. A put, patch or delete of a newer key skips the whole
// transaction. An ADD applies to a newer counter, within its bounds, unless a newer put or delete has replaced it; its
// mark then names the version that was newer, which may itself prove to be the resubmission of a lost ADD. Every written
// key gets a guard: a condition that it is still as it was read, or for a newer counter that clients keep changing, that
// nothing has replaced it since.
//
// An expiry is no write of a client, and follows the lost writes. So a write is judged by the row that has expired. If it
// needs that row's value, the transaction first restores the row, which expires again unless the write prevents that.

// restoredTTLSeconds is the shortest TTL.
const restoredTTLSeconds = 1

type writePlan struct {
	operations []api.Operation
	// guardedOffsets holds the operations whose condition is a guard.
	guardedOffsets []int
	// restores holds the guarded puts of expired rows and deletes of expiring ones, until planWrite has moved them to the start
	// of operations.
	restores []api.Operation
	lostwrite.Resubmission
}

// keyUse summarizes a transaction's operations on one key.
type keyUse struct {
	table                       api.TableID
	firstOffset, operationCount int
	isWritten, isReplaced       bool
	// isPatched says that the new row follows from an earlier one, which nothing shows to be the same as in the lost write.
	isPatched bool
	// lostCounter is the value before the lost write's first ADD. It is nil without an ADD, or without its result.
	lostCounter *int64
	zeroBase    api.ZeroBase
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
		name := [2]string{string(operation.Table), string(operation.Key)}
		if usesByKey[name] == nil {
			usesByKey[name] = &keyUse{table: table.ID, firstOffset: i}
			uses = append(uses, usesByKey[name])
		}
		use := usesByKey[name]
		use.operationCount++
		if operation.Kind == api.OpAdd && len(results) > 0 {
			if !use.isWritten {
				use.lostCounter = new(results[0] - operation.Delta)
				use.zeroBase = write.ZeroBases.GetBase(len(write.Results) - len(results))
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
		if err := r.planKey(plan, use, write.position); err != nil {
			return nil, err
		}
	}
	for i := range plan.guardedOffsets {
		plan.guardedOffsets[i] += len(plan.restores)
	}
	for offset := range plan.restores {
		plan.guardedOffsets = append(plan.guardedOffsets, offset)
	}
	plan.operations = append(plan.restores, plan.operations...)
	return plan, nil
}

// translateVersion replaces an IFVERSION that names a lost write with the version of its resubmission, if the key has
// that version. A counter that is newer, or whose sum has changed, and a patched row whose earlier value is unknown, may not have the value that the client has read.
func (r *resubmitter) translateVersion(operation *api.Operation, hash uint64, current *currentRow) error {
	if operation.Condition != api.IfVersion || !operation.Version.Less(current.version) {
		return nil
	}
	earlier, err := r.findResubmission(current.version)
	if earlier != nil && earlier.lostPosition == operation.Version &&
		!slices.Contains(earlier.NewerKeyHashes, hash) && !slices.Contains(earlier.ChangedSumKeyHashes, hash) {
		operation.Version = current.version
	}
	return err
}

func hasSameKey(a, b *api.Operation) bool {
	return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Table, b.Table)
}

func hashKey(table api.TableID, key []byte) uint64 { return xxh3.HashSeed(key, uint64(table)) }

// planKey sets the condition of the first operation on a key.
func (r *resubmitter) planKey(plan *writePlan, use *keyUse, lost api.Position) error {
	first := &plan.operations[use.firstOffset]
	current, err := r.readRow(first, use.table, lost)
	if err != nil {
		return err
	}
	if current.isExpired() && use.hasFoundNoRow(first, &current) {
		current.isFound = false
	}
	usesExpiredRow := current.isExpired() && current.isFound
	hash := hashKey(use.table, first.Key)
	for i := use.firstOffset; i < len(plan.operations) && err == nil; i++ {
		if later := &plan.operations[i]; hasSameKey(later, first) {
			err = r.translateVersion(later, hash, &current)
		}
	}
	if err != nil || (!use.isWritten && !usesExpiredRow) {
		return err // The leader evaluates the conditions.
	}
	newerVersion, err := r.findNewerVersion(current.version, hash, lost)
	isNewer := newerVersion != api.Position{}
	switch {
	case err != nil:
		return err
	case !isNewer && current.isExpiring && use.hasFoundNoRow(first, &current):
		plan.deleteExpiringRow(use, hash, &current)
		return nil
	case isNewer && (!current.isFound || current.isExpired()):
		return newSkipError("key %.128q of table %q was deleted at %v", first.Key, first.Table,
			cmp.Or(current.expiredAt, current.version))
	case isNewer && use.isReplaced:
		return newSkipError("key %.128q of table %q has the newer version %v", first.Key, first.Table, current.version)
	case !meetsCondition(first, &current):
		return newSkipError("the condition on key %.128q of table %q fails now", first.Key, first.Table)
	case isNewer:
		return r.planNewerCounter(plan, use, lost, current.version, newerVersion)
	}
	if use.isPatched || (use.isWritten && !use.isReplaced && !use.hasLostCounter(&current)) {
		plan.ChangedSumKeyHashes = append(plan.ChangedSumKeyHashes, hash)
	}
	switch {
	case usesExpiredRow && use.needsRow(first):
		return plan.restoreRow(use, &current)
	case current.isExpired():
		first.Condition, first.Version = api.IfTombstone, current.expiredAt
	case current.isFound:
		first.Condition, first.Version = api.IfVersion, current.version
	default:
		first.Condition, first.Version = api.IfTombstone, current.version
	}
	plan.guardedOffsets = append(plan.guardedOffsets, use.firstOffset)
	return nil
}

// hasFoundNoRow reports whether the lost write has followed the expiry of its row. One of two data nodes can lose both.
func (u *keyUse) hasFoundNoRow(first *api.Operation, expired *currentRow) bool {
	hasCreatedCounter := u.zeroBase == api.ZeroBaseAbsent
	if u.zeroBase == api.ZeroBaseUnknown { // A write from before api.ClusterVersion6 has only its sums.
		hasCreatedCounter = u.lostCounter != nil && *u.lostCounter == 0 && !u.hasLostCounter(expired)
	}
	return first.Condition == api.IfAbsent || (first.Condition == api.Unconditional && first.Kind == api.OpAdd && hasCreatedCounter)
}

// deleteExpiringRow gives the result that the write would have after the imminent expiry of the row.
func (p *writePlan) deleteExpiringRow(use *keyUse, hash uint64, expiring *currentRow) {
	first := &p.operations[use.firstOffset]
	p.restores = append(p.restores, api.Operation{
		Kind: api.OpDelete, Table: first.Table, Key: first.Key, Condition: api.IfVersion, Version: expiring.version,
	})
	if use.isPatched {
		p.ChangedSumKeyHashes = append(p.ChangedSumKeyHashes, hash)
	}
}

// needsRow reports whether the operations on the key, which begin with first, read more of its row than its version.
func (u *keyUse) needsRow(first *api.Operation) bool {
	return first.ReadsDocument() || first.Kind == api.OpAdd || (first.Kind == api.OpCheck && u.operationCount > 1)
}

// restoreRow lets the operations on a key find its expired row. The condition of the first is known to hold.
func (p *writePlan) restoreRow(use *keyUse, expired *currentRow) error {
	first := &p.operations[use.firstOffset]
	if !expired.isValueKnown || !use.isWritten {
		return newSkipError("key %.128q of table %q has expired at %v, and the write needs its value", first.Key, first.Table,
			expired.expiredAt)
	}
	p.restores = append(p.restores, api.Operation{
		Table: first.Table, Key: first.Key, Value: expired.value, TTLSeconds: restoredTTLSeconds,
		Condition: api.IfTombstone, Version: expired.expiredAt,
	})
	// The restored row has another version. Each operation up to the first that writes the key may name the expired one.
	for i, isWritten := use.firstOffset, false; !isWritten; i++ {
		if operation := &p.operations[i]; hasSameKey(operation, first) {
			if operation.Condition == api.IfVersion && operation.Version == expired.version {
				operation.Condition, operation.Version = api.IfExists, api.Position{}
			}
			isWritten = operation.WritesKey()
		}
	}
	return nil
}

// findNewerVersion returns the last write up to version, of the key with hash, that is newer than the write at lost, or
// zero if there is none.
func (r *resubmitter) findNewerVersion(version api.Position, hash uint64, lost api.Position) (api.Position, error) {
	for lost.Less(version) {
		earlier, err := r.findResubmission(version)
		if earlier == nil || !earlier.lostPosition.Less(lost) {
			return version, err
		}
		offset := slices.Index(earlier.NewerKeyHashes, hash)
		if offset < 0 {
			break
		}
		if len(earlier.NewerVersions) == 0 {
			return version, nil
		}
		previous := earlier.NewerVersions[offset]
		if previous == (api.Position{}) || !previous.Less(version) {
			return version, nil
		}
		version = previous
	}
	return api.Position{}, nil
}

// planNewerCounter lets the ADDs of the write at lost apply to a counter that only ADDs have changed since. The counter is
// at version, and newerVersion is the result of findNewerVersion.
func (r *resubmitter) planNewerCounter(plan *writePlan, use *keyUse, lost, version, newerVersion api.Position) error {
	first := &plan.operations[use.firstOffset]
	hash := hashKey(use.table, first.Key)
	storesVersions := r.state.GetClusterVersion() >= api.ClusterVersion6
	guardsVersion := storesVersions && r.counters.recordVersion(hash, lost, version) < maxCounterConflictCount
	if guardsVersion { // That guard does not have the leader verify this node's tombstone.
		if err := r.awaitLeadersLog(); err != nil {
			return err
		}
	}
	tombstone, err := r.cluster.ReadTombstone(use.table, first.Key)
	if err != nil {
		return err
	}
	replacedAt := tombstone.Version
	newerReplacement, err := r.findNewerVersion(replacedAt, hash, lost)
	switch {
	case err != nil:
		return err
	case newerReplacement != api.Position{}:
		return newSkipError("key %.128q of table %q has a newer put or delete at %v", first.Key, first.Table, replacedAt)
	case first.Condition == api.IfVersion:
	case lost.Epoch < r.state.UpgradeEpoch: // An earlier put has left no tombstone.
		return newSkipError("key %.128q of table %q has changed since the loss, which precedes cluster version 4, "+
			"so it may have a newer put", first.Key, first.Table)
	case guardsVersion:
		first.Condition, first.Version = api.IfVersion, version
	default:
		first.Condition, first.Version = api.IfLastReplaced, replacedAt
		newerVersion = api.Position{}
	}
	plan.guardedOffsets = append(plan.guardedOffsets, use.firstOffset)
	plan.NewerKeyHashes = append(plan.NewerKeyHashes, hash)
	if storesVersions {
		plan.NewerVersions = append(plan.NewerVersions, newerVersion)
	}
	return nil
}

// hasLostCounter reports whether the ADDs start from the same value as in the lost write. An absent key counts as 0.
func (u *keyUse) hasLostCounter(current *currentRow) bool {
	counter, err := strconv.ParseInt(string(current.value), 10, 64)
	if !current.isFound {
		counter, err = 0, nil
	}
	return err == nil && u.lostCounter != nil && counter == *u.lostCounter
}

func meetsCondition(operation *api.Operation, current *currentRow) bool {
	if operation.ReadsDocument() && !current.isFound {
		return false
	}
	switch operation.Condition {
	case api.Unconditional:
		return true
	case api.IfExists:
		return current.isFound
	case api.IfVersion:
		return current.isFound && current.version == operation.Version
	default:
		return !current.isFound
	}
}
