package api

// ClientList describes the RESP connections of one node or router.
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
	// Name is from CLIENT SETNAME or HELLO, and Library from CLIENT SETINFO. Both are the client's own claims.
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
