package metadata

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/scope"
)

// FindElement returns a pointer to the first matching element, or nil.
func FindElement[T any](elements []T, matches func(*T) bool) *T {
	for i := range elements {
		if matches(&elements[i]) {
			return &elements[i]
		}
	}
	return nil
}

func SelectMembers(members []Member, matches func(*Member) bool) (nodes api.NodeSet) {
	for i := range members {
		if matches(&members[i]) {
			nodes = nodes.With(members[i].ID)
		}
	}
	return nodes
}

// ContainsMajority reports whether nodes includes more than half of members.
func ContainsMajority(nodes, members api.NodeSet) bool {
	return 2*(nodes&members).Count() > members.Count()
}

// Membership is the part of State that a node needs to reach its peers. It is immutable.
type Membership struct {
	ClusterID string
	// Version is the State.MembershipVersion of Members.
	Version uint64
	Members []Member
	// Departing names the member that the pending change deleted. Members still lists it on a node that has not applied
	// Version.
	Departing string `json:",omitempty"`
	// ReplacedClusterID is that of State.
	ReplacedClusterID string `json:",omitempty"`
}

// GetMember returns the member in slot node, or nil.
func (r Membership) GetMember(node api.NodeID) *Member {
	return FindElement(r.Members, func(m *Member) bool { return m.ID == node })
}

// FindMember returns the member called name, or nil.
func (r Membership) FindMember(name string) *Member {
	return FindElement(r.Members, func(m *Member) bool { return m.Name == name })
}

// GetQuorumMembers returns the members whose majority grants a lease, seals an epoch or checks a disk.
func (r Membership) GetQuorumMembers() api.NodeSet {
	return SelectMembers(r.Members, func(m *Member) bool { return !m.Joining && m.Name != r.Departing })
}

// HasOneMember counts no read replica, and no member that `node add` is adding. It counts those that have yet to join a restored
// cluster, whose clocks are about to outvote that of its first node.
func (r Membership) HasOneMember() bool {
	return SelectMembers(r.Members, func(m *Member) bool {
		const foundingIncarnation = 1
		isUnstartedAddition := m.Incarnation > foundingIncarnation && m.JoinToken == 0
		return !m.Joining || (!m.Adding && !isUnstartedAddition && m.Role != RoleReadReplica)
	}).Count() == 1
}

// GetMembership returns the cluster's identity and members.
func (s *State) GetMembership() Membership {
	return Membership{s.ClusterID, s.MembershipVersion, s.Members, s.Departing, s.ReplacedClusterID}
}

// GetMember returns the member in slot node, or nil.
func (s *State) GetMember(node api.NodeID) *Member { return s.GetMembership().GetMember(node) }

// FindMember returns the member called name, or nil.
func (s *State) FindMember(name string) *Member { return s.GetMembership().FindMember(name) }

// GetTable returns the table with that ID, or nil.
func (s *State) GetTable(id api.TableID) *Table {
	return FindElement(s.Tables, func(t *Table) bool { return t.ID == id })
}

// FindTable returns the table called name, or nil.
func (s *State) FindTable(name string) *Table {
	return FindElement(s.Tables, func(t *Table) bool { return t.Name == name })
}

// FindScope returns the catalog scope called name, in any letter case, or nil.
func (s *State) FindScope(name string) *NamedScope {
	return FindElement(s.Scopes, func(n *NamedScope) bool { return strings.EqualFold(n.Name, name) })
}

// GetNodeName returns the name of node. A slot without a member appears as "#7".
func (s *State) GetNodeName(node api.NodeID) string {
	if member := s.GetMember(node); member != nil {
		return member.Name
	}
	if name, wasRemoved := s.RemovedNames[node]; wasRemoved {
		return name
	}
	return fmt.Sprintf("#%d", node)
}

// ListNodeNames returns the names of nodes, in a slice that is never nil.
func (s *State) ListNodeNames(nodes api.NodeSet) []string {
	names := make([]string, 0, nodes.Count())
	for node := range nodes.All() {
		names = append(names, s.GetNodeName(node))
	}
	return names
}

// ListConfirmerNames returns the names of receipt.ConfirmedBy, in a slice that is never nil.
func (s *State) ListConfirmerNames(receipt *api.Receipt) []string {
	names := make([]string, 0, receipt.ConfirmedBy.Count())
	for node := range receipt.ConfirmedBy.All() {
		if receipt.NodeNames != nil && receipt.NodeNames[node] != "" {
			names = append(names, receipt.NodeNames[node])
		} else {
			names = append(names, s.GetNodeName(node))
		}
	}
	return names
}

// FormatNodes returns the names of nodes, such as "a1,a2".
func (s *State) FormatNodes(nodes api.NodeSet) string {
	return strings.Join(s.ListNodeNames(nodes), ",")
}

// GetTableNames returns the names of tables. A dropped table appears as "#7".
func (s *State) GetTableNames(tables []api.TableID) []string {
	names := make([]string, len(tables))
	for i, id := range tables {
		names[i] = fmt.Sprintf("#%d", id)
		if table := s.GetTable(id); table != nil {
			names[i] = table.Name
		}
	}
	return names
}

// GetTopology returns the nodes that rules range over: the data members that are neither Adding nor Leaving.
func (s *State) GetTopology() scope.Topology {
	topology := scope.Topology{Leader: s.Leader}
	for i := range s.Members {
		member := &s.Members[i]
		if !member.Role.IsVotingReplica() || member.Adding || member.Leaving {
			continue
		}
		index := slices.IndexFunc(topology.Groups, func(g scope.Group) bool { return g.Name == member.Group })
		if index < 0 {
			index = len(topology.Groups)
			topology.Groups = append(topology.Groups, scope.Group{Name: member.Group})
		}
		topology.Groups[index].Nodes = topology.Groups[index].Nodes.With(member.ID)
	}
	return topology
}

// IsLogGrant reports whether the grant applies to the whole log instead of listed tables.
func (g *Grant) IsLogGrant() bool { return len(g.Tables) == 0 }

// Contains reports whether position lies in the history. The zero position, an empty log's, always does.
func (h History) Contains(position api.Position) bool {
	for i := len(h) - 1; i >= 0; i-- {
		if h[i].FirstIndex <= position.Index {
			return h[i].Epoch == position.Epoch
		}
	}
	return position == api.Position{}
}

// FindEnd returns the last index of epoch, which is math.MaxUint64 for the last epoch. If the history
// lacks epoch, ok is false.
func (h History) FindEnd(epoch uint64) (lastIndex uint64, ok bool) {
	lastIndex = math.MaxUint64
	for i := len(h) - 1; i >= 0; i-- {
		if h[i].Epoch == epoch {
			return lastIndex, true
		}
		lastIndex = h[i].FirstIndex - 1
	}
	return 0, false
}
