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

// minClientDelay keeps a short request_id_retention from failing healthy clients.
const minClientDelay = 15 * time.Second

// getMaxClientDelay bounds both how long a client may be cut off, and how long a write without a request ID may then
// wait unread. See package clientlistener.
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

// maxHTTPBusyDuration is half of the time for which request records allow an attempt to wait unread.
const maxHTTPBusyDuration = 15 * time.Second

// getMaxUnstampedWait bounds a wait that no contact covers: in an HTTP pipeline, or in a former router's relay.
func (n *node) getMaxUnstampedWait() time.Duration {
	return min(cmp.Or(n.options.Store.RequestIDRetention, api.RequestIDRetention)/4, maxHTTPBusyDuration)
}

type connectionAgeKey struct{}

// connectionAge bounds how long an HTTP request has waited behind those that its client pipelined before it. It belongs
// to the connection's goroutine.
type connectionAge struct {
	acceptedAt time.Time
	// busyDuration is the time that the connection's requests have taken.
	busyDuration time.Duration
}

// newHTTPConnectionContext implements http.Server.ConnContext. Each request's context ends at discardClients.
func newHTTPConnectionContext(_ context.Context, connection net.Conn) context.Context {
	accepted := clientlistener.AdoptHTTPConnection(connection)
	return context.WithValue(accepted.GetRequestContext(), connectionAgeKey{}, &connectionAge{acceptedAt: time.Now()})
}

// agingWriter ends its connection with the first reply after closeAt.
type agingWriter struct {
	http.ResponseWriter
	closeAt time.Time
}

// limitConnectionAge closes a connection before a pipelined request can have waited on it for longer than its ID lasts.
func (n *node) limitConnectionAge(next http.HandlerFunc) http.HandlerFunc {
	maxBusy := n.getMaxUnstampedWait()
	return func(writer http.ResponseWriter, request *http.Request) {
		age, startTime := request.Context().Value(connectionAgeKey{}).(*connectionAge), time.Now()
		if age.busyDuration > 2*maxBusy {
			panic(http.ErrAbortHandler) // The last reply took that long after its header.
		}
		remaining := min(maxBusy-age.busyDuration, n.getMaxClientDelay()-startTime.Sub(age.acceptedAt))
		next(agingWriter{writer, startTime.Add(remaining)}, request)
		age.busyDuration += time.Since(startTime)
	}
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
