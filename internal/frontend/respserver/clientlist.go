package respserver

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// maxLabelBytes bounds a client's name, and that of its library. The rest is dropped.
const maxLabelBytes = 64

// activity is what the client list shows of a connection. Only its reader writes it.
type activity struct {
	openedAt host.Time
	// readAt is the host.Time of the last input.
	readAt       atomic.Int64
	commandCount atomic.Uint64
	// name and library are nil until the client sends them.
	name, library atomic.Pointer[string]
}

func newLabel(text []byte) *string { return new(string(text[:min(len(text), maxLabelBytes)])) }

func getLabel(label *atomic.Pointer[string]) string { return *cmp.Or(label.Load(), new("")) }

// ListConnections returns one group for each open connection.
func (s *Server) ListConnections() (connections []api.ClientGroup) {
	open, now := s.registry.listConnections(), s.service.ReadClock()
	for _, c := range open {
		owner, record := c.accepted.GetOwner(), &c.activity
		connection := api.ClientGroup{
			Address: owner.Address.String(), User: owner.User, Name: getLabel(&record.name), Library: getLabel(&record.library),
			ConnectionCount: 1, CommandCount: record.commandCount.Load(), OutputBytes: c.socket.backlogBytes.Load(),
			MaxAgeSeconds: int64((now - record.openedAt) / time.Second),
			IdleSeconds:   int64(max(now-max(record.openedAt, host.Time(record.readAt.Load())), 0) / time.Second),
		}
		if c.pipeline.weight.Load() > 0 {
			connection.BusyCount = 1
		}
		connections = append(connections, connection)
	}
	return connections
}
