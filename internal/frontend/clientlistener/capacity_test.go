package clientlistener

import (
	"bytes"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConnectionsStayWithinMemoryAndDescriptors(t *testing.T) {
	const descriptorCount = 2000
	for _, test := range []struct {
		memory             Memory
		isHTTP             bool
		minCount, maxCount int
	}{
		{Memory{LimitBytes: 16 << 20}, true, 440, 512},
		{Memory{LimitBytes: 16 << 20, IsTLS: true}, false, 220, 315},
		{Memory{LimitBytes: 16 << 20}, false, 1750, descriptorCount},
		{Memory{LimitBytes: 1 << 30, IsTLS: true}, true, 1944, 1944},
		{Memory{}, true, 1944, 1944},
	} {
		listener := &Listener{limits: NewLimitsWithin(descriptorCount, test.memory), IsHTTP: test.isHTTP}
		admitConnection := func() *Conn {
			c := &Conn{limits: listener.limits, descriptor: -1}
			listener.admitConnection(t.Context(), c)
			return c
		}
		count := 0
		for admitConnection().Identify("idle") {
			count++
		}
		require.GreaterOrEqual(t, count, test.minCount, "%+v", test)
		require.LessOrEqual(t, count, test.maxCount, "%+v", test)
		require.True(t, admitConnection().Identify("other"), "%+v", test)
	}
}

func TestIncompleteLongHeadersReplaceEachOther(t *testing.T) {
	const headerBytes = 16 << 10
	limits := NewLimitsWithin(100, Memory{LimitBytes: 4 * (5 * headerBytes * headerFactor / 2)})
	tcp, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer tcp.Close()
	listener := New(tcp.(*net.TCPListener), time.Minute, limits)
	listener.IsHTTP = true
	sendHeader := func(byteCount int) *Conn {
		client, err := new(net.Dialer).DialContext(t.Context(), "tcp", tcp.Addr().String())
		require.NoError(t, err)
		accepted, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _, _ = client.Close(), accepted.Close() })
		c := accepted.(*Conn)
		c.ExpectHeader()
		_, err = client.Write(make([]byte, byteCount))
		for count := 0; err == nil && byteCount > 0; byteCount -= count {
			count, err = c.Read(make([]byte, 256))
		}
		require.NoError(t, err)
		return c
	}
	short, complete := sendHeader(freeHeaderBytes), sendHeader(headerBytes)
	require.True(t, complete.AcceptHeader(freeFieldCount))
	require.Zero(t, limits.headers.GetTotal())
	long := []*Conn{sendHeader(headerBytes), sendHeader(headerBytes), sendHeader(headerBytes)}
	require.Eventually(t, func() bool { return long[0].Context.Err() != nil }, time.Minute, time.Millisecond)
	for _, c := range []*Conn{short, complete, long[1], long[2]} {
		require.NoError(t, c.Context.Err())
		require.NoError(t, c.Close())
	}
	require.Zero(t, limits.headers.GetTotal())
}

func TestOnlyCompleteRecordsOfDataCount(t *testing.T) {
	encodeRecord := func(kind byte, length int) []byte {
		return append([]byte{kind, 3, 3, byte(length >> 8), byte(length)}, bytes.Repeat([]byte{applicationDataType}, length)...)
	}
	stream := slices.Concat(encodeRecord(22, 1500), encodeRecord(applicationDataType, 0), encodeRecord(applicationDataType, 300),
		encodeRecord(applicationDataType, 4000), encodeRecord(applicationDataType, 9000)[:9004])
	random := rand.New(rand.NewPCG(948, 1))
	for range 100 {
		var counter recordCounter
		dataBytes := 0
		for part := range slices.Chunk(stream, 1+random.IntN(1<<random.IntN(15))) {
			dataBytes += counter.countDataBytes(part)
		}
		require.Equal(t, 4300, dataBytes)
	}
}
