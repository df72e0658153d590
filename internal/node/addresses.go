package node

import (
	"context"
	"fmt"
	"maps"

	"github.com/tervola/quorate/internal/control"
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

// checkNameReuse returns control.ErrRemoved if this node's name has been removed since the membership start, and added
// again on another machine. A repair would make this node join in place of that member.
func (n *node) checkNameReuse(ctx context.Context, start metadata.Membership) error {
	self := start.FindMember(n.self.Name)
	if self == nil {
		return nil
	}
	memberships := []*metadata.Membership{n.discovery.membership.Load()}
	for result := range n.probePeers(ctx) {
		memberships = append(memberships, result.Membership)
	}
	latest := &start
	for _, other := range memberships {
		if other != nil && other.ClusterID == latest.ClusterID && other.Version > latest.Version {
			latest = other
		}
	}
	member := latest.FindMember(n.self.Name)
	if member == nil || member.PeerAddress == n.self.PeerAddress || member.PeerAddress == self.PeerAddress {
		return nil
	}
	return fmt.Errorf("%w: node %q has been removed from cluster %s, and its name now belongs to the node at %s",
		control.ErrRemoved, member.Name, latest.ClusterID, member.PeerAddress)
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
