package transport

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

func TestMessagesArriveInOrder(t *testing.T) {
	issue := newIssuer(t)
	for name, configs := range map[string][2]Config{"plain": {}, "tls": {{TLS: issue("a")}, {TLS: issue("b")}}} {
		t.Run(name, func(t *testing.T) {
			a, b := startPair(t, configs[0], configs[1])
			sizes := []int{0, 1, 100, readBufferBytes, host.MaxMessageBytes - 1, 7}
			for _, target := range []*testNode{a, b} {
				for _, size := range sizes {
					a.Send(target.peer.ID, host.ChannelReplication, []byte{byte(size)}, nil, bytes.Repeat([]byte{byte(size)}, size))
				}
				for _, size := range sizes {
					message := target.receiveMessage(t)
					require.Equal(t, a.peer.ID, message.from)
					require.Equal(t, host.ChannelReplication, message.channel)
					require.True(t, bytes.Equal(bytes.Repeat([]byte{byte(size)}, size+1), message.payload))
				}
			}
		})
	}
}

func TestFullQueueDropsWithoutDelayingOtherChannels(t *testing.T) {
	a, b := startPair(t, Config{}, Config{})
	payload := make([]byte, 1<<20)
	for range 4 * dataQueueBytes / len(payload) {
		a.Send(b.peer.ID, host.ChannelReplication, payload)
	}
	require.Greater(t, a.GetCounters(host.ChannelReplication).DroppedMessages.Load(), uint64(dataQueueBytes/len(payload)))
	a.Send(b.peer.ID, host.ChannelControl, []byte("heartbeat"))
	require.Eventually(t, func() bool { return b.GetCounters(host.ChannelControl).ReceivedBytes.Load() > 0 }, testTimeout,
		time.Millisecond)
}

func TestUndeliverableMessagesAreDropped(t *testing.T) {
	a, b := startPair(t, Config{}, Config{})
	a.Send(api.NoNode, host.ChannelMerge, nil)
	a.Send(9, host.ChannelMerge, nil)
	a.Send(b.peer.ID, host.ChannelMerge, make([]byte, host.MaxMessageBytes+1))
	require.EqualValues(t, 3, a.GetCounters(host.ChannelMerge).DroppedMessages.Load())
}

func TestReconnectsAfterRestartAndAddressChange(t *testing.T) {
	a, b := startPair(t, Config{}, Config{})
	a.Send(b.peer.ID, host.ChannelControl, []byte("first"))
	b.receiveMessage(t)
	b.Close()
	for _, address := range []string{b.peer.Address, ""} {
		b = startNode(t, Peer{ID: 1, Name: "b", Address: address}, Config{})
		joinNodes(a, b)
		a.sendUntilReceived(t, b, "again")
	}
}

func TestMessagesCarryTheSendersNewID(t *testing.T) {
	a, b := startPair(t, Config{}, Config{})
	b.Send(a.peer.ID, host.ChannelControl, []byte("before"))
	require.Equal(t, b.peer.ID, a.receiveMessage(t).from)
	b.peer.ID = 2
	joinNodes(a, b)
	b.Send(a.peer.ID, host.ChannelControl, []byte("after"))
	require.Equal(t, b.peer.ID, a.receiveMessage(t).from)
}

// startPartitionedPair returns a function that sends a message during a partition of the given duration, and returns
// the time from its end until the delivery.
func startPartitionedPair(t *testing.T) (measureRecovery func(time.Duration) time.Duration) {
	b := startNode(t, Peer{ID: 1, Name: "b"}, Config{})
	proxy := startPartitionProxy(t, b.peer.Address)
	a := startNode(t, Peer{ID: 0, Name: "a"}, Config{DialAddresses: map[string]string{"b": proxy.address}})
	joinNodes(a, b)
	a.Send(b.peer.ID, host.ChannelControl, []byte("before"))
	b.receiveMessage(t)
	return func(duration time.Duration) time.Duration {
		proxy.phase.Add(1)
		a.Send(b.peer.ID, host.ChannelControl, []byte(duration.String()))
		time.Sleep(duration)
		proxy.phase.Add(1)
		healTime := time.Now()
		require.Equal(t, duration.String(), string(b.receiveMessage(t).payload))
		return time.Since(healTime)
	}
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	measureRecovery := startPartitionedPair(t)
	for _, duration := range []time.Duration{100 * time.Millisecond, time.Second, HandshakeTimeout + time.Second} {
		t.Logf("traffic resumed %s after a partition of %s", measureRecovery(duration), duration)
	}
}

// A busy machine can only lengthen a recovery, so the shortest one shows the delay of the mechanism.
func TestShortPartitionEndsWithinTwoStallTimeouts(t *testing.T) {
	var recoveries []time.Duration
	for range 10 {
		recovery := startPartitionedPair(t)(100 * time.Millisecond)
		if recovery < 2*stallTimeout {
			return
		}
		recoveries = append(recoveries, recovery)
	}
	t.Fatalf("recoveries took %v, expected one below %v", recoveries, 2*stallTimeout)
}

func TestBlockedReceiverLosesNoMessage(t *testing.T) {
	a, b := startPair(t, Config{}, Config{})
	payloads := [][]byte{{1}, bytes.Repeat([]byte{2}, 4*readBufferBytes), {3}}
	for _, payload := range payloads {
		a.Send(b.peer.ID, host.ChannelReplication, payload)
	}
	time.Sleep(4 * stallTimeout)
	for _, payload := range payloads {
		require.True(t, bytes.Equal(payload, b.receiveMessage(t).payload))
	}
	a.Send(b.peer.ID, host.ChannelReplication, []byte("no duplicate"))
	require.Equal(t, "no duplicate", string(b.receiveMessage(t).payload))
}

func TestIdleConnectionIsKept(t *testing.T) {
	issue := newIssuer(t)
	a, b := startPair(t, Config{TLS: issue("a")}, Config{TLS: issue("b")})
	for _, pause := range []time.Duration{0, 3 * stallTimeout} {
		time.Sleep(pause)
		a.sendUntilReceived(t, b, pause.String())
	}
	require.EqualValues(t, 1, a.GetCounters(host.ChannelControl).Connections.Load())
}

func TestOutdatedMemberListCanAnswerNewMember(t *testing.T) {
	a, b := startPair(t, Config{}, Config{})
	joinNodes(a)
	b.sendUntilReceived(t, a, "request")
	a.sendUntilReceived(t, b, "reply")
}

func TestHandshakeRefusals(t *testing.T) {
	issue := newIssuer(t)
	a, b := startPair(t, Config{TLS: issue("a")}, Config{TLS: issue("b")})
	foreign := newIssuer(t)("a")
	foreign.RootCAs = issue("a").RootCAs
	for expected, change := range map[string]func(*dialer){
		`belongs to cluster "other"`:      func(d *dialer) { d.hello.ClusterID = "other" },
		`node ID 0 belongs to "a"`:        func(d *dialer) { d.hello.From.Name, d.tls = "c", issue("c") },
		`has "lease=1s"`:                  func(d *dialer) { d.hello.Settings = "lease=1s" },
		"invalid node ID 1":               func(d *dialer) { d.hello.From.ID = 1 },
		"invalid node ID 64":              func(d *dialer) { d.hello.From.ID = 64 },
		"or channel 11":                   func(d *dialer) { d.hello.Channel = host.ConnectionCount },
		`certificate is not for node "a"`: func(d *dialer) { d.tls = issue("c") },
		"valid for b, not c":              func(d *dialer) { d.hello.To = "c" },
		"unknown certificate authority":   func(d *dialer) { d.tls = foreign },
		"read handshake":                  func(d *dialer) { d.tls = nil },
	} {
		d := dialer{address: b.peer.Address, tls: issue("a"), hello: hello{ClusterID: "cluster", From: a.peer, To: "b"}}
		change(&d)
		_, err := d.dial(t.Context())
		// The close that follows a TLS alert can overtake it.
		if d.tls != foreign || !isDisconnection(err) {
			require.ErrorContains(t, err, expected)
		}
	}
}

func TestCallNeedsNoCluster(t *testing.T) {
	b := startNode(t, Peer{Name: "b"}, Config{})
	response, err := Call(t.Context(), nil, "", Peer{Name: "a"}, b.peer, []byte("probe"))
	require.NoError(t, err)
	require.Equal(t, "a:probe", string(response))
	_, err = Call(t.Context(), nil, "", Peer{Name: "a"}, Peer{Name: "c", Address: b.peer.Address}, []byte("probe"))
	require.ErrorIs(t, err, ErrRefused)
	require.ErrorContains(t, err, `belongs to node "b"`)
}

// stalledConnection is a connection whose read deadline has passed.
type stalledConnection struct {
	net.Conn
	written bytes.Buffer
}

func (*stalledConnection) SetDeadline(time.Time) error      { return nil }
func (*stalledConnection) Read([]byte) (int, error)         { return 0, os.ErrDeadlineExceeded }
func (c *stalledConnection) Write(data []byte) (int, error) { return c.written.Write(data) }

func TestHandshakeTimeoutIsNoRefusal(t *testing.T) {
	connection := new(stalledConnection)
	_, err := new(Transport).answerHandshake(connection)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Empty(t, connection.written.String())
}

func TestInvalidHandshakeNamesTheCause(t *testing.T) {
	for input, expected := range map[string]string{
		"*1\r\n$4\r\nPING\r\n":                 "not the Quorate peer protocol",
		"QRTP\x01\x00\x00\x00\x00\x00\x00\x00": "peer protocol version 1",
		"QRTP\x03\x00\x00\x00\xff\xff\xff\xff": "exceeds the limit",
	} {
		require.ErrorContains(t, readHandshake(bytes.NewBufferString(input), new(hello)), expected)
	}
}

func encodeMessage(t testing.TB, payload []byte) []byte {
	var buffer bytes.Buffer
	writer := newMessageWriter(&buffer)
	writer.encodeBatch(&messageBatch{parts: [][]byte{payload}, partCounts: []int{1}})
	require.NoError(t, writer.flush())
	return buffer.Bytes()
}

func FuzzReadStream(f *testing.F) {
	var seed bytes.Buffer
	require.NoError(f, writeHandshake(&seed, hello{ClusterID: "cluster", To: "b"}))
	f.Add(seed.Bytes())
	f.Add(encodeMessage(f, []byte("payload")))
	f.Add(bytes.ToUpper(encodeMessage(f, []byte("damaged"))))
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = readHandshake(bytes.NewReader(data), new(hello))
		if payload, err := readMessage(bufio.NewReader(bytes.NewReader(data))); err == nil {
			require.True(t, bytes.HasPrefix(data, encodeMessage(t, payload)))
		}
	})
}

func BenchmarkRoundTrip(b *testing.B) {
	issue := newIssuer(b)
	for _, identities := range [][2]*tls.Config{{}, {issue("a"), issue("b")}} {
		for _, size := range []int{32, 32 << 10, 1 << 20} {
			b.Run(fmt.Sprintf("tls=%t/bytes=%d", identities[0] != nil, size), func(b *testing.B) {
				sender, receiver := startPair(b, Config{TLS: identities[0]}, Config{TLS: identities[1]})
				payload := make([]byte, size)
				b.ReportAllocs()
				for b.Loop() {
					sender.Send(receiver.peer.ID, host.ChannelReplication, payload)
					receiver.Send(sender.peer.ID, host.ChannelReplication, (<-receiver.messages).payload[:32])
					<-sender.messages
				}
			})
		}
	}
}

func TestLinkMustStateAnAddressAtWhichTheReceiverKnowsItsSender(t *testing.T) {
	const configured, other = "127.0.0.1:1", "127.0.0.1:2"
	a, b := startPair(t, Config{}, Config{DialAddresses: map[string]string{"a": configured}})
	for address, isAdmitted := range map[string]bool{a.peer.Address: true, configured: true, other: false} {
		from := a.peer
		from.Address = address
		d := dialer{address: b.peer.Address, hello: hello{ClusterID: "cluster", From: from, To: "b"}}
		connection, err := d.dial(t.Context())
		if isAdmitted {
			require.NoError(t, err)
			connection.close()
		} else {
			require.ErrorContains(t, err, "copy")
		}
	}
}

func TestRoundTripIsThatOfTheOpenLinks(t *testing.T) {
	a, b := startPair(t, Config{}, Config{})
	require.Zero(t, a.GetRoundTrip())
	a.Send(b.peer.ID, host.ChannelControl, []byte("heartbeat"))
	b.receiveMessage(t)
	require.Positive(t, a.GetRoundTrip())
}
