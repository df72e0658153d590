package bench

import (
	"bytes"
	"io"
	"net"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/resp"
)

func TestDetachedSocketKeepsOrderWhilePeerDoesNotRead(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	socket := &socket{TCPConn: dialed.(*net.TCPConn)}
	require.NoError(t, socket.detach())
	defer socket.Close()

	var sent []byte
	for seed := range uint64(160) {
		value := document{seed: seed, size: largeValueSize}.appendJSON(nil)
		sent = append(sent, value...)
		_, err := socket.Write(value)
		require.NoError(t, err)
	}
	peer, err := listener.Accept()
	require.NoError(t, err)
	defer peer.Close()
	require.NotEmpty(t, socket.backlog)
	received, result := make([]byte, len(sent)), make(chan error)
	go func() {
		_, err := io.ReadFull(peer, received)
		result <- err
	}()
	for len(socket.backlog) > 0 {
		require.NoError(t, socket.writeBacklog())
		runtime.Gosched()
	}
	require.NoError(t, <-result)
	require.True(t, bytes.Equal(sent, received))
}

func TestDecoderJoinsRepliesAcrossReads(t *testing.T) {
	random, decoder := newSeededRandom(), newReplyDecoder()
	var input []byte
	var expected, decoded []string
	for seed := range uint64(300) {
		value := document{seed: seed, size: []int32{minValueSize, largeValueSize}[seed%50/49]}.appendJSON(nil)
		input = resp.AppendCommand(input, "value", string(value))
		expected = append(expected, string(value))
	}
	var partialReply []byte
	for len(input) > 0 {
		size := min(1+random.IntN(1<<random.IntN(14)), len(input))
		var err error
		partialReply, err = decoder.decodeReplies(append(partialReply, input[:size]...), func(reply resp.Value) error {
			decoded = append(decoded, reply.GetField("value").GetText())
			return nil
		})
		require.NoError(t, err)
		input = input[size:]
		_, err = decoder.decodeReplies([]byte("?malformed\r\n+another stream\r\n")[:size%2*29], nil)
		require.Equal(t, size%2 == 1, err != nil)
	}
	require.Equal(t, expected, decoded)
}
