package node

import (
	"maps"

	"github.com/tervola/quorate/internal/metadata"
)

// A member's replicated address never changes. If the configuration with which this process started has another, either
// the member has moved, or the file describes a removed node whose name was added again. A node cannot always tell
// which, so it dials both. See journal/bug-f185-readded-name-after-wipe.md.

// getDialAddresses returns the configured addresses of the other nodes, which are dialled first.
func (n *node) getDialAddresses() map[string]string {
	addresses := map[string]string{}
	for _, member := range n.options.Members {
		addresses[member.Name] = member.PeerAddress
	}
	maps.Copy(addresses, n.options.DialAddresses)
	delete(addresses, n.self.Name)
	return addresses
}

// getFallbackAddress returns "" unless the configured peer address differs, so that no dial address is bypassed otherwise.
func (n *node) getFallbackAddress(name, replicatedAddress string) string {
	configured := metadata.Membership{Members: n.options.Members}.FindMember(name)
	if configured == nil || name == n.self.Name || configured.PeerAddress == replicatedAddress ||
		n.options.DialAddresses[name] == replicatedAddress {
		return ""
	}
	return replicatedAddress
}

func (n *node) newCaller() caller {
	c := caller{name: n.self.Name, tls: n.options.TLS.NewConfig(), fallbackAddresses: map[string]string{}}
	if membership := n.discovery.membership.Load(); membership != nil {
		for _, member := range membership.Members {
			c.fallbackAddresses[member.Name] = n.getFallbackAddress(member.Name, member.PeerAddress)
		}
	}
	return c
}
