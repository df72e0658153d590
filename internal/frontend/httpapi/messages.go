package httpapi

import (
	"errors"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/strictjson"
	"github.com/tervola/quorate/internal/codec/document"
	"github.com/tervola/quorate/internal/frontend/service"
)

// The JSON messages of openapi.json. A test compares their fields with its schemas.

type (
	byteString     = strictjson.Bytes
	nonEmptyString = strictjson.NonEmptyString
)

type writeOptions struct {
	Scope nonEmptyString `json:"scope"`
	ID    nonEmptyString `json:"id"`
	Since *api.Position  `json:"since"`
}

type operationFields struct {
	Table      string                      `json:"table"`
	Key        byteString                  `json:"key"`
	Value      *strictjson.Value           `json:"value"`
	Patch      strictjson.Raw              `json:"patch"`
	If         []document.ConditionMessage `json:"if"`
	IfAbsent   bool                        `json:"if_absent"`
	IfExists   bool                        `json:"if_exists"`
	IfVersion  *api.Position               `json:"if_version"`
	TTLSeconds *uint32                     `json:"ttl_seconds"`
	Delta      *int64                      `json:"delta"`
	Min        *int64                      `json:"min"`
	Max        *int64                      `json:"max"`
}

type writeRequest struct {
	writeOptions
	operationFields
}

type transactionOperation struct {
	Operation string `json:"operation"`
	operationFields
}

type transactionRequest struct {
	writeOptions
	Operations []transactionOperation `json:"operations"`
}

type readOptions struct {
	Table       string          `json:"table"`
	StaleMillis *uint32         `json:"stale_ms"`
	After       *api.Position   `json:"after"`
	At          *api.SnapshotID `json:"at"`
	AsJSON      bool            `json:"as_json"`
}

type getRequest struct {
	readOptions
	Key    byteString `json:"key"`
	Fields []string   `json:"fields"`
}

type rangeRequest struct {
	readOptions
	Start   byteString `json:"start"`
	End     byteString `json:"end"`
	Limit   *int       `json:"limit"`
	Reverse bool       `json:"reverse"`
}

type awaitRequest struct {
	Position *api.Position  `json:"position"`
	Scope    nonEmptyString `json:"scope"`
}

type outcomeRequest struct {
	ID      nonEmptyString `json:"id"`
	ForUser nonEmptyString `json:"for_user"`
}

type cancelRequest struct {
	outcomeRequest
	Since *api.Position `json:"since"`
}

type changesRequest struct {
	Position    nonEmptyString     `json:"position"`
	Consumer    nonEmptyString     `json:"consumer"`
	Table       nonEmptyString     `json:"table"`
	Partition   *partitionSelector `json:"partition"`
	Limit       *int               `json:"limit"`
	BlockMillis uint32             `json:"block_ms"`
}

// partitionSelector has no default index, with which every worker that omits it would get the same share.
type partitionSelector struct {
	Index *int `json:"index"`
	Count *int `json:"count"`
}

func (s *partitionSelector) convertPartition() (api.Partition, error) {
	switch {
	case s == nil:
		return api.Partition{}, nil
	case s.Index == nil || s.Count == nil:
		return api.Partition{}, errors.New("partition needs both index and count")
	}
	partition := api.Partition{Index: *s.Index, Count: *s.Count}
	return partition, partition.Validate()
}

type errorReply struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	ID      string `json:"id,omitempty"`
	// Operation and Reason are set for a conflict.
	Operation int    `json:"operation,omitempty"`
	Reason    string `json:"reason,omitempty"`
}

type receiptReply struct {
	Position    api.Position `json:"position"`
	Rule        string       `json:"rule"`
	Degraded    bool         `json:"degraded"`
	Reason      string       `json:"reason"`
	ConfirmedBy []string     `json:"confirmed_by"`
	AtRisk      bool         `json:"at_risk"`
	Leader      string       `json:"leader"`
	Results     []int64      `json:"results"`
	Replayed    bool         `json:"replayed"`
}

type getReply struct {
	Value     any           `json:"value"`
	Version   *api.Position `json:"version"`
	InDoubt   bool          `json:"in_doubt"`
	TTLMillis *int64        `json:"ttl_ms"`
}

type rangeRow struct {
	Key       byteString   `json:"key"`
	Value     any          `json:"value"`
	Version   api.Position `json:"version"`
	TTLMillis *int64       `json:"ttl_ms"`
}

type rangeReply struct {
	Rows    []rangeRow  `json:"rows"`
	Next    *byteString `json:"next"`
	InDoubt bool        `json:"in_doubt"`
}

type outcomeReply struct {
	State       string        `json:"state"`
	Position    *api.Position `json:"position"`
	Rule        *string       `json:"rule"`
	ConfirmedBy []string      `json:"confirmed_by"`
	AtRisk      bool          `json:"at_risk"`
	User        *string       `json:"user"`
}

type positionReply struct {
	Position   api.Position `json:"position"`
	UnixMillis int64        `json:"time"`
}

type lossesRequest struct {
	Cursor nonEmptyString `json:"cursor"`
}

type lossesReply struct {
	Losses []service.Loss `json:"losses"`
}

type change struct {
	Position   api.Position `json:"position"`
	Version    api.Position `json:"version"`
	Table      string       `json:"table"`
	Operation  string       `json:"operation"`
	Key        byteString   `json:"key"`
	Value      any          `json:"value"`
	UnixMillis int64        `json:"time"`
	User       *string      `json:"user"`
	ExpiresAt  *int64       `json:"expires_at"`
	Expired    bool         `json:"expired"`
	Error      string       `json:"error,omitempty"`
}

type changesReply struct {
	Changes []change     `json:"changes"`
	Next    api.Position `json:"next"`
}

// newOptional returns a pointer to value, or nil, which is JSON's null, if it is not present.
func newOptional[T any](value T, present bool) *T {
	if present {
		return &value
	}
	return nil
}

func getOrDefault[T any](optional *T, defaultValue T) T {
	if optional == nil {
		return defaultValue
	}
	return *optional
}
