package fairshare

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestHandshakeOfAClientThatHasDisconnectedDoesNoWork(t *testing.T) {
	errReached := errors.New("the handshake has reached the certificate")
	config := LimitHandshakes(&tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return nil, errReached },
	})
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	for _, isDisconnected := range []bool{false, true} {
		client, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
		require.NoError(t, err)
		server, err := listener.Accept()
		require.NoError(t, err)
		// The client's handshake ends after its first message.
		_ = tls.Client(writeOnlyConnection{client}, &tls.Config{ServerName: "node"}).HandshakeContext(t.Context())
		if isDisconnected {
			require.NoError(t, client.Close())
		}
		err = tls.Server(server, config).HandshakeContext(t.Context())
		require.Equal(t, !isDisconnected, errors.Is(err, errReached), err)
		_, _ = client.Close(), server.Close()
	}
}

type writeOnlyConnection struct{ net.Conn }

func (writeOnlyConnection) Read([]byte) (int, error) { return 0, net.ErrClosed }

func TestLIFOQueueServesTheNewestWaiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, served := &Queue{SlotCount: 1, IsLIFO: true}, make(chan int, 3)
		release, err := queue.Acquire(context.Background(), Owner{})
		require.NoError(t, err)
		for index := range cap(served) {
			go func() {
				release, err := queue.Acquire(context.Background(), Owner{})
				assert.NoError(t, err)
				served <- index
				release()
			}()
			synctest.Wait()
		}
		release()
		require.Equal(t, []int{2, 1, 0}, []int{<-served, <-served, <-served})
	})
}
