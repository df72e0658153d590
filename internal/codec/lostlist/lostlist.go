// Package lostlist defines the JSON of the ADMIN operations on lost writes.
package lostlist

import (
	"math"
	"slices"
	"strings"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/strictjson"
	"github.com/tervola/quorate/internal/codec/document"
)

// Query selects a page of one epoch's writes. Cursor is empty, or the Next of the previous page.
type Query struct {
	Epoch  uint64 `json:"epoch"`
	Cursor string `json:"cursor,omitempty"`
}

// Values of List.State.
const (
	StateLost    = "lost"
	StateInDoubt = "in_doubt"
)

// UnreportedGapSuffix ends each element of List.Gaps that a later report can still close.
const UnreportedGapSuffix = " has not reported its writes: it has stopped or restarted, or reaches no leader"

// List holds acknowledged writes of one epoch that are not in the log, in the order of their positions.
type List struct {
	Epoch      uint64 `json:"epoch"`
	AfterIndex uint64 `json:"after_index"`
	// State is StateInDoubt while the fence stands, and a returning node may still bring the writes.
	State string `json:"state"`
	// Complete says that this page and the following ones lack no write. Otherwise Gaps has the reasons.
	Complete bool     `json:"complete"`
	Gaps     []string `json:"gaps"`
	Writes   []Write  `json:"writes"`
	// Next is empty on the last page.
	Next string `json:"next,omitempty"`
}

// Write is one transaction as its client sent it.
type Write struct {
	Position api.Position `json:"position"`
	// Time is the gateway's Unix time in milliseconds at the receipt, and Rule is the receipt's.
	Time int64 `json:"time"`
	// User is empty in a cluster without users.
	User       string           `json:"user"`
	ID         strictjson.Bytes `json:"id"`
	Scope      string           `json:"scope,omitempty"`
	Rule       string           `json:"rule"`
	Operations []Operation      `json:"operations"`
	// Abridged says that the write cannot be resubmitted, because its puts and patches lack their values. If only a query has
	// acknowledged it, it also lacks Operations, and after an AWAIT it has only Position and the User that asked.
	Abridged bool `json:"abridged,omitempty"`
	// ResubmittedAt is the position of the transaction that has repeated the write.
	ResubmittedAt api.Position `json:"resubmitted_at,omitzero"`
}

// Operation has the fields of an operation of a transaction in the HTTP API.
type Operation struct {
	// Kind is put, patch, delete, add or check.
	Kind       string                      `json:"operation"`
	Table      string                      `json:"table"`
	Key        strictjson.Bytes            `json:"key"`
	Value      *strictjson.Bytes           `json:"value,omitempty"`
	Patch      strictjson.Raw              `json:"patch,omitempty"`
	TTLSeconds uint32                      `json:"ttl_seconds,omitempty"`
	Delta      *int64                      `json:"delta,omitempty"`
	Min        *int64                      `json:"min,omitempty"`
	Max        *int64                      `json:"max,omitempty"`
	IfAbsent   bool                        `json:"if_absent,omitempty"`
	IfExists   bool                        `json:"if_exists,omitempty"`
	IfVersion  api.Position                `json:"if_version,omitzero"`
	If         []document.ConditionMessage `json:"if,omitempty"`
}

// NewOperation converts a valid operation.
func NewOperation(source *api.Operation) Operation {
	operation := Operation{
		Kind:  strings.ToLower(source.Kind.Properties().Name),
		Table: string(source.Table), Key: source.Key, TTLSeconds: source.TTLSeconds, IfVersion: source.Version,
		IfAbsent: source.Condition == api.IfAbsent, IfExists: source.Condition == api.IfExists,
		If: document.NewConditionMessages(source.FieldConditions),
	}
	if source.Kind == api.OpPatch {
		operation.Patch = document.ToRaw(source.Value)
	} else if source.GetOperands() == api.ValueOperands {
		operation.Value = new(strictjson.Bytes(source.Value))
	}
	if source.GetOperands() != api.CounterOperands {
		return operation
	}
	operation.Delta = new(source.Delta)
	if source.Min != math.MinInt64 {
		operation.Min = new(source.Min)
	}
	if source.Max != math.MaxInt64 {
		operation.Max = new(source.Max)
	}
	return operation
}

// ResubmitQuery repeats the writes of a page. Scope defaults to majority, which it must imply.
type ResubmitQuery struct {
	Query
	Scope string `json:"scope,omitempty"`
}

// Resubmission holds the results of a page, in the order of the lost positions.
type Resubmission struct {
	Results []Result `json:"results"`
	// Next selects the next page.
	Next string `json:"next,omitempty"`
}

// Values of Result.State.
const (
	ResultResubmitted = "resubmitted"
	// ResultCommitted says that the request ID had committed before, by an earlier resubmission or by its client.
	ResultCommitted = "already_committed"
	ResultSkipped   = "skipped"
)

// Result says what became of the write that was lost at Position.
type Result struct {
	Position api.Position     `json:"position"`
	User     string           `json:"user"`
	ID       strictjson.Bytes `json:"id"`
	State    string           `json:"state"`
	// NewPosition is zero, and Reason is set, for ResultSkipped.
	NewPosition api.Position `json:"new_position,omitzero"`
	Reason      string       `json:"reason,omitempty"`
}

// PartialResubmissionFormat formats the UNKNOWN that replaces an error once HasResubmitted holds. Every other code
// says that nothing took effect.
const PartialResubmissionFormat = "some writes were resubmitted before an error; repeat the resubmission to finish it: %v"

// HasResubmitted reports whether the operation that returned results has committed a write.
func HasResubmitted(results []Result) bool {
	return slices.ContainsFunc(results, func(result Result) bool { return result.State == ResultResubmitted })
}
