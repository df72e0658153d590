package routerlink

import (
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/metadata"
)

const (
	// MaxLoginBytes bounds a Login's user and its password, so that a Session fits the message size of a link without one.
	MaxLoginBytes = 96
	// MaxLoginCount and MaxProbeCount bound a link's unanswered logins and probes.
	MaxLoginCount, MaxProbeCount = 17, 64
	// VerifyTimeout bounds the leader's confirmation of a password. Without one, the answer of a node stands.
	VerifyTimeout = time.Second
)

// Login holds bytes, because a client's text need not be UTF-8.
type Login struct {
	User     []byte `json:"user"`
	Password []byte `json:"password"`
}

// LoginResult has either the text of an api.Error, or a Proof.
type LoginResult struct {
	Error string `json:"error,omitempty"`
	Proof
}

// Proof lets any node repeat a Login.
type Proof struct {
	// Credential selects the password hash that was verified, which the state of StateVersion has.
	Credential   uint64 `json:"credential"`
	StateVersion uint64 `json:"state_version"`
	// Token is nil until the cluster has the node's key. Each node then runs the slow hash once.
	Token []byte `json:"token,omitempty"`
	// IsOutdated is set by the router, once the key of Token has a successor.
	IsOutdated bool `json:"-"`
	// IsUnconfirmed says that the leader has not answered, so the hash may be a former one.
	IsUnconfirmed bool `json:"unconfirmed,omitempty"`
}

// Session is a Login that a node has accepted.
type Session struct {
	Login
	Proof
}

// Update tells a router what has changed since the link's last one. The catalog of a link consists of the tables that any
// of its sessions may read, and the rights of those sessions.
type Update struct {
	// State has no tables and no users. It is nil if the link has no valid session, and the catalog is then unchanged.
	State *metadata.State `json:"state,omitempty"`
	// IsComplete says that the catalog has only Tables, because the digest of KindSubscribe was of another.
	IsComplete    bool             `json:"is_complete,omitempty"`
	Tables        []metadata.Table `json:"tables,omitempty"`
	RemovedTables []api.TableID    `json:"removed_tables,omitempty"`
	// Rights holds metadata.User.Rights by session ID.
	Rights map[uint64]map[string]string `json:"rights,omitempty"`
	// EndedSessions have lost their user or their password, for good.
	EndedSessions []uint64 `json:"ended_sessions,omitempty"`
}

// SelectTable returns the fields that a router gets. ComputeTableDigest must cover them.
func SelectTable(table *metadata.Table) metadata.Table {
	return metadata.Table{
		ID: table.ID, Name: table.Name, DictionaryMode: table.DictionaryMode, Dictionaries: table.Dictionaries,
		ReplacesAfter: table.ReplacesAfter,
	}
}

// ComputeTableDigest is never 0. The ID of a dictionary stands for its data, which never changes.
func ComputeTableDigest(table *metadata.Table) uint64 {
	buffer := wire.AppendBytes(wire.AppendUint(make([]byte, 0, 192), uint64(table.ID)), table.Name)
	buffer = wire.AppendPosition(wire.AppendBytes(buffer, string(table.DictionaryMode)), table.ReplacesAfter)
	for _, dictionary := range table.Dictionaries {
		buffer = wire.AppendUint(buffer, uint64(dictionary.ID))
	}
	return xxh3.Hash(buffer) | 1
}

// ComputeRightsDigest is never 0, and does not depend on the order of the map.
func ComputeRightsDigest(sessionID uint64, rights map[string]string) uint64 {
	digest := sessionID
	for table, right := range rights {
		digest += xxh3.HashStringSeed(right, xxh3.HashStringSeed(table, sessionID))
	}
	return digest | 1
}
