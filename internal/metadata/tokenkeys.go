package metadata

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// SigningKey verifies the login tokens that one process has issued. Its private half is only in that process's memory.
type SigningKey struct {
	// ID is the State.Version that has added the key.
	ID        uint64
	Node      api.NodeID        `json:",omitempty"`
	PublicKey ed25519.PublicKey `json:",omitempty"`
}

// FindSigningKey returns nil for a key that has been replaced, or that follows this state.
func (s *State) FindSigningKey(id uint64) *SigningKey {
	return FindElement(s.SigningKeys, func(key *SigningKey) bool { return key.ID == id })
}

// setSigningKey replaces the key of the node's earlier process, and drops those of removed members.
func (s *State) setSigningKey(key SigningKey) error {
	if s.GetClusterVersion() < api.ClusterVersion6 || len(key.PublicKey) != ed25519.PublicKeySize {
		return fmt.Errorf("a signing key needs cluster version %d, and has %d bytes", api.ClusterVersion6, ed25519.PublicKeySize)
	}
	key.ID = s.Version + 1
	s.SigningKeys = append(slices.DeleteFunc(slices.Clone(s.SigningKeys), func(other SigningKey) bool {
		return other.Node == key.Node || s.GetMember(other.Node) == nil
	}), key)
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
