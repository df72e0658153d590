package api

import (
	"fmt"
	"time"
)

// Limits of snapshots.
const (
	// DefaultSnapshotTTL is also the highest age that a snapshot may reach without counting toward its user's share.
	DefaultSnapshotTTL = time.Minute
	MaxSnapshotTTL     = time.Hour
	// MaxSnapshotAge bounds renewals.
	MaxSnapshotAge = 24 * time.Hour
)

// NewerTableSuffix ends the message of the CodeErr for a table that a snapshot lacks. It is the same in every release.
const NewerTableSuffix = " was created after the snapshot"

const snapshotIDFormat = "s%x-%x-%x"

// SnapshotID identifies a snapshot on every node of a cluster. The zero value is no snapshot.
type SnapshotID struct {
	// Position is the log entry that created the snapshot.
	Position Position
	// UnixMillis is the cluster's time at the creation. It distinguishes equal positions of different clusters.
	UnixMillis int64
}

// ParseSnapshotID accepts only the results of SnapshotID.String, except that of the zero value.
func ParseSnapshotID(text string) (id SnapshotID, err error) {
	const maxTextBytes = 64
	_, err = fmt.Sscanf(text[:min(len(text), maxTextBytes)], snapshotIDFormat, &id.Position.Epoch, &id.Position.Index,
		&id.UnixMillis)
	if err != nil || id.String() != text || id.Position.Index == 0 {
		return SnapshotID{}, fmt.Errorf("invalid snapshot %.64q: expected the snapshot field of a SNAPSHOT reply", text)
	}
	return id, nil
}

func (id SnapshotID) String() string {
	return fmt.Sprintf(snapshotIDFormat, id.Position.Epoch, id.Position.Index, id.UnixMillis)
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *SnapshotID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseSnapshotID(string(text))
	return err
}

// SnapshotRequest holds the arguments of a KindSnapshot request, or of a read with AtSnapshot.
type SnapshotRequest struct {
	// ID is the snapshot to read or to renew. It is zero to create one.
	ID SnapshotID
	// TTL belongs to KindSnapshot, and counts from the request.
	TTL time.Duration
}

// UsesSnapshot reports whether Request.Snapshot must be set.
func (r *Request) UsesSnapshot() bool { return r.Kind == KindSnapshot || r.Consistency == AtSnapshot }

// IsRenewal reports whether r renews a snapshot.
func (r *Request) IsRenewal() bool { return r.Kind == KindSnapshot && r.Snapshot.ID != SnapshotID{} }

// SetHeldUntil tells the leader that the sender's node has the snapshot that r renews, with a lease until unixMillis. It
// uses Position.
func (r *Request) SetHeldUntil(unixMillis int64) { r.Position = Position{Index: uint64(unixMillis)} }

// GetHeldUntil returns the argument of SetHeldUntil, or 0.
func (r *Request) GetHeldUntil() int64 { return int64(r.Position.Index) }

func (r *Request) validateSnapshot() *Error {
	switch {
	case r.Snapshot == nil:
		return Errorf(CodeErr, "the request has no snapshot arguments")
	case r.Kind.IsRead():
		return nil
	case r.Consistency != Linearizable:
		return Errorf(CodeErr, "request kind %d does not allow consistency %d", r.Kind, r.Consistency)
	case r.Snapshot.TTL < time.Second || r.Snapshot.TTL > MaxSnapshotTTL:
		return Errorf(CodeErr, "the snapshot's TTL is %d seconds; expected 1 to %d", r.Snapshot.TTL/time.Second,
			MaxSnapshotTTL/time.Second)
	}
	return nil
}

// GetSnapshotID returns the snapshot that a KindSnapshot request has created or renewed.
func (r *Response) GetSnapshotID() SnapshotID { return SnapshotID{r.Version, r.UnixMillis} }
