package respserver

import (
	"cmp"
	"maps"
	"slices"
	"strings"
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

// ListClients describes the open connections. It leaves Node empty.
func (s *Server) ListClients() api.ClientList {
	connections, now := s.registry.listConnections(), s.service.ReadClock()
	groups := map[api.ClientGroup]*api.ClientGroup{}
	for _, c := range connections {
		owner, record := c.accepted.GetOwner(), &c.activity
		key := api.ClientGroup{
			Address: owner.Address.String(), User: owner.User, Name: getLabel(&record.name), Library: getLabel(&record.library),
		}
		idleSeconds := int64(max(now-max(record.openedAt, host.Time(record.readAt.Load())), 0) / time.Second)
		group := groups[key]
		if group == nil {
			group = new(key)
			groups[key] = group
			group.IdleSeconds = idleSeconds
		}
		group.ConnectionCount++
		if c.pipeline.weight.Load() > 0 {
			group.BusyCount++
		}
		group.CommandCount += record.commandCount.Load()
		group.OutputBytes += c.socket.backlogBytes.Load()
		group.MaxAgeSeconds = max(group.MaxAgeSeconds, int64((now-record.openedAt)/time.Second))
		group.IdleSeconds = min(group.IdleSeconds, idleSeconds)
	}
	sorted := slices.SortedFunc(maps.Values(groups), func(a, b *api.ClientGroup) int {
		return cmp.Or(cmp.Compare(b.ConnectionCount, a.ConnectionCount), strings.Compare(a.Address, b.Address),
			strings.Compare(a.User, b.User), strings.Compare(a.Name, b.Name), strings.Compare(a.Library, b.Library))
	})
	list := api.ClientList{ConnectionCount: len(connections), Clients: []api.ClientGroup{}}
	for _, group := range sorted[:min(len(sorted), api.MaxListedClients)] {
		list.Clients = append(list.Clients, *group)
	}
	return list
}
