package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFormerAddressOfARelocatedPeerIsRefusedForLinksAndCalls(t *testing.T) {
	const present = "127.0.0.1:1"
	a, b := startPair(t, Config{}, Config{
		DialAddresses: map[string]string{"a": present},
		HandleCall:    func(string, []byte) ([]byte, error) { return nil, nil },
	})
	relocated := a.peer
	relocated.IsRelocated = true
	b.SetPeers("cluster", []Peer{relocated, b.peer})
	sendHello := func(address string, request []byte) error {
		from := Peer{ID: a.peer.ID, Name: a.peer.Name, Address: address}
		d := dialer{address: b.peer.Address, hello: hello{ClusterID: "cluster", From: from, To: "b", Request: request}}
		connection, err := d.dial(t.Context())
		if err == nil {
			connection.close()
		}
		return err
	}
	for _, request := range [][]byte{nil, []byte("call")} {
		require.NoError(t, sendHello(present, request))
		require.ErrorContains(t, sendHello(a.peer.Address, request), "copy")
	}
}
