// Package logentry defines the entries of the data log and the frame that carries a batch of them.
package logentry

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// Kind selects what an Entry does at apply.
type Kind uint8

// Entry kinds.
const (
	// KindNoop changes nothing. It publishes a commit index, probes replicas, or carries a header's lists.
	KindNoop Kind = iota
	// KindWrite is a transaction. Its position becomes the version of each key that it writes.
	KindWrite
	// KindMerged is an orphaned transaction. It changes a key only if Version is newer than the key's.
	KindMerged
	// KindCatalog restates the live and the fenced tables. Every epoch starts with one.
	KindCatalog
	// KindDigest makes each node compute a digest of its state at the end of the entry's batch.
	KindDigest
	// KindConflict records that a condition of the request with ID and Fingerprint failed. It changes no key.
	KindConflict
	// KindCancel records that no request with ID may take effect.
	KindCancel
	// KindResumed is the copy that commits a suspended transaction. It leaves out the keys that later ones have written.
	KindResumed
	// KindSnapshot creates and renews snapshots on every node. It is the last entry of its batch.
	KindSnapshot
)

// Write is the result of an operation: replicas apply it without reading.
type Write struct {
	Table  api.TableID
	Delete bool
	// ReplacesCounter marks an integer that is no mere sum of the key's earlier value, on a table that keeps tombstones.
	// It leaves a tombstone like a delete, so that no lost ADD is resubmitted on top of it. It needs cluster version 4.
	ReplacesCounter bool
	// IsIndexEntry marks a row of an index. It follows the entry's other writes, and no grant, fence or loss record lists
	// its table. It needs cluster version 5.
	IsIndexEntry bool
	Key          []byte
	// Value and ExpiresAt are empty in a client's delete. In an expiry they are copied from the deleted row.
	Value []byte
	// ExpiresAt is in Unix milliseconds; 0 means never. The key is readable until a later entry deletes it.
	ExpiresAt int64
}

// IsExpiry reports whether the leader deleted the row because its TTL had ended.
func (w *Write) IsExpiry() bool { return w.Delete && w.ExpiresAt != 0 }

// Catalog is the part of the control state that affects apply.
type Catalog struct {
	// A table below NextTable that is not in Live has been dropped: its rows are deleted and later
	// writes to it are ignored.
	NextTable api.TableID
	Live      []api.TableID
	// A delete on a table in Fenced leaves a tombstone, kept until the table leaves Fenced. A table that was
	// dropped before its fence arose is listed too, because that keeps the intents of its writes for the merge.
	Fenced []api.TableID
	// Resubmittable holds the tables whose lost writes may still be resubmitted. They keep their tombstones too.
	Resubmittable []api.TableID
}

// KeepsTombstones reports whether a delete on table leaves a tombstone.
func (c *Catalog) KeepsTombstones(table api.TableID) bool {
	return slices.Contains(c.Fenced, table) || slices.Contains(c.Resubmittable, table)
}

// Proof says that any Count of Nodes meet a step of a write's scope. If they hold the write, it needs no decision.
type Proof struct {
	Nodes api.NodeSet
	Count uint8
}

// IsMetBy is false if p is nil.
func (p *Proof) IsMetBy(holders api.NodeSet) bool {
	return p != nil && (p.Nodes&holders).Count() >= int(p.Count)
}

// Entry is one log entry. Its index follows from its offset in its batch.
type Entry struct {
	Kind Kind
	// IsLaterConflict says that the ID of a KindConflict entry already has a conflict with another Fingerprint.
	IsLaterConflict bool
	// NeedsDecision says that a KindWrite entry commits only once the Header.Decided of a later frame has its index.
	NeedsDecision bool
	// Origin is api.Request.Origin of the attempt that a KindWrite or KindMerged entry came from.
	Origin uint32
	// Proof is immutable. It is nil unless NeedsDecision is set and one node may hold the only copy of the decision.
	Proof *Proof
	// ID is api.Request.DeriveKey, or zero for a write of the leader's own. Fingerprint hashes the operations. An entry
	// from a frame of version 1 has no fingerprint, and its ID does not depend on the user.
	ID          api.RequestID
	Fingerprint uint64
	// The next three fields belong to KindWrite and its copies. User is the authenticated user's name, or empty. Writes
	// has at most one element per key.
	User    string
	Writes  []Write
	Results []int64
	// ZeroBases describes Results.
	ZeroBases api.ZeroBases
	// Dependencies lists the indexes of the entries and abort records that a KindWrite, KindConflict or KindCancel
	// entry read before they had committed.
	Dependencies []uint64
	// WeakRules holds the fingerprints of the steps of a KindWrite entry's scope that can be met
	// through a table grant.
	WeakRules []uint64
	// Version is the original position of a KindMerged or KindResumed entry.
	Version api.Position
	Catalog *Catalog
	// Conflict belongs to KindConflict.
	Conflict *Conflict
	// Snapshots belongs to KindSnapshot.
	Snapshots *Snapshots
}

// ListRowWrites returns Writes without the entries of indexes.
func (e *Entry) ListRowWrites() []Write {
	count := len(e.Writes)
	for count > 0 && e.Writes[count-1].IsIndexEntry {
		count--
	}
	return e.Writes[:count]
}

// NewCopy returns the KindMerged or KindResumed entry that logs the transaction at version again.
func NewCopy(kind Kind, original *Entry, version api.Position) Entry {
	return Entry{
		Kind: kind, Version: version, ID: original.ID, Fingerprint: original.Fingerprint, Origin: original.Origin,
		User: original.User, Writes: original.Writes, Results: original.Results, ZeroBases: original.ZeroBases,
	}
}

// Header describes a batch. It is readable without decompressing the entries.
type Header struct {
	Epoch uint64
	// A batch has at least one entry, so 1 <= FirstIndex <= LastIndex.
	FirstIndex, LastIndex uint64
	// CommitIndex is the leader's commit index when it appended the batch; it is below FirstIndex.
	CommitIndex uint64
	UnixMillis  int64
	// Aborted lists the indexes of the entries that this batch's abort records abort.
	Aborted []uint64
	// Suspended lists the indexes of entries, up to LastIndex, that take effect only through a later copy.
	Suspended []uint64
	// Decided lists the indexes of earlier entries with NeedsDecision that have met a step of their scope.
	Decided []uint64
	// CatalogSequence is the leader's metadata.State.GetCatalogSequence. It orders changes of users, scopes and tables'
	// settings within the log.
	CatalogSequence uint64
	// ClockOffsetMillis, unless 0, says that the members' clocks disagreed: the true time lies between UnixMillis and
	// UnixMillis + ClockOffsetMillis. Both fields are 0 before cluster version 4.
	ClockOffsetMillis int64
}

// ListSkipped returns the indexes that this batch makes apply skip. An earlier batch may have named them too.
func (h *Header) ListSkipped() []uint64 { return slices.Concat(h.Aborted, h.Suspended) }

// Last returns the position of the batch's last entry.
func (h *Header) Last() api.Position { return api.Position{Epoch: h.Epoch, Index: h.LastIndex} }

// Frame is an encoded batch. Every node stores the bytes that the leader encoded, so logs, forks and
// applied positions all end at frame boundaries.
type Frame struct {
	Header
	// Data is the whole immutable encoding: self-delimiting and checksummed.
	Data []byte
}
