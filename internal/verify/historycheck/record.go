// Package historycheck records what clients send and receive, and checks the record against the promises in
// docs/guide/guarantees.md. It shares no logic with the protocol.
//
// The workload operates on items. An item has a head key, which every write sets to its own ID, a shadow
// key, which every write sets, patches or deletes, and a counter. Every write also inserts a marker key that no
// other write touches, so a final scan tells which writes took effect, and at which position.
// See journal/fault-suite.md.
package historycheck

import (
	"fmt"
	"time"

	"github.com/tervola/quorate/internal/api"
)

// Kind is the kind of a Record.
type Kind uint8

// Record kinds. Those up to Add are writes.
const (
	Put         Kind = iota // Sets the head and the shadow without reading.
	Delete                  // Sets the head and deletes the shadow without reading.
	Swap                    // A Put on the condition that the head's version is Argument.
	Claim                   // A Put on the condition that the shadow is absent, which a Delete makes true again. In IndexedTable, a unique index decides that.
	Patch                   // Sets the head, and patches the shadow as ShadowPatches describes. It fails if that is absent.
	PutIf                   // A Put on the IF condition that the shadow has been patched.
	Add                     // A Put that also adds 1 to the counter.
	Get                     // Reads the head.
	Range                   // Reads the head, the shadow and the counter.
	Stale                   // A Range with STALE MaxStaleness.
	After                   // A Range with AFTER Argument.
	At                      // A Range of the Snapshot that has position Argument, and was requested at IssuedAt.
	Snapshot                // Takes a snapshot.
	Await                   // AWAIT Argument, which is a position that write ID received.
	Outcome                 // OUTCOME of write ID.
	Cancel                  // CANCEL of write ID.
	Reuse                   // Other operations under the request ID of write ID, which a majority has confirmed.
	ExpiringPut             // Inserts a row with a TTL that belongs to no item.
	ExpiringGet             // Reads the row of ExpiringPut ID, after its receipt.
	Marker                  // The final scan found the marker of write ID with version Position.
	Final                   // The final scan found the item in this state, given as in a Range.
)

// MaxStaleness is the bound of every Stale read.
const MaxStaleness = 300 * time.Millisecond

func (k Kind) String() string {
	return [...]string{
		"put", "delete", "swap", "claim", "patch", "put if", "add", "get", "range", "stale", "after", "at", "snapshot",
		"await", "outcome", "cancel", "reuse", "expiring put", "expiring get", "marker", "final",
	}[k]
}

// IsWrite reports whether k changes its item.
func (k Kind) IsWrite() bool { return k <= Add }

// IsRead reports whether k returns the state of its item.
func (k Kind) IsRead() bool { return k >= Get && k <= At }

// Result classifies a reply.
type Result uint8

// Results.
const (
	OK Result = iota // A receipt, the result of a read, or the outcome "committed".
	Conflict
	Refused
	Aborted
	Unknown // Also the outcomes "pending" and "in_doubt".
	Lost
	NotFound     // The outcomes "not_found" and "lost".
	Cancelled    // The outcome "cancelled", or an ABORTED that names it.
	Reused       // An ERR that names the reuse of a request ID.
	StaleSince   // An UNKNOWN for a SINCE that is too old. That attempt has no effect.
	Disconnected // The connection failed or timed out before the reply.
	Invalid      // Any other error, or a malformed reply.
	ResultCount
)

func (r Result) String() string {
	return [...]string{
		"OK", "CONFLICT", "REFUSED", "ABORTED", "UNKNOWN", "LOST", "not_found", "cancelled", "reused", "stale SINCE",
		"disconnected", "invalid",
	}[r]
}

// MayHaveEffect reports whether a write attempt with this result may have taken effect.
func (r Result) MayHaveEffect() bool { return r == OK || r == Unknown || r == Disconnected }

// Item identifies a group of keys. Table indexes Tables.
type Item struct {
	Table  uint8
	Number uint32
}

// Record is one request with its reply.
type Record struct {
	Item Item
	Kind Kind
	// Scope indexes Scopes.
	Scope uint8
	// Attempt is 0 unless the request is a resend.
	Attempt uint8
	// Gateway and Leader index Environment.Nodes, as do the members of ConfirmedBy. A Gateway beyond them is a router.
	Gateway uint8
	// Requests that were pipelined together share Connection and Start.
	Connection uint32
	// ID is above 0. Only the attempts of one write, and the records that refer to it, share an ID.
	ID       uint64
	Argument api.Position
	// RequestNumber makes the write's request ID, which other users have too. It is 0 if the write has none.
	RequestNumber uint64
	// Since is zero unless the write has a SINCE.
	Since api.Position
	// IssuedAt precedes the first attempt of write ID. TTL is set for an ExpiringPut.
	IssuedAt, TTL time.Duration
	// IsPointRead makes a Stale, After or At read a Get instead of a Range.
	IsPointRead bool
	// IsQuery makes a read that is no point read find the head and the shadow through an index. It returns no counter.
	IsQuery bool
	// Start precedes the send and End follows the reply, on one monotonic clock.
	Start, End time.Duration

	Result Result
	// Position is read from a receipt or an outcome, or is the version of the head that was read.
	Position api.Position
	// HeadID and ShadowID are the writes whose values were read; 0 means absent.
	HeadID, ShadowID uint64
	ShadowPatches    ShadowPatches
	// Counter is the value that was read, or the result of an Add.
	Counter     uint64
	ConfirmedBy api.NodeSet
	Rule        Rule
	Leader      uint8
	Flags       Flags
}

// ReadsOnlyHead reports whether the read r is sent as a GET.
func (r *Record) ReadsOnlyHead() bool { return r.Kind == Get || r.IsPointRead }

// readsCounter reports whether the read r is sent as a RANGE.
func (r *Record) readsCounter() bool { return !r.ReadsOnlyHead() && !r.IsQuery }

// Flags holds the boolean fields of a reply.
type Flags uint8

// Reply flags.
const (
	Degraded Flags = 1 << iota
	HasReason
	AtRisk
	InDoubt
	Replayed
	// FinalError marks a REFUSED or ABORTED that a write under its own request ID got as such, and not quoted in an UNKNOWN.
	FinalError
	// AbsentRow and FalseCondition are the reasons absent and field of a CONFLICT.
	AbsentRow
	FalseCondition
)

// Has reports whether flag is set.
func (f Flags) Has(flag Flags) bool { return f&flag != 0 }

func (r *Record) String() string { return fmt.Sprintf("%+v", *r) }
