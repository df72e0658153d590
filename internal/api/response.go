package api

// Reason says why a receipt names a step other than the first.
type Reason uint8

// Degrade reasons.
const (
	ReasonNone Reason = iota
	ReasonTimeout
	ReasonMonitor
	ReasonOperator
)

func (r Reason) String() string { return [...]string{"none", "timeout", "monitor", "operator"}[r] }

// Receipt acknowledges a write.
type Receipt struct {
	Position    Position
	Rule        string
	ConfirmedBy NodeSet
	Results     []int64
	ZeroBases   ZeroBases
	Degraded    bool
	AtRisk      bool
	Reason      Reason
	Leader      NodeID
	// Replayed says that an earlier request with the same identity made the write.
	Replayed bool
	// NodeNames is nil unless the gateway's control state may lack a member. It then has the leader's name of each slot.
	NodeNames *NodeNames
}

// NodeNames is indexed by NodeID. An unused slot has an empty name.
type NodeNames [MaxMembers]string

// Row is a key with its value and version.
type Row struct {
	Key, Value []byte
	Version    Position
	// ExpiresAt is in Unix milliseconds; 0 means never.
	ExpiresAt int64
}

// Outcome is the state of a request ID.
type Outcome uint8

// Request states.
const (
	OutcomeNotFound Outcome = iota
	OutcomeCommitted
	OutcomePending
	OutcomeAborted
	OutcomeInDoubt
	OutcomeConflict
	OutcomeCancelled
	// OutcomeLost says that the write was acknowledged, and is in a list of lost writes.
	OutcomeLost
)

func (o Outcome) String() string {
	return [...]string{"not_found", "committed", "pending", "aborted", "in_doubt", "conflict", "cancelled", "lost"}[o]
}

// Response answers the Request with the same Tag and Kind. If Error is set, no other encoded field is.
type Response struct {
	Tag     uint64
	Kind    RequestKind
	Found   bool // KindGet.
	InDoubt bool // KindGet and KindRange.
	Outcome Outcome
	Error   *Error
	// Receipt answers KindWrite, KindAwait and KindVerify. For KindOutcome and KindCancel, its Rule, ConfirmedBy and
	// AtRisk say what the write has met so far.
	Receipt Receipt
	Value   []byte   // KindGet and KindStatus.
	Version Position // KindGet, KindOutcome, KindCancel and KindPosition.
	// ExpiresAt is a KindGet's expiry time in Unix milliseconds, or 0. UnixMillis is the cluster's time at a KindGet or
	// KindRange.
	ExpiresAt, UnixMillis int64
	Rows                  []Row
	// Next is empty when a range is exhausted. Otherwise it is the start of the next page or, for a
	// reverse range, its end.
	Next []byte
	// RequiredByteLimit, if positive, says that a read was deferred because its reply exceeds
	// Request.ReplyByteLimit. No other field is then set.
	RequiredByteLimit int
}

// HasError reports whether r is an error with code.
func (r *Response) HasError(code Code) bool { return r.Error != nil && r.Error.Code == code }

// IsDeferred reports whether the gateway must send the request again, followed by the later ones of its session.
func (r *Response) IsDeferred() bool { return r.RequiredByteLimit > 0 }

// GetAcknowledged returns the position of the write that r tells a client to have committed, or zero.
func (r *Response) GetAcknowledged() Position {
	switch {
	case r.Error != nil:
		return Position{}
	case r.Kind == KindWrite || r.Kind == KindAwait:
		return r.Receipt.Position
	case r.Outcome == OutcomeCommitted:
		return r.Version
	default:
		return Position{}
	}
}

// IsReceiptAbove reports whether r acknowledges a write that epoch has logged above index.
func (r *Response) IsReceiptAbove(epoch, index uint64) bool {
	position := r.GetAcknowledged()
	return position.Index > index && position.Epoch == epoch
}
