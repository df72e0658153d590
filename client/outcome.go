package client

import (
	"context"
	"time"

	"github.com/tervola/quorate/internal/codec/resp"
)

// Await returns a receipt once the write at position meets scope; the empty scope is majority. It fails
// with ErrLost if the write was lost, and with ErrUnknown while that is not known.
func (c *Client) Await(ctx context.Context, position Position, scope string) (Receipt, error) {
	command := newCommand("AWAIT", position.String())
	command.class = awaitClass + scope
	command.appendOption("SCOPE", scope)
	return runAndDecode(ctx, c, command, (*decoder).decodeReceipt)
}

// Outcome is the present state of a request ID.
type Outcome struct {
	// State is committed, conflict, cancelled, pending, aborted, not_found, in_doubt or lost. It describes the ID:
	// committed and cancelled are final, and conflict is final for the operations that had it. The ID stays free for
	// others, so conflict becomes cancelled after Cancel, and in_doubt while a table is fenced.
	State    string   `json:"state"`
	Position Position `json:"position,omitzero"`
	// Rule, ConfirmedBy and AtRisk say, like a Receipt, what a logged write has met so far.
	Rule        string   `json:"rule,omitempty"`
	ConfirmedBy []string `json:"confirmed_by"`
	AtRisk      bool     `json:"at_risk"`
	// User is the user whose ID this is. It is empty in a cluster without users.
	User string `json:"user,omitempty"`
}

// GetOutcome looks up a request ID of this user.
func (c *Client) GetOutcome(ctx context.Context, requestID string) (Outcome, error) {
	return c.GetOutcomeForUser(ctx, "", requestID)
}

// GetOutcomeForUser looks up a request ID of user, which needs the admin right on *. An empty user is this one.
func (c *Client) GetOutcomeForUser(ctx context.Context, user, requestID string) (Outcome, error) {
	command := newCommand("OUTCOME", requestID)
	command.appendOption("FORUSER", user)
	command.class = readClass
	return runAndDecode(ctx, c, command, (*decoder).decodeOutcome)
}

// Cancel makes the outcome of a request ID final. If the state is cancelled, no attempt has taken effect or ever
// will. That holds only while the cluster remembers the ID; CancelSince proves it.
func (c *Client) Cancel(ctx context.Context, requestID string) (Outcome, error) {
	return c.CancelSince(ctx, requestID, Position{})
}

// CancelSince is Cancel for a write with that WriteOptions.Since. It fails with ErrUnknown if the cluster may have
// forgotten the ID.
func (c *Client) CancelSince(ctx context.Context, requestID string, since Position) (Outcome, error) {
	return c.CancelForUser(ctx, "", requestID, since)
}

// CancelForUser is CancelSince for a request ID of user, as in GetOutcomeForUser. since may be zero.
func (c *Client) CancelForUser(ctx context.Context, user, requestID string, since Position) (Outcome, error) {
	command := newCancelCommand(requestID, since)
	command.appendOption("FORUSER", user)
	command.hasCallerID = true
	return runAndDecode(ctx, c, command, (*decoder).decodeOutcome)
}

func newCancelCommand(requestID string, since Position) *command {
	command := newCommand("CANCEL", requestID)
	command.appendPosition("SINCE", since)
	command.class = cancelClass
	command.hasEffect = true
	command.requestID = requestID
	return command
}

func (d *decoder) decodeOutcome(reply resp.Value) Outcome {
	return Outcome{
		State:       d.getField(reply, "state").GetText(),
		Position:    d.decodePosition(reply.GetField("position")),
		Rule:        reply.GetField("rule").GetText(),
		ConfirmedBy: splitNodeNames(reply.GetField("confirmed_by")),
		AtRisk:      reply.GetField("at_risk").Integer != 0,
		User:        reply.GetField("user").GetText(),
	}
}

// Loss says that acknowledged writes of Epoch to Tables above AfterIndex are lost, or in doubt.
type Loss struct {
	Epoch      uint64 `json:"epoch"`
	AfterIndex uint64 `json:"after_index"`
	// LastIndex, unless it is 0, is the last index of this run. A record with several runs gives a Loss for each.
	LastIndex uint64 `json:"last_index,omitempty"`
	// LastEpoch, unless it is 0, says that every write of the epochs after Epoch, up to this one, is lost too. A restore
	// or a recovery sets it.
	LastEpoch uint64 `json:"last_epoch,omitempty"`
	// ForeignEpochs accompanies LastEpoch. It holds the first and the last epoch of each later range that belongs to other
	// clusters, such as another restore of the same backup. Their writes are lost too. It applies only to the receipts
	// that preceded ListLosses, because this cluster can move into the last range when all its nodes restart.
	ForeignEpochs [][2]uint64 `json:"foreign_epochs,omitempty"`
	Tables        []string    `json:"tables"`
	// State is in_doubt while a fence stands, and otherwise lost.
	State string `json:"state"`
	// Time, unless it is 0, is the Unix time in milliseconds of the failover that followed these writes.
	Time int64 `json:"time,omitempty"`
	// Possible says that a node holds writes above AfterIndex, but that no acknowledgement of one is known.
	Possible bool `json:"possible,omitempty"`
	// Undecided holds the first 1,000 of UndecidedCount writes that have committed because their commit decisions may be
	// lost. Each may have been acknowledged, or may never have met its floor.
	Undecided      []Position `json:"undecided,omitempty"`
	UndecidedCount int        `json:"undecided_count,omitempty"`
}

// lossElement is an element of a reply to LOSSES. Unless next is empty, the page at that cursor replaces it.
type lossElement struct {
	Loss
	next string
}

// ListLosses returns the loss records and the standing fences. It reads every page of a record, so no Loss includes a
// write that has survived, unless it is in doubt.
func (c *Client) ListLosses(ctx context.Context) ([]Loss, error) {
	losses := []Loss{}
	elements, err := c.fetchLossElements(ctx, time.Now())
	for err == nil && len(elements) > 0 {
		first, rest := elements[0], elements[1:]
		if elements = rest; first.next == "" {
			losses = append(losses, first.Loss)
			continue
		}
		elements, err = c.fetchLossElements(ctx, time.Now(), "CURSOR", first.next)
		elements = append(elements, rest...)
	}
	if err != nil {
		return nil, err
	}
	return losses, nil
}

func (c *Client) fetchLossElements(ctx context.Context, startTime time.Time, arguments ...string) ([]lossElement, error) {
	command := newCommand(append([]string{"LOSSES"}, arguments...)...)
	command.startTime = startTime
	return runAndDecode(ctx, c, command, func(d *decoder, reply resp.Value) []lossElement {
		return decodeList(reply, d.decodeLossElement)
	})
}

func (d *decoder) decodeLossElement(element resp.Value) lossElement {
	loss := Loss{
		Epoch:      uint64(d.getField(element, "epoch").Integer),
		AfterIndex: uint64(d.getField(element, "after_index").Integer),
		LastIndex:  uint64(element.GetField("last_index").Integer),
		LastEpoch:  uint64(element.GetField("last_epoch").Integer),
		Tables:     decodeList(d.getField(element, "tables"), resp.Value.GetText),
		State:      d.getField(element, "state").GetText(),
		Time:       element.GetField("time").Integer,
		Possible:   element.GetField("possible").Integer != 0,
	}
	for _, epochs := range element.GetField("foreign_epochs").Elements {
		var bounds [2]uint64
		copy(bounds[:], decodeList(epochs, func(epoch resp.Value) uint64 { return uint64(epoch.Integer) }))
		loss.ForeignEpochs = append(loss.ForeignEpochs, bounds)
	}
	if loss.UndecidedCount = int(element.GetField("undecided_count").Integer); loss.UndecidedCount > 0 {
		loss.Undecided = decodeList(d.getField(element, "undecided"), d.decodePosition)
	}
	return lossElement{loss, element.GetField("next").GetText()}
}
