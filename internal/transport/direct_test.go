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

// The receiver reads nothing until a direct write has been left incomplete, so a write that blocked would never end.
func TestDirectSendsNeitherBlockNorOvertake(t *testing.T) {
	issue := newIssuer(t)
	for name, configs := range map[string][2]Config{"plain": {}, "tls": {{TLS: issue("a")}, {TLS: issue("b")}}} {
		t.Run(name, func(t *testing.T) {
			a, b := startPair(t, configs[0], configs[1])
			a.SendDirectly(b.peer.ID, host.ChannelRequest, []byte("connect"))
			b.receiveMessage(t)
			l := a.getLink(b.peer.ID, host.ChannelRequest)
			small := make([]byte, maxDirectBytes)
			require.Eventually(t, func() bool { return l.writeIfIdle([][]byte{small}) }, testTimeout, time.Millisecond)
			directCount := 1
			for l.writeIfIdle([][]byte{small}) {
				directCount++
			}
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
