package node

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
)

// minClientDelay keeps a short request_id_retention from failing healthy clients. Request records outlive the
// retention by a minute, which covers it twice.
const minClientDelay = 15 * time.Second

// getMaxClientDelay bounds both how long a client may be cut off, and how long its request may then wait unread.
// See package clientlistener.
func (n *node) getMaxClientDelay() time.Duration {
	return max(cmp.Or(n.options.Store.RequestIDRetention, api.RequestIDRetention)/4, minClientDelay)
}

// wrapClientListener must not run once there is an instance.
func (n *node) wrapClientListener(listener net.Listener, limits *clientlistener.Limits) net.Listener {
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

type acceptedAtKey struct{}

// newHTTPConnectionContext implements http.Server.ConnContext. Each request's context ends at discardClients.
func newHTTPConnectionContext(_ context.Context, connection net.Conn) context.Context {
	accepted := clientlistener.AdoptHTTPConnection(connection)
	return context.WithValue(accepted.GetRequestContext(), acceptedAtKey{}, time.Now())
}

// agingWriter ends its connection with the first reply after closeAt. An HTTP client may pipeline requests behind one
// that blocks, and so none of them waits longer than that.
type agingWriter struct {
	http.ResponseWriter
	closeAt time.Time
}

func (n *node) limitConnectionAge(writer http.ResponseWriter, request *http.Request) http.ResponseWriter {
	acceptedAt := request.Context().Value(acceptedAtKey{}).(time.Time)
	return agingWriter{writer, acceptedAt.Add(n.getMaxClientDelay())}
}

// WriteHeader implements http.ResponseWriter.
func (w agingWriter) WriteHeader(status int) {
	if time.Now().After(w.closeAt) {
		w.Header().Set("Connection", "close")
	}
	w.ResponseWriter.WriteHeader(status)
}

// Unwrap serves http.ResponseController.
func (w agingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
