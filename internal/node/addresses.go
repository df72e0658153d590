package node

import (
	"maps"
	"sync"

	"github.com/tervola/quorate/internal/metadata"
)

// A member's replicated address never changes. So a name with another one belongs to a node that was added after the
// first had been removed, and the configuration with which this process started describes the removed one.

// memberAddresses holds the replicated peer addresses that this process has seen.
type memberAddresses struct {
	mutex sync.Mutex
	// last holds each name's latest address, and replaced those that supersede the configured ones.
	last, replaced map[string]string
}

// observeRemovals follows the first observeMembers, with the state on the node's disk. A name that it lists as removed
// counts as seen, at no address.
func (a *memberAddresses) observeRemovals(state *metadata.State) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, name := range state.RemovedNames {
		if _, isKnown := a.last[name]; !isKnown && state.FindMember(name) == nil {
			a.last[name] = ""
		}
	}
}

// observeMembers returns the members whose configured addresses are no longer valid.
func (a *memberAddresses) observeMembers(members, configured []metadata.Member) (replaced []metadata.Member) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.last == nil {
		a.last, a.replaced = map[string]string{}, map[string]string{}
	}
	for _, member := range members {
		previous, isKnown := a.last[member.Name]
		a.last[member.Name] = member.PeerAddress
		// The disk with which this process started may be older than its configuration.
		listed := metadata.Membership{Members: configured}.FindMember(member.Name)
		isCurrent := listed != nil && listed.PeerAddress == member.PeerAddress && a.replaced[member.Name] == ""
		if isKnown && previous != member.PeerAddress && !isCurrent {
			a.replaced[member.Name] = member.PeerAddress
			replaced = append(replaced, member)
		}
	}
	return replaced
}

func (a *memberAddresses) copyReplaced(addresses map[string]string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	maps.Copy(addresses, a.replaced)
}
