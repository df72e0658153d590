package node

import (
	"cmp"
	"net"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
)

// minClientDelay keeps a short request_id_retention from failing healthy clients.
const minClientDelay = 15 * time.Second

// getMaxClientDelay bounds both how long a client may be cut off, and how long a write without a request ID may then
// wait unread. See package clientlistener.
func (n *node) getMaxClientDelay() time.Duration {
	return max(cmp.Or(n.options.Store.RequestIDRetention, api.RequestIDRetention)/4, minClientDelay)
}

// wrapClientListener must not run once there is an instance.
func (n *node) wrapClientListener(listener net.Listener, limits *clientlistener.Limits) *clientlistener.Listener {
	wrapped := clientlistener.New(listener.(*net.TCPListener), n.getMaxClientDelay(), limits)
	n.clientListeners = append(n.clientListeners, wrapped)
	return wrapped
}

// discardClients closes every RESP and HTTP connection, and drops the requests that they have not submitted.
func (n *node) discardClients() {
	for _, listener := range n.clientListeners {
		listener.Discard()
	}
	n.logger.Info("closed the client connections, because their unread requests may be older than the remembered IDs")
}

// maxHTTPBusyDuration is half of the time for which request records allow an attempt to wait unread.
const maxHTTPBusyDuration = 15 * time.Second

// getMaxUnstampedWait bounds a wait that no contact covers: in an HTTP pipeline, or in a former router's relay.
func (n *node) getMaxUnstampedWait() time.Duration {
	return min(cmp.Or(n.options.Store.RequestIDRetention, api.RequestIDRetention)/4, maxHTTPBusyDuration)
}
