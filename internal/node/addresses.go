package node

import (
	"fmt"
	"maps"

	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/datadir"
	"github.com/tervola/quorate/internal/storage/diskio"
)

// A member's replicated address never changes. If the configuration with which this process started has another, either
// the member has moved, or the file describes a removed node whose name was added again. A node cannot always tell
// which, so it dials both. See journal/bugs/f185-readded-name-after-wipe.md.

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

// recordAddress returns the origin's address. It first stores this node's in membership, if the origin has none, or if
// the name was added again at the configured one.
func (i *instance) recordAddress(membership *metadata.Membership) (datadir.MemberAddress, error) {
	n := i.node
	origin, err := n.directory.ReadOrigin()
	member, recorded := membership.FindMember(n.self.Name), origin.Address.PeerAddress
	if err != nil || member == nil || origin.ClusterID == "" || member.PeerAddress == recorded ||
		(recorded != "" && member.PeerAddress != n.self.PeerAddress) {
		return origin.Address, err
	}
	origin.Address = datadir.MemberAddress{PeerAddress: member.PeerAddress, MembershipVersion: membership.Version}
	if !i.hasControl && member.PeerAddress != n.self.PeerAddress && i.isMemberRunning(member, membership) {
		origin.Address = datadir.MemberAddress{PeerAddress: n.self.PeerAddress} // membership is a peer's, and means that one.
	}
	if err = n.directory.WriteOrigin(origin); diskio.IsOutOfSpace(err) {
		err = nil // The next start tries again.
	}
	return origin.Address, err
}

// isMemberRunning reports whether a process that has passed its disk check, unlike this one, answers for member, and no
// node has a later membership that gives the name another address.
func (i *instance) isMemberRunning(member *metadata.Member, membership *metadata.Membership) (isRunning bool) {
	addresses, latest := i.node.getDialAddresses(), membership
	addresses[member.Name] = member.PeerAddress
	for result := range i.node.newCaller().callNodes(i.ctx, addresses, callRequest{}, probeTimeout) {
		if result.Membership == nil || result.Membership.ClusterID != membership.ClusterID {
			continue
		}
		isRunning = isRunning || (result.name == member.Name && result.ClusterVersion != 0)
		if result.Membership.Version > latest.Version {
			latest = result.Membership
		}
	}
	current := latest.FindMember(member.Name)
	return isRunning && current != nil && current.PeerAddress == member.PeerAddress
}

// checkNameReuse returns control.ErrRemoved if membership has given this node's name to another machine. The node would
// otherwise join in place of that member.
func (i *instance) checkNameReuse(membership *metadata.Membership) error {
	self, own := i.node.self, i.address
	member := membership.FindMember(self.Name)
	if member == nil || own.PeerAddress == "" || membership.Version <= own.MembershipVersion ||
		member.PeerAddress == own.PeerAddress || member.PeerAddress == self.PeerAddress {
		return nil
	}
	return fmt.Errorf("%w: node %q has been removed from cluster %s, and its name now belongs to the node at %s; "+
		"if this machine is to replace that one, stop it and empty this data directory",
		control.ErrRemoved, member.Name, membership.ClusterID, member.PeerAddress)
}

func (i *instance) observeMembership(membership metadata.Membership) {
	if err := i.checkNameReuse(&membership); err != nil {
		i.fail(err)
	}
	i.node.setMembership(membership)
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
