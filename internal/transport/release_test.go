package transport

import (
	"bytes"
	"encoding/binary"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestHelloOfAnotherProtocolVersionIsRefused(t *testing.T) {
	a, b := startPair(t, Config{}, Config{})
	for version, expected := range map[uint32]string{
		1: `"0.1.0" cannot run together`, 2: `"0.2.0" cannot run together`, 99: `peer protocol 99" cannot run together`,
	} {
		request := hello{ClusterID: "cluster", From: a.peer, To: "b"}
		request.Release = api.GetRelease()
		var encoded bytes.Buffer
		require.NoError(t, writeHandshake(&encoded, request))
		binary.LittleEndian.PutUint32(encoded.Bytes()[len(protocolMagic):], version)

		socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", b.peer.Address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		_, err = encoded.WriteTo(socket)
		require.NoError(t, err)
		var reply helloReply
		require.NoError(t, readHandshake(socket, &reply))
		require.Contains(t, reply.Error, expected)
	}
}
