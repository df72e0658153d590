package httpapi

import (
	"context"
	"net/http"
	"time"

	"github.com/tervola/quorate/internal/frontend/clientlistener"
)

type connectionAgeKey struct{}

// connectionAge bounds how long an HTTP request has waited behind those that its client pipelined before it. It belongs
// to the connection's goroutine.
type connectionAge struct {
	acceptedAt time.Time
	// busyDuration is the time that the connection's requests have taken.
	busyDuration time.Duration
}

// NewConnectionContext returns the result of http.Server.ConnContext that LimitConnectionAge needs. Each request's
// context ends when the listener discards accepted.
func NewConnectionContext(accepted *clientlistener.Conn) context.Context {
	return context.WithValue(accepted.GetRequestContext(), connectionAgeKey{}, &connectionAge{acceptedAt: time.Now()})
}

// agingWriter ends its connection with the first reply after closeAt.
type agingWriter struct {
	http.ResponseWriter
	closeAt time.Time
}

// LimitConnectionAge closes a connection before a pipelined request can have waited on it for longer than its ID lasts.
// getLimits returns how long the connection's requests may take in all, and how long it may be open.
func LimitConnectionAge(getLimits func() (maxBusy, maxAge time.Duration), next http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		maxBusy, maxAge := getLimits()
		age, startTime := request.Context().Value(connectionAgeKey{}).(*connectionAge), time.Now()
		if age.busyDuration > 2*maxBusy {
			panic(http.ErrAbortHandler) // The last reply took that long after its header.
		}
		remaining := min(maxBusy-age.busyDuration, maxAge-startTime.Sub(age.acceptedAt))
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
