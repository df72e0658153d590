package metadata

import (
	"crypto/ed25519"
	"fmt"

	"github.com/tervola/quorate/internal/api"
)

// maxKeyCount bounds the keys of one member. A router that is absent while that many processes of a member serve logins
// needs the slow hash again.
const maxKeyCount = 4

// SigningKey verifies the login tokens that one process has issued. Its private half is only in that process's memory.
type SigningKey struct {
	// ID is the State.Version that has added the key.
	ID        uint64
	Node      api.NodeID        `json:",omitempty"`
	PublicKey ed25519.PublicKey `json:",omitempty"`
	// ReplacementCount counts the later keys of Node. Routers replace the tokens of a key that has one.
	ReplacementCount int `json:",omitempty"`
}

// FindSigningKey returns nil for a key that has been dropped, or that follows this state.
func (s *State) FindSigningKey(id uint64) *SigningKey {
	return FindElement(s.SigningKeys, func(key *SigningKey) bool { return key.ID == id })
}

// setSigningKey keeps the last keys of the node's earlier processes, and drops those of removed members.
func (s *State) setSigningKey(key SigningKey) error {
	if s.GetClusterVersion() < api.ClusterVersion6 || len(key.PublicKey) != ed25519.PublicKeySize {
		return fmt.Errorf("a signing key needs cluster version %d, and has %d bytes", api.ClusterVersion6, ed25519.PublicKeySize)
	}
	var kept []SigningKey
	for _, other := range s.SigningKeys {
		if other.Node == key.Node {
			other.ReplacementCount++
		}
		if other.ReplacementCount < maxKeyCount && s.GetMember(other.Node) != nil {
			kept = append(kept, other)
		}
	}
	s.SigningKeys = append(kept, SigningKey{ID: s.Version + 1, Node: key.Node, PublicKey: key.PublicKey})
	return nil
}

func (s *State) setTokenKey(key string) error {
	if s.GetClusterVersion() != api.ClusterVersion5 || s.TokenKey != "" {
		return fmt.Errorf("the token key is set only once, in cluster version %d", api.ClusterVersion5)
	}
	s.TokenKey = key
	return nil
}

// OmitTokenKey returns the state for a backup or an archive. With TokenKey and a password hash, whoever reads those
// could log in to the running cluster.
func (s *State) OmitTokenKey() *State {
	exported := *s
	exported.TokenKey, exported.SigningKeys = "", nil
	return &exported
}
