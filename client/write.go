package client

import (
	"context"
	"strings"

	"github.com/tervola/quorate/internal/codec/resp"
)

// Receipt acknowledges a write, and states how durable it is.
type Receipt struct {
	Position Position `json:"position"`
	// Rule is the earliest step of the scope that was met.
	Rule string `json:"rule"`
	// Degraded says that Rule is not the scope's first step.
	Degraded bool `json:"degraded"`
	// Reason is none, timeout, monitor or operator.
	Reason string `json:"reason"`
	// ConfirmedBy holds the nodes known to have fsynced the write.
	ConfirmedBy []string `json:"confirmed_by"`
	// AtRisk says that Rule is ASYNC: the write may be lost if Leader is permanently lost.
	AtRisk bool   `json:"at_risk"`
	Leader string `json:"leader"`
	// Results holds the new value of each Add, in order.
	Results []int64 `json:"results"`
	// Replayed says that an earlier attempt, of this call or another, made the write.
	Replayed bool `json:"replayed"`
}

// WriteOptions modifies a write. The zero value selects the defaults.
type WriteOptions struct {
	// Scope is a scope's name or text. The default is the table's default scope.
	Scope string
	// RequestID makes the write take effect at most once: while the cluster remembers it, the same user and
	// operations get the first receipt or conflict, and other operations get ErrInvalid. ErrRefused and ErrAborted
	// cancel it, so do not derive it from a key. The default is a random ID.
	RequestID string
	// Since is a position that the caller saw before the first attempt with RequestID, such as that of GetPosition.
	// If the cluster may have forgotten IDs that old, the write fails with ErrUnknown instead of taking effect again.
	// Without a RequestID, the default is a recent position. With one, the default protects only the resends of one call.
	Since Position
	// Undeleted makes the write fail with ErrRefused and the reason deleted_since if a key with IfAbsent may have been
	// deleted after Since, so that a delayed attempt undoes no later delete. A RequestID then needs a Since. It needs
	// cluster version 6.
	Undeleted bool
}

// Put sets a key under the table's default scope. Commit takes conditions and options.
func (c *Client) Put(ctx context.Context, table, key string, value []byte) (Receipt, error) {
	return c.Commit(ctx, WriteOptions{}, Put(table, key, value))
}

// Delete removes a key under the table's default scope. Commit takes conditions and options.
func (c *Client) Delete(ctx context.Context, table, key string) (Receipt, error) {
	return c.Commit(ctx, WriteOptions{}, Delete(table, key))
}

func (d *decoder) decodeReceipt(reply resp.Value) Receipt {
	return Receipt{
		Position:    d.decodePosition(d.getField(reply, "position")),
		Rule:        d.getField(reply, "rule").GetText(),
		Degraded:    d.getField(reply, "degraded").Integer != 0,
		Reason:      d.getField(reply, "reason").GetText(),
		ConfirmedBy: splitNodeNames(d.getField(reply, "confirmed_by")),
		AtRisk:      d.getField(reply, "at_risk").Integer != 0,
		Leader:      d.getField(reply, "leader").GetText(),
		Results:     decodeList(d.getField(reply, "results"), func(result resp.Value) int64 { return result.Integer }),
		Replayed:    reply.GetField("replayed").Integer != 0,
	}
}

func splitNodeNames(list resp.Value) []string {
	return strings.FieldsFunc(list.GetText(), func(r rune) bool { return r == ',' })
}
