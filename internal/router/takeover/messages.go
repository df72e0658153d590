package takeover

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/respserver"
)

// Version numbers the format of the messages. A new field needs no new version if a process may ignore it, and do
// without it.
const Version = 1

// Offer accompanies the listeners for successors, for clients and, if HTTPAddress is set, for HTTP.
type Offer struct {
	Version     int    `json:"version"`
	ClusterID   string `json:"cluster_id"`
	HTTPAddress string `json:"http_address"`
	// Contact and SealedContact precede all unread input, so the successor notices a pause of its predecessor.
	Contact       api.Position `json:"contact"`
	SealedContact []byte       `json:"sealed_contact"`
	Logins        []Login      `json:"logins"`
	// BackupNodes holds the backups that have begun through this router.
	BackupNodes []BackupNode `json:"backup_nodes"`
	// ConnectionCount is the number of connections that have logged in. Anyone can open the others.
	ConnectionCount int `json:"connection_count,omitempty"`
	// Refusal, unless empty, says why the predecessor keeps its clients. No listener accompanies it.
	Refusal string `json:"refusal,omitempty"`
}

// Login is empty for the anonymous user. Password need not be UTF-8.
type Login struct {
	User     string `json:"user"`
	Password []byte `json:"password"`
}

// Ready says that the successor accepts connections.
type Ready struct{}

// Connection accompanies a client's socket, or for TLS a socket that a Relay feeds with its plain text.
type Connection struct {
	respserver.ConnectionState
	Login Login `json:"login"`
	// IsSuperseded replaces the other fields in the only message for a successor that was not the first to be ready.
	IsSuperseded bool `json:"is_superseded,omitempty"`
	// Refusal, unless empty, is the reason for IsSuperseded: the predecessor keeps its clients.
	Refusal string `json:"refusal,omitempty"`
}

// Timeout bounds the wait for an Offer, and a takeover from Ready on. It is the lowest age that any cluster allows
// unread input to reach.
const Timeout = 15 * time.Second

// BackupNode is the client address of the node that serves a backup.
type BackupNode struct {
	SnapshotID uint64 `json:"snapshot_id"`
	Address    string `json:"address"`
}
