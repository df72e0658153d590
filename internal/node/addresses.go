package node

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/transport"
)

// A member's replicated addresses never change. If the configuration file has another address for a member, the
// data directories have been moved or copied, and a node cannot tell which. After a copy, the replicated addresses lead
// to the original cluster, which has the same cluster ID and certificates. So such a node neither dials a replicated
// address nor passes one on to a router or a client. See journal/bugs/f298-copy-dials-the-original.md.

// getDialAddresses returns the configured addresses of the other nodes, which replace the replicated ones.
func (n *node) getDialAddresses() map[string]string {
	addresses := map[string]string{}
	for _, member := range n.options.Members {
		addresses[member.Name] = member.PeerAddress
	}
	maps.Copy(addresses, n.options.DialAddresses)
	delete(addresses, n.self.Name)
	return addresses
}

func (n *node) findConfiguredMember(name string) *metadata.Member {
	return metadata.Membership{Members: n.options.Members}.FindMember(name)
}

// isRelocated reports whether the configuration file lists member, but not at its replicated peer address.
func (n *node) isRelocated(member metadata.Member) bool {
	configured := n.findConfiguredMember(member.Name)
	return configured != nil && configured.PeerAddress != member.PeerAddress &&
		n.options.DialAddresses[member.Name] != member.PeerAddress
}

// isMovedOrCopied reports whether the configuration file contradicts the addresses of members. A copy on another machine
// may keep peer addresses that are on loopback, so the client address counts too. Only this node's own does, because the
// file may predate the return of a removed name with another one.
func (n *node) isMovedOrCopied(members []metadata.Member) bool {
	return slices.ContainsFunc(members, func(member metadata.Member) bool {
		return n.isRelocated(member) || (member.Name == n.self.Name && member.ClientAddress != n.self.ClientAddress)
	})
}

// locateMembers returns members with the addresses that this node may use. After a move or a copy, a member that the
// configuration file omits has none until it has connected from its replicated address. A node that is added to this
// cluster does so, and a node of the original never does.
func (n *node) locateMembers(members []metadata.Member) []metadata.Member {
	if !n.isMovedOrCopied(members) {
		return members
	}
	located := slices.Clone(members)
	for i := range located {
		member := &located[i]
		if configured := n.findConfiguredMember(member.Name); configured != nil {
			if n.isRelocated(*member) {
				member.PeerAddress = cmp.Or(n.options.DialAddresses[member.Name], configured.PeerAddress)
			}
			member.ClientAddress, member.HTTPAddress = configured.ClientAddress, configured.HTTPAddress
		} else if !n.transport.HasPeer(transport.Peer{ID: member.ID, Name: member.Name, Address: member.PeerAddress}) {
			member.PeerAddress, member.ClientAddress, member.HTTPAddress = "", "", ""
		}
	}
	return located
}

// listPeers returns the transport's peers. It omits a member without an address, which the transport then dials only
// after that member has connected and stated one. The other members keep their replicated addresses;
// transport.Config.DialAddresses overrides them.
func (n *node) listPeers(members []metadata.Member) (peers []transport.Peer) {
	for i, located := range n.locateMembers(members) {
		peer := transport.Peer{ID: located.ID, Name: located.Name, Address: located.PeerAddress}
		if located.Name != n.self.Name {
			peer.Address, peer.IsRelocated = members[i].PeerAddress, n.isRelocated(members[i])
		}
		if located.PeerAddress != "" {
			peers = append(peers, peer)
		} else {
			n.logger.Warn("the configuration file changes the members' addresses, so this node does not dial a member that "+
				"the file omits until that member has connected; add it to the file", "member", located.Name)
		}
	}
	return peers
}

// locateState returns state with the result of locateMembers. state may be nil.
func (n *node) locateState(state *metadata.State) *metadata.State {
	if state == nil || !n.isMovedOrCopied(state.Members) {
		return state
	}
	located := *state
	located.Members = n.locateMembers(state.Members)
	return &located
}

// viewLocator applies locateState to a sequence of views. Their receivers compare states by identity, so it converts each
// state once.
type viewLocator struct{ lastInput, lastOutput metadata.View }

func (l *viewLocator) locateView(n *node, view metadata.View) metadata.View {
	output := view
	output.LatestState = l.lastOutput.LatestState
	if view.LatestState != l.lastInput.LatestState {
		output.LatestState = n.locateState(view.LatestState)
	}
	switch view.State {
	case view.LatestState:
		output.State = output.LatestState
	case l.lastInput.LatestState:
		output.State = l.lastOutput.LatestState
	case l.lastInput.State:
		output.State = l.lastOutput.State
	default:
		output.State = n.locateState(view.State)
	}
	l.lastInput, l.lastOutput = view, output
	return output
}

func (n *node) newCaller() caller {
	return caller{self: transport.Peer{Name: n.self.Name}, tls: n.options.TLS.NewConfig()}
}
