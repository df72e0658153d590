package client

import (
	"context"
	"crypto/rand"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/resp"
)

// Position identifies a write by its fields Epoch and Index. It is also the version of each key that
// the write changed. Its text form is "epoch:index".
type Position = api.Position

// ParsePosition parses "epoch:index".
func ParsePosition(text string) (Position, error) { return api.ParsePosition(text) }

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
}

// WriteOptions modifies a write. The zero value selects the defaults.
type WriteOptions struct {
	// Scope is a scope's name or text. The default is the table's default scope.
	Scope string
	// RequestID deduplicates the write for at least 5 minutes: a write that reuses one returns the
	// first write's receipt. The default is a random ID. A fenced table refuses a write that sets one,
	// even with write_while_fenced.
	RequestID string
}

// Operation is one step of a transaction. Create one with [Put], [Delete], [Add] or [Check].
type Operation struct {
	// The command is name, table, key, the operand if there is one, and modifiers.
	name, table, key, operand string
	hasOperand                bool
	modifiers                 []string
}

// Put sets a key to a copy of value.
func Put(table, key string, value []byte) Operation {
	return Operation{name: "PUT", table: table, key: key, operand: string(value), hasOperand: true}
}

// Delete removes a key.
func Delete(table, key string) Operation { return Operation{name: "DELETE", table: table, key: key} }

// Add adds delta to a key that holds a decimal integer. An absent key is 0.
func Add(table, key string, delta int64) Operation {
	return Operation{name: "ADD", table: table, key: key, operand: strconv.FormatInt(delta, 10), hasOperand: true}
}

// Check changes nothing. It needs IfAbsent or IfVersion.
func Check(table, key string) Operation { return Operation{name: "CHECK", table: table, key: key} }

// IfAbsent makes a Put or Check fail with ErrConflict if the key exists.
func (o Operation) IfAbsent() Operation { return o.addModifier("IFABSENT") }

// IfVersion makes a Put, Delete or Check fail with ErrConflict unless the key has version.
func (o Operation) IfVersion(version Position) Operation {
	return o.addModifier("IFVERSION", version.String())
}

// WithTTL makes the key of a Put expire after ttl, which is rounded up to whole seconds.
func (o Operation) WithTTL(ttl time.Duration) Operation {
	return o.addModifier("TTL", strconv.FormatInt(int64(math.Ceil(ttl.Seconds())), 10))
}

// WithMin makes an Add fail with ErrConflict if its result is below minimum.
func (o Operation) WithMin(minimum int64) Operation {
	return o.addModifier("MIN", strconv.FormatInt(minimum, 10))
}

// WithMax makes an Add fail with ErrConflict if its result is above maximum.
func (o Operation) WithMax(maximum int64) Operation {
	return o.addModifier("MAX", strconv.FormatInt(maximum, 10))
}

func (o Operation) addModifier(arguments ...string) Operation {
	o.modifiers = slices.Concat(o.modifiers, arguments)
	return o
}

// Put sets a key under the table's default scope. Commit takes conditions and options.
func (c *Client) Put(ctx context.Context, table, key string, value []byte) (Receipt, error) {
	return c.Commit(ctx, WriteOptions{}, Put(table, key, value))
}

// Delete removes a key under the table's default scope. Commit takes conditions and options.
func (c *Client) Delete(ctx context.Context, table, key string) (Receipt, error) {
	return c.Commit(ctx, WriteOptions{}, Delete(table, key))
}

// Commit runs operations as one atomic transaction. Each operation observes the ones before it.
func (c *Client) Commit(ctx context.Context, options WriteOptions, operations ...Operation) (Receipt, error) {
	if len(operations) == 0 || len(operations) > api.MaxOperations {
		return Receipt{}, newInvalidError("transaction has %d operations; the limit is 1 to %d", len(operations), api.MaxOperations)
	}
	if options.RequestID != "" {
		return c.sendTransaction(ctx, options, operations)
	}
	receipt, err := c.sendTransaction(ctx, WriteOptions{Scope: options.Scope, RequestID: rand.Text()}, operations)
	// A fenced table with write_while_fenced accepts only writes without an ID. The refused one had no effect.
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Code == ErrRefused && strings.HasPrefix(refusal.Message, api.FencedResendPrefix) {
		return c.sendTransaction(ctx, options, operations)
	}
	return receipt, err
}

// sendTransaction resends after a node failure only if options.RequestID is set.
func (c *Client) sendTransaction(ctx context.Context, options WriteOptions, operations []Operation) (Receipt, error) {
	command := newCommand("TXN")
	command.appendOption("ID", options.RequestID)
	command.lane, command.hasEffect, command.requestID = writeLane+options.Scope, true, options.RequestID
	command.appendOption("SCOPE", options.Scope)
	for _, operation := range operations {
		command.appendText(operation.name, operation.table, operation.key)
		if operation.hasOperand {
			command.appendText(operation.operand)
		}
		command.appendText(operation.modifiers...)
	}
	return runAndDecode(ctx, c, command, (*decoder).decodeReceipt)
}

// Await returns a receipt once the write at position meets scope; the empty scope is majority. It fails
// with ErrLost if the write was lost, and with ErrUnknown while that is not known.
func (c *Client) Await(ctx context.Context, position Position, scope string) (Receipt, error) {
	command := newCommand("AWAIT", position.String())
	command.lane = awaitLane + scope
	command.appendOption("SCOPE", scope)
	return runAndDecode(ctx, c, command, (*decoder).decodeReceipt)
}

// Outcome is the present state of a request ID.
type Outcome struct {
	// State is committed, pending, aborted, not_found or in_doubt. Only committed is final, because a
	// delayed attempt can still arrive.
	State    string   `json:"state"`
	Position Position `json:"position,omitzero"`
}

// GetOutcome looks up a request ID.
func (c *Client) GetOutcome(ctx context.Context, requestID string) (Outcome, error) {
	command := newCommand("OUTCOME", requestID)
	command.lane = readLane
	return runAndDecode(ctx, c, command, func(d *decoder, reply resp.Value) Outcome {
		return Outcome{d.getField(reply, "state").GetText(), d.decodePosition(reply.GetField("position"))}
	})
}

// Loss says that acknowledged writes of Epoch to Tables above AfterIndex are lost, or in doubt.
type Loss struct {
	Epoch      uint64   `json:"epoch"`
	AfterIndex uint64   `json:"after_index"`
	Tables     []string `json:"tables"`
	// State is in_doubt while a fence stands, and otherwise lost.
	State string `json:"state"`
}

// ListLosses returns the loss records and the standing fences.
func (c *Client) ListLosses(ctx context.Context) ([]Loss, error) {
	return runAndDecode(ctx, c, newCommand("LOSSES"), func(d *decoder, reply resp.Value) []Loss {
		return decodeList(reply, func(loss resp.Value) Loss {
			return Loss{
				Epoch: uint64(d.getField(loss, "epoch").Integer), AfterIndex: uint64(d.getField(loss, "after_index").Integer),
				Tables: decodeList(d.getField(loss, "tables"), resp.Value.GetText), State: d.getField(loss, "state").GetText(),
			}
		})
	})
}

func (d *decoder) decodeReceipt(reply resp.Value) Receipt {
	return Receipt{
		Position:    d.decodePosition(d.getField(reply, "position")),
		Rule:        d.getField(reply, "rule").GetText(),
		Degraded:    d.getField(reply, "degraded").Integer != 0,
		Reason:      d.getField(reply, "reason").GetText(),
		ConfirmedBy: strings.FieldsFunc(d.getField(reply, "confirmed_by").GetText(), func(r rune) bool { return r == ',' }),
		AtRisk:      d.getField(reply, "at_risk").Integer != 0,
		Leader:      d.getField(reply, "leader").GetText(),
		Results:     decodeList(d.getField(reply, "results"), func(result resp.Value) int64 { return result.Integer }),
	}
}
