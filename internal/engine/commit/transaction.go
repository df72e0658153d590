// Package commit decides, on the write leader, when each transaction commits, which rule its receipt names
// and when it aborts.
package commit

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/telemetry"
	"github.com/tervola/quorate/internal/host"
)

// Client receives responses.
type Client interface {
	// AddResponse returns a zero response, for the caller to fill at once.
	AddResponse() *api.Response
}

// Caller is the destination of one request's response.
type Caller struct {
	Client Client
	Tag    uint64
	Kind   api.RequestKind
	// NeedsFinalError says that an abort is provisional, because ABORTED must wait for the cancellation of the ID.
	NeedsFinalError bool
	// User is charged for what the request holds.
	User string
}

// Respond returns the request's response, for the caller to fill at once.
func (c Caller) Respond() *api.Response {
	response := c.Client.AddResponse()
	response.Tag = c.Tag
	response.Kind = c.Kind
	return response
}

// State is the outcome of a Transaction. Committed and Aborted are final.
type State uint8

// Transaction states.
const (
	Pending State = iota
	Committed
	Aborted
)

// Transaction is a node of the dependency graph: a write, an abort record, or a request that logs nothing
// and waits for others. The fields up to isSuspendable share a cache line, and are all that a later reader of a write needs.
type Transaction struct {
	// Index is the log index at which rules are evaluated.
	Index uint64
	// Version goes into the receipt. Version.Index differs from Index for a merged write.
	Version    api.Position
	dependents []*Transaction
	// Leader is the node that accepted the write.
	Leader api.NodeID
	State  State
	// IsReplayed is api.Receipt.Replayed.
	IsReplayed bool

	isWrite bool
	// isRevocable says that a successor may abort the write, for its own steps or those of a write that it read.
	isRevocable bool
	// isSuspendable says that the write, or one that it waits for, has revocable steps.
	isSuspendable bool
	// isContinued marks the await that awaitLaterIndex made of a request, and continuesWrite that of a write.
	isContinued, continuesWrite bool
	// isMet is set once any step has been met. The transaction commits when blockerCount is also 0.
	isMet bool
	// isDue is set once the step in force has been met; metStep and confirmedBy then describe that moment.
	isDue                 bool
	isAnswered            bool
	admittedStep, metStep uint8

	Caller Caller
	// Results and ZeroBases go into the receipt.
	Results   []int64
	ZeroBases api.ZeroBases
	// Timer is set for a write that this leader has admitted.
	Timer telemetry.Timer
	// resumedBlockerCount of the blockerCount unresolved dependencies have been resumed.
	blockerCount, resumedBlockerCount int32
	// decisionIndex is in the frame that holds the write's decision, or 0.
	decisionIndex uint64
	confirmedBy   api.NodeSet
	admittedAt    host.Time
	waitQueue     *waitQueue
	// keyOrders has an element for each written key if isSuspendable.
	keyOrders []KeyOrder
	// AbortRecord is set with State Aborted. Whatever relies on the abort must depend on it.
	AbortRecord *Transaction
	// response is the prepared answer of a read or a failed condition.
	response *api.Response
	// original is the write that an await concerns, if it was in memory.
	original   *Transaction
	suspension *suspension
	// charge and parked are set only for a waiter.
	charge *waiterCharge
	parked *parkedAwait
}

// listBlocked returns the transactions of which t is a blocker: its dependents, then its successors.
func (t *Transaction) listBlocked() []*Transaction {
	return t.appendSuccessors(slices.Clip(t.dependents))
}

// dependOn makes t wait for dependencies, which are all Pending.
func (t *Transaction) dependOn(dependencies []*Transaction) {
	for _, dependency := range dependencies {
		dependency.dependents = appendBlocked(dependency.dependents, t)
		t.isSuspendable = t.isSuspendable || dependency.isSuspendable
		t.countBlocker(dependency)
	}
}

func (t *Transaction) countBlocker(blocker *Transaction) {
	t.blockerCount++
	if blocker.GetResumeIndex() != 0 {
		t.resumedBlockerCount++
	}
}
