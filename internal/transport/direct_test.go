package transport

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/host"
)

func buildNumberedPayload(number int) []byte {
	size := rand.New(rand.NewPCG(1, uint64(number))).IntN(maxDirectBytes * 9 / 8)
	return append(binary.LittleEndian.AppendUint32(nil, uint32(number)), bytes.Repeat([]byte{byte(number)}, size)...)
}

// fillSocket sends payload to a receiver that reads nothing, until a direct write is left incomplete. It returns the number
// of messages.
func fillSocket(t *testing.T, sender, receiver *testNode, payload []byte) (messageCount int) {
	sender.SendDirectly(receiver.peer.ID, host.ChannelRequest, []byte("connect"))
	receiver.receiveMessage(t)
	l := sender.getLink(receiver.peer.ID, host.ChannelRequest)
	require.Eventually(t, l.writeIfIdle, testTimeout, time.Millisecond)
	for isComplete := true; isComplete; isComplete = l.writeIfIdle() {
		l.queue.push([][]byte{payload})
		messageCount++
	}
	sendWakeup(l.queue.ready)
	return messageCount
}

// The receiver reads nothing until a direct write has been left incomplete, so a write that blocked would never end.
func TestDirectSendsNeitherBlockNorOvertake(t *testing.T) {
	issue := newIssuer(t)
	for name, configs := range map[string][2]Config{"plain": {}, "tls": {{TLS: issue("a")}, {TLS: issue("b")}}} {
		t.Run(name, func(t *testing.T) {
			a, b := startPair(t, configs[0], configs[1])
			small := make([]byte, maxDirectBytes/2)
			directCount := fillSocket(t, a, b, small)
			const numberedCount = 400
			sendNumbered := func(first, end int) {
				for number := first; number < end; number++ {
					payload := buildNumberedPayload(number)
					a.SendDirectly(b.peer.ID, host.ChannelRequest, payload[:2], payload[2:])
				}
			}
			sendNumbered(0, numberedCount/2)
			go sendNumbered(numberedCount/2, numberedCount)
			for range directCount {
				require.True(t, bytes.Equal(small, b.receiveMessage(t).payload))
			}
			for number := range numberedCount {
				require.True(t, bytes.Equal(buildNumberedPayload(number), b.receiveMessage(t).payload), number)
			}
		})
	}
}

func TestFullSocketDelaysNoOtherLinkOfItsSharedWriter(t *testing.T) {
	a, blocked := startPair(t, Config{}, Config{})
	healthy := startNode(t, Peer{ID: 2, Name: "c"}, Config{})
	joinNodes(a, blocked, healthy)
	filler := make([]byte, maxDirectBytes/2)
	fillerCount := fillSocket(t, a, blocked, filler)
	const numberedCount = 400
	for number := range numberedCount {
		payload := buildNumberedPayload(number)
		a.Send(blocked.peer.ID, host.ChannelRequest, payload)
		a.Send(healthy.peer.ID, host.ChannelRequest, payload)
		require.True(t, bytes.Equal(payload, healthy.receiveMessage(t).payload), number)
	}
	for range fillerCount {
		require.True(t, bytes.Equal(filler, blocked.receiveMessage(t).payload))
	}
	for number := range numberedCount {
		require.True(t, bytes.Equal(buildNumberedPayload(number), blocked.receiveMessage(t).payload), number)
	}
}

func TestFlushFollowsTheLastReceivedMessage(t *testing.T) {
	var flushCount atomic.Int32
	config := Config{FlushReceived: func(host.Channel) { flushCount.Add(1) }}
	a, b := startPair(t, config, config)
	for i, target := range []*testNode{a, b} {
		a.Send(target.peer.ID, host.ChannelReply, []byte("message"))
		target.receiveMessage(t)
		require.Eventually(t, func() bool { return int(flushCount.Load()) > i }, testTimeout, time.Millisecond)
	}
}
