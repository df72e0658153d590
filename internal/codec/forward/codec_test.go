package forward

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
)

var maxPosition = api.Position{Epoch: math.MaxUint64, Index: math.MaxUint64}

func newRequestBatch() RequestBatch {
	table, key := []byte("bookings"), []byte("k\x00")
	return RequestBatch{Stream: StreamID{3, 4, 5}, Epoch: 6, Sequence: 7, StateVersion: 8, Requests: []api.Request{
		{Tag: math.MaxUint64, FirstEpoch: 5, Origin: math.MaxUint32, Contact: api.Position{Epoch: 5, Index: 8}, User: "ann", Credential: math.MaxUint64, Fingerprint: math.MaxUint64, Since: maxPosition, ID: api.RequestID{1, 15: 2}, Scope: []byte("strict"), Operations: []api.Operation{
			{
				Table: table, Key: key, Value: []byte("v"), TTLSeconds: math.MaxUint32, Condition: api.IfVersion,
				Version: maxPosition,
			},
			{Kind: api.OpAdd, Table: table, Key: key, Delta: -1, Min: math.MinInt64, Max: math.MaxInt64},
		}},
		{Kind: api.KindGet, Table: table, Key: key, Consistency: api.Stale, MaxStaleness: time.Second},
		{
			CancelsID: true,
			Operations: []api.Operation{
				{Kind: api.OpDelete, Table: table, Key: key}, {Kind: api.OpCheck, Condition: api.IfAbsent, Table: table, Key: key},
			},
		},
		{Kind: api.KindRange, Table: table, End: key, Limit: 9, Reverse: true, Consistency: api.After, Position: maxPosition},
		{Kind: api.KindCancel, ID: api.RequestID{9}, User: "bo"},
		{Kind: api.KindSwitchover, Author: &api.Author{Name: "cy", Credential: math.MaxUint64, Right: 3, Table: "*"}},
	}}
}

func newReplyBatch() ReplyBatch {
	receipt := api.Receipt{
		Position: maxPosition, Rule: "ASYNC", ConfirmedBy: math.MaxUint64, Results: []int64{-1, 4}, Degraded: true,
		ZeroBases: api.ZeroBases("").AppendBase(1, api.ZeroBaseStored),
		AtRisk:    true, Reason: api.ReasonOperator, Leader: 2, Replayed: true,
	}
	return ReplyBatch{Stream: StreamID{3, 4, 5}, Sequence: 6, Sequenced: 7, UnconfirmedTag: 5, Contact: Contact{HasParallelReads: true, Catalog: Catalog{Version: 9, UniqueTables: 1<<63 | 1}}, Responses: []api.Response{
		{Tag: 1, Receipt: receipt},
		{Tag: 2, Error: &api.Error{Code: api.CodeAborted, Message: "dependency", Dependent: true}},
		{Tag: 3, Kind: api.KindAwait, Receipt: receipt},
		{Tag: 4, Kind: api.KindVerify, Receipt: api.Receipt{Rule: "ALL CLUSTER"}},
		{
			Tag: 5, Kind: api.KindGet, Found: true, InDoubt: true, Value: []byte("v"), Version: maxPosition, ExpiresAt: 9,
			UnixMillis: 8,
		},
		{
			Tag: 6, Kind: api.KindRange,
			Rows: []api.Row{{Key: []byte("k"), Value: []byte("v"), Version: maxPosition, ExpiresAt: 9}}, Next: []byte("l"),
		},
		{Tag: 7, Kind: api.KindOutcome, Outcome: api.OutcomeInDoubt},
		{Tag: 8, Kind: api.KindCancel, Outcome: api.OutcomeCommitted, Version: maxPosition, Receipt: receipt},
		{Tag: 9, Error: api.NewConflictError(api.Conflict{Operation: 3, Reason: api.ConflictOverflow}, "text")},
	}}
}

func checkRoundTrip[T any](t *testing.T, batch T, encode func(*T) []byte, decode func([]byte) (T, error)) {
	payload := encode(&batch)
	decoded, err := decode(payload)
	require.NoError(t, err)
	require.EqualExportedValues(t, batch, decoded)
	for _, malformed := range [][]byte{payload[:len(payload)-1], payload[:5], append(payload, 0)} {
		_, err = decode(malformed)
		require.ErrorIs(t, err, wire.ErrMalformed)
	}
}

func TestBatchesRoundTrip(t *testing.T) {
	checkRoundTrip(t, newRequestBatch(), EncodeRequests, DecodeRequests)
	checkRoundTrip(t, newReplyBatch(), EncodeReplies, DecodeReplies)
}

func TestDecodeRequestsRejectsInvalidFields(t *testing.T) {
	for expected, corrupt := range map[string]func(*RequestBatch){
		"operation kind": func(b *RequestBatch) { b.Requests[2].Operations[0].Kind = 9 },
		"value is too":   func(b *RequestBatch) { b.Requests[0].Operations[0].Value = make([]byte, api.MaxValueBytes+1) },
		"request kind":   func(b *RequestBatch) { b.Requests[1].Kind = 99 },
		"LIMIT":          func(b *RequestBatch) { b.Requests[3].Limit = -1 },
	} {
		batch := newRequestBatch()
		corrupt(&batch)
		_, err := DecodeRequests(EncodeRequests(&batch))
		require.ErrorContains(t, err, expected)
	}
}

func FuzzDecodeBatches(f *testing.F) {
	f.Add(EncodeRequests(new(newRequestBatch())))
	f.Add(EncodeReplies(new(newReplyBatch())))
	f.Add(EncodeEpochCheck(&EpochCheck{
		Stream: StreamID{1, 2, 3}, Epoch: 4, MembershipVersion: 5, LastTag: 6, IsAnswer: true, Node: 7,
	}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if check, err := DecodeEpochCheck(payload); err == nil {
			checkRoundTrip(t, check, EncodeEpochCheck, DecodeEpochCheck)
		}
		if batch, err := DecodeRequests(payload); err == nil {
			checkRoundTrip(t, batch, EncodeRequests, DecodeRequests)
		}
		if batch, err := DecodeReplies(payload); err == nil {
			checkRoundTrip(t, batch, EncodeReplies, DecodeReplies)
		}
	})
}

// BenchmarkLeaderCodec measures the leader's share of 64 writes: decoding them and encoding their receipts.
func BenchmarkLeaderCodec(b *testing.B) {
	var requests RequestBatch
	var replies ReplyBatch
	for tag := range uint64(64) {
		put := api.Operation{Table: []byte("bookings"), Key: []byte("booking:12345678"), Value: make([]byte, 1024)}
		requests.Requests = append(requests.Requests, api.Request{Tag: 1e6 + tag, Operations: []api.Operation{put}})
		receipt := api.Receipt{Position: api.Position{Epoch: 1, Index: 1e8 + tag}, Rule: "ALL CLUSTER", ConfirmedBy: 511}
		replies.Responses = append(replies.Responses, api.Response{Tag: 1e6 + tag, Receipt: receipt})
	}
	payload := EncodeRequests(&requests)
	b.ReportAllocs()
	for b.Loop() {
		if _, err := DecodeRequests(payload); err != nil {
			b.Fatal(err)
		}
		EncodeReplies(&replies)
	}
}

func TestRecycledMemoryLeavesNothingInALaterBatch(t *testing.T) {
	batch := newRequestBatch()
	for range 2 * len(batch.Requests) {
		batch.Requests = append(batch.Requests[1:], batch.Requests[0])
		decoded, err := DecodeRequests(EncodeRequests(&batch))
		require.NoError(t, err)
		require.Equal(t, batch.Requests, decoded.Requests)
		decoded.Recycle()
	}
}
