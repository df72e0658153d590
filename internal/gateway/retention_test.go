package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/lostwrite"
	"github.com/tervola/quorate/internal/host"
)

func TestOnlyReceiptsAboveTheSafeIndexUseMemory(t *testing.T) {
	f := newFixture(t, Config{})
	f.contact = forward.Contact{Position: api.Position{Epoch: 1, Index: 9}, SafeIndex: 5}
	acknowledge := func(index uint64) {
		call := f.submitRequest(nil, newPut("k", 100))
		receipt := api.Receipt{Position: api.Position{Epoch: 1, Index: index}}
		f.sendResponses(api.Response{Tag: f.receiveRequests()[0].Tag, Receipt: receipt})
		f.requireSuccess(call)
	}
	acknowledge(5)
	require.Zero(t, f.gateway.GetStats().RetainedBytes)
	acknowledge(7)
	oneWriteBytes := f.gateway.GetStats().RetainedBytes
	require.Greater(t, oneWriteBytes, 100)
	acknowledge(8)
	f.reportContact(forward.Contact{Position: f.contact.Position, SafeIndex: 7})
	require.Equal(t, oneWriteBytes, f.gateway.GetStats().RetainedBytes)

	f.setLeader(2) // Its epoch has no fence, and its safe index says nothing about the first.
	f.contact = forward.Contact{}
	f.runConnected(idleProbeInterval)
	require.True(t, f.gateway.MayHavePendingReport())
	f.reportContact(forward.Contact{Position: api.Position{Epoch: 2, Index: 7}})
	f.gateway.Advance()
	require.Zero(t, f.gateway.GetStats().RetainedBytes)
	require.False(t, f.gateway.MayHavePendingReport())
}

// Without the sums, a resubmission skips every IFVERSION on a lost ADD.
func TestRetainedWriteHasTheSumsOfItsReceipt(t *testing.T) {
	f := newFixture(t, Config{})
	f.contact = forward.Contact{Position: api.Position{Epoch: 1, Index: 9}, SafeIndex: 5}
	request := newPut("k", 0)
	request.Operations[0] = api.Operation{Kind: api.OpAdd, Table: []byte("t"), Key: []byte("k"), Max: 42}
	request.Fingerprint = 1
	call := f.submitRequest(nil, request)
	receipt := api.Receipt{Position: api.Position{Epoch: 1, Index: 7}, Results: []int64{42}}
	f.sendResponses(api.Response{Tag: f.receiveRequests()[0].Tag, Receipt: receipt})
	f.requireSuccess(call)
	record, err := lostwrite.DecodeRecord(f.gateway.findRetained(1).writes.Front().Record)
	require.NoError(t, err)
	require.Equal(t, receipt.Results, record.Results)
}

// The gateway may already have ended its report of the earlier epoch.
func TestGatewayMirrorsOnlyWritesOfItsCurrentEpoch(t *testing.T) {
	f := newFixture(t, Config{})
	f.setLeader(2)
	for epoch, expectedAnswerCount := range []int{1: 0, 2: 1, 3: 0} {
		message := forward.Mirror{Epoch: uint64(epoch), Writes: []forward.RetainedWrite{{Index: 5}}}
		f.gateway.Receive(1, host.ChannelReply, forward.EncodeMirror(&message))
		require.Len(t, f.host.TakeSent(), expectedAnswerCount)
	}
	require.Equal(t, retainedOverheadBytes, f.gateway.GetStats().RetainedBytes)
}
