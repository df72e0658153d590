package api

import (
	"crypto/sha256"
	"time"
)

// Limits of the public interface.
const (
	MaxKeyBytes         = 1 << 10
	MaxValueBytes       = 1 << 20
	MaxOperations       = 1000
	MaxTransactionBytes = 4 << 20
	MaxMembers          = 64
	MaxRangeRows        = 10000
	// MaxRangeBytes ends a RANGE page early; the reply's cursor continues it.
	MaxRangeBytes = 4 << 20
	// RequestIDRetention is the default of the minimum time for which a request ID is deduplicated.
	RequestIDRetention = 15 * time.Minute
	// RequestIDMemoryBytes is the default of the memory that later IDs must fill before one is forgotten.
	RequestIDMemoryBytes = 128 << 20
)

// RequestID is the digest of a request ID's text. The zero value means no ID.
type RequestID [16]byte

// HashRequestID returns the digest of a request ID's text.
func HashRequestID(text []byte) RequestID {
	digest := sha256.Sum256(text)
	return RequestID(digest[:16])
}

// RequestKind selects what a Request does.
type RequestKind uint8

// Request kinds, each with the fields that it uses.
const (
	KindWrite        RequestKind = iota // Operations, Scope, ID, User, Fingerprint, Since
	KindGet                             // Table, Key, Consistency
	KindRange                           // Table, Key (start), End, Limit, Reverse, Consistency
	KindAwait                           // Position, Scope
	KindOutcome                         // ID, User, Key (the owner of ID, if that is another user)
	KindStatus                          // Table, or none. Response.Value is a LeaderStatus in JSON.
	KindVerify                          // Logs a digest marker; the receipt holds its position.
	KindSwitchover                      // Key is the successor's name; answered when the handover starts.
	KindCancel                          // As KindOutcome, and Since
	KindPosition                        // Response.Version is a recent position, and Response.Value is from EncodeTracedIndex.
	KindStateVersion                    // Response.Value is the Version of the leader's control state, in decimal.
	KindSnapshot                        // Snapshot. Response.GetSnapshotID is the result.
	KindQuery                           // As KindRange, and Query. It needs ClusterVersion5.
	// KindCount is the number of kinds.
	KindCount
)

// IsRead reports whether k returns rows.
func (k RequestKind) IsRead() bool { return k == KindGet || k.IsPage() }

// IsPage reports whether k returns Response.Rows.
func (k RequestKind) IsPage() bool { return k == KindRange || k == KindQuery }

// Consistency selects which node may answer a read.
type Consistency uint8

// Read consistency levels.
const (
	Linearizable Consistency = iota
	Stale                    // MaxStaleness applies.
	After                    // Position applies.
	AtSnapshot               // Snapshot applies.
)

// Author is the access under which a node has accepted a command. That node may have missed a revocation, so the
// leader checks it again.
type Author struct {
	// Name and Credential are those of the client's own requests.
	Name       string
	Credential uint64
	// Right is the auth.Right that the command needs on Table, or 0.
	Right uint8
	Table string
}

// Request is a client command within the limits above. Its byte slices are immutable.
//
// The leader's loop reads only the fields before ID of a typical write, and loads only their cache lines.
type Request struct {
	// Tag is chosen by the gateway and returned in the Response.
	Tag         uint64
	Kind        RequestKind
	Consistency Consistency
	Reverse     bool
	// CancelsID, chosen by the gateway, follows a provisional abort of a KindWrite. Unless another attempt has an
	// outcome, the leader cancels the ID instead of executing the write. It needs ClusterVersion5.
	CancelsID bool
	// Origin, chosen by the gateway, is shared by its own attempts of one KindWrite, and tells them from the client's
	// resends. It is 0 for a generated ID.
	Origin uint32
	// Session, chosen by the gateway, is shared by requests that must be sequenced in order; 0 if none.
	Session uint64
	// User is the authenticated user's name, or empty. With ID it is the request's identity.
	User       string
	Scope      []byte // A name or scope text; empty selects the default.
	Operations []Operation
	// Fingerprint is ComputeFingerprint of Operations, taken before their values were compressed.
	Fingerprint uint64
	// Since is a position that the client saw before its first attempt, or zero.
	Since Position
	// Contact, chosen by the gateway, is a position that the log had reached shortly before the request arrived.
	Contact Position

	ID RequestID
	// ReplyByteLimit, chosen by the gateway, bounds the reply of a read; 0 is no bound.
	ReplyByteLimit int
	Table          []byte
	Key, End       []byte
	Limit          int // 1 to MaxRangeRows.
	MaxStaleness   time.Duration
	Position       Position
	Snapshot       *SnapshotRequest // Immutable; set if UsesSnapshot.
	Query          *Query           // Immutable; set for KindQuery.
	// Fields, unless nil, holds the JSON Pointers to which the front end reduces each row of the reply. It is not forwarded.
	Fields [][]byte
	// Credential identifies the password that User gave, so that the leader can check the request against its own
	// users. It is 0 in a request of the node itself, which needs no right.
	Credential uint64
	// Author, unless nil, is the client for whose command the node makes a request without a Credential. It is
	// immutable.
	Author *Author
	// FirstEpoch, chosen by the gateway, is the epoch of the first attempt of a KindWrite. It is 0 for a client's
	// own ID, whose earlier attempts no node can know.
	FirstEpoch uint64
	// RequiresNoDelete refuses a KindWrite if a key with IfAbsent may have been deleted after Since. Like Scope, it is no
	// part of the request's identity. It needs ClusterVersion6.
	RequiresNoDelete bool
}
