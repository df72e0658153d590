package httpapi

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
)

// Clients follows the open connections that have sent a request to the API. The zero value is empty.
type Clients struct {
	// activities maps a *clientlistener.Conn to its *activity.
	activities sync.Map
}

type activity struct {
	firstRequestAt time.Time
	// lastRequestOffset is the time.Duration from firstRequestAt to the last request.
	lastRequestOffset atomic.Int64
	requestCount      atomic.Uint64
	isBusy            atomic.Bool
}

// TrackRequests returns a handler that records each request to the API, and passes every request to next.
func (c *Clients) TrackRequests(next http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if clientlistener.IsAPIRequest(request) {
			record := c.findActivity(clientlistener.FindConn(request.Context()))
			record.lastRequestOffset.Store(int64(time.Since(record.firstRequestAt)))
			record.requestCount.Add(1)
			record.isBusy.Store(true)
			defer record.isBusy.Store(false)
		}
		next(writer, request)
	}
}

// findActivity runs on the goroutine of accepted, and creates its activity at the first call.
func (c *Clients) findActivity(accepted *clientlistener.Conn) *activity {
	if record, isKnown := c.activities.Load(accepted); isKnown {
		return record.(*activity)
	}
	record := &activity{firstRequestAt: time.Now()}
	c.activities.Store(accepted, record)
	context.AfterFunc(accepted.Context, func() { c.activities.Delete(accepted) })
	return record
}

// ListConnections returns one group for each connection.
func (c *Clients) ListConnections() (connections []api.ClientGroup) {
	for key, value := range c.activities.Range {
		owner, record := key.(*clientlistener.Conn).GetOwner(), value.(*activity)
		lastRequestOffset, age := time.Duration(record.lastRequestOffset.Load()), time.Since(record.firstRequestAt)
		connection := api.ClientGroup{
			Address: owner.Address.String(), User: owner.User, Library: "HTTP", ConnectionCount: 1,
			CommandCount: record.requestCount.Load(), MaxAgeSeconds: int64(age / time.Second),
			IdleSeconds: int64((age - lastRequestOffset) / time.Second),
		}
		if record.isBusy.Load() {
			connection.BusyCount = 1
		}
		connections = append(connections, connection)
	}
	return connections
}
