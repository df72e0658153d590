package node

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/transport"
)

// A member's replicated addresses never change. If the configuration file has another peer address for a member, the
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

// locateMembers returns members with the addresses that this node may use. If any member is relocated, those that the
// configuration file omits have none.
func (n *node) locateMembers(members []metadata.Member) []metadata.Member {
	if !slices.ContainsFunc(members, n.isRelocated) {
		return members
	}
	located := slices.Clone(members)
	for i := range located {
		member := &located[i]
		if configured := n.findConfiguredMember(member.Name); configured == nil {
			member.PeerAddress, member.ClientAddress, member.HTTPAddress = "", "", ""
		} else if n.isRelocated(*member) {
			member.PeerAddress = cmp.Or(n.options.DialAddresses[member.Name], configured.PeerAddress)
			member.ClientAddress, member.HTTPAddress = configured.ClientAddress, configured.HTTPAddress
		}
	}
	return located
}

// listPeers returns the transport's peers. It omits a member without an address, which the transport then dials only
// after that member has connected and stated one. The other members keep their replicated addresses, which a node of
// release 0.4.0 states as its own; transport.Config.DialAddresses overrides them.
func (n *node) listPeers(members []metadata.Member) (peers []transport.Peer) {
	for i, located := range n.locateMembers(members) {
		switch {
		case located.Name == n.self.Name:
			peers = append(peers, transport.Peer{ID: located.ID, Name: located.Name, Address: located.PeerAddress})
		case located.PeerAddress != "":
			peers = append(peers, transport.Peer{ID: located.ID, Name: located.Name, Address: members[i].PeerAddress})
		default:
			n.logger.Warn("the configuration file changes the members' addresses, so this node does not dial a member that "+
				"the file omits; add that member to the file", "member", located.Name)
		}
	}
	return peers
}

// locateState returns state with the result of locateMembers. state may be nil.
func (n *node) locateState(state *metadata.State) *metadata.State {
	if state == nil || !slices.ContainsFunc(state.Members, n.isRelocated) {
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

func (n *node) newCaller() caller { return caller{name: n.self.Name, tls: n.options.TLS.NewConfig()} }
