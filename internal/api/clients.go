package api

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// ClientList describes the RESP connections of one node or router, and the HTTP connections that have used its API.
type ClientList struct {
	// Node is "router" for a router.
	Node            string `json:"node"`
	ConnectionCount int    `json:"connection_count"`
	// Clients is descending in ConnectionCount, and ends after MaxListedClients.
	Clients []ClientGroup `json:"clients"`
}

// MaxListedClients bounds ClientList.Clients.
const MaxListedClients = 1000

// ClientGroup sums the connections that have the same address, user, name and library.
type ClientGroup struct {
	Address string `json:"address"`
	User    string `json:"user"`
	// Name is from CLIENT SETNAME or HELLO, and Library from CLIENT SETINFO. Both are the client's own claims. An
	// HTTP connection has the Library "HTTP".
	Name            string `json:"name"`
	Library         string `json:"library"`
	ConnectionCount int    `json:"connection_count"`
	// BusyCount of the connections have unanswered commands.
	BusyCount int `json:"busy_count"`
	// CommandCount counts the commands of the open connections.
	CommandCount uint64 `json:"command_count"`
	// OutputBytes is the size of the replies that the client has not read.
	OutputBytes int64 `json:"output_bytes"`
	// MaxAgeSeconds is the age of the oldest connection, and IdleSeconds the time since the last command of any.
	MaxAgeSeconds int64 `json:"max_age_seconds"`
	IdleSeconds   int64 `json:"idle_seconds"`
}

// NewClientList sums connections, each of which has a ConnectionCount of 1. It leaves Node empty.
func NewClientList(connections []ClientGroup) ClientList {
	groups := map[ClientGroup]*ClientGroup{}
	for _, connection := range connections {
		key := ClientGroup{Address: connection.Address, User: connection.User, Name: connection.Name, Library: connection.Library}
		group := groups[key]
		if group == nil {
			groups[key] = &connection
			continue
		}
		group.ConnectionCount++
		group.BusyCount += connection.BusyCount
		group.CommandCount += connection.CommandCount
		group.OutputBytes += connection.OutputBytes
		group.MaxAgeSeconds = max(group.MaxAgeSeconds, connection.MaxAgeSeconds)
		group.IdleSeconds = min(group.IdleSeconds, connection.IdleSeconds)
	}
	sorted := slices.SortedFunc(maps.Values(groups), func(a, b *ClientGroup) int {
		return cmp.Or(cmp.Compare(b.ConnectionCount, a.ConnectionCount), strings.Compare(a.Address, b.Address),
			strings.Compare(a.User, b.User), strings.Compare(a.Name, b.Name), strings.Compare(a.Library, b.Library))
	})
	list := ClientList{ConnectionCount: len(connections), Clients: []ClientGroup{}}
	for _, group := range sorted[:min(len(sorted), MaxListedClients)] {
		list.Clients = append(list.Clients, *group)
	}
	return list
}
