package node

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/tervola/quorate/internal/base/sleep"
)

const maxTraceSeconds = 3600

// serveConfirmationTrace records the write leader's appends and confirmations for the requested number of seconds.
func (d *dataPlane) serveConfirmationTrace(writer http.ResponseWriter, request *http.Request) {
	text := request.FormValue("seconds")
	seconds, err := strconv.Atoi(text)
	if err != nil || seconds < 1 || seconds > maxTraceSeconds {
		http.Error(writer, fmt.Sprintf("seconds is %.32q, expected 1 to %d", text, maxTraceSeconds), http.StatusBadRequest)
		return
	}
	// A recording that has started must be stopped even if the client has left.
	ctx := context.WithoutCancel(request.Context())
	stop, err := callOnLoop(ctx, d.instance, d.engineLoop, func(done func(func() []byte)) {
		done(d.engine.StartConfirmationTrace())
	})
	if err != nil || stop == nil {
		http.Error(writer, "this node is not the write leader, or is already recording a trace", http.StatusConflict)
		return
	}
	sleep.For(request.Context(), time.Duration(seconds)*time.Second)
	trace, err := callOnLoop(ctx, d.instance, d.engineLoop, func(done func([]byte)) { done(stop()) })
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	_, _ = writer.Write(trace)
}
