package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/datadir"
)

// An empty node takes the first cluster that a peer names. After a restore, that can be the old cluster, from one node
// that was never stopped. So such a node is no evidence of its cluster, and leaves it for one that can admit it.

// clusterPeers holds the configured nodes that have taken part in one cluster.
type clusterPeers struct {
	membership *metadata.Membership
	names      []string
}

// canAdmit reports whether the peers are a majority of a cluster that lists the node called name. p may be nil.
func (p *clusterPeers) canAdmit(name string) bool {
	if p == nil || p.membership.FindMember(name) == nil {
		return false
	}
	var running api.NodeSet
	for _, peerName := range p.names {
		if member := p.membership.FindMember(peerName); member != nil {
			running = running.With(member.ID)
		}
	}
	return metadata.ContainsMajority(running, p.membership.GetQuorumMembers())
}

// checkMembership explains why a node gets no answer from its peers: they belong to another cluster, the cluster's
// messages have a format that this release cannot read, or a later membership exists, which it passes to
// offerMembership.
func (i *instance) checkMembership(ctx context.Context, offerMembership func(metadata.Membership)) error {
	n := i.node
	own, clusters := n.discovery.membership.Load(), map[string]*clusterPeers{}
	for result := range n.probePeers(ctx) {
		other := result.Membership
		switch {
		case other == nil:
			continue
		case other.ClusterID != own.ClusterID:
		case result.ClusterVersion > api.GetRelease().MaxClusterVersion:
			return api.GetRelease().CheckClusterVersion(result.ClusterVersion)
		case other.Version > own.Version:
			offerMembership(*other)
		}
		if !result.IsJoining {
			peers := cmp.Or(clusters[other.ClusterID], &clusterPeers{membership: other})
			peers.names = append(peers.names, result.name)
			clusters[other.ClusterID] = peers
		}
	}
	canLeave := i.canLeaveCluster() && !clusters[own.ClusterID].canAdmit(n.self.Name)
	delete(clusters, own.ClusterID)
	for id, peers := range clusters {
		slices.Sort(peers.names)
		if len(peers.names) > len(n.options.Members)/2 || (canLeave && peers.canAdmit(n.self.Name)) {
			return fmt.Errorf("%w: %s holds cluster %s, but the nodes %v form cluster %s", control.ErrForeignDisk,
				n.directory.Path, own.ClusterID, peers.names, id)
		}
		i.foreignLogLimiter.Do(func() {
			n.logger.Warn("configured nodes belong to another cluster; after a restore, stop the old cluster's nodes and "+
				"move their directories aside", "nodes", peers.names, "their_cluster_id", id, "cluster_id", own.ClusterID)
		})
	}
	return nil
}

// checkNotReplaced asks the configured nodes, once at each start, whether they have been recovered in place from this
// node's cluster. The lost nodes may return together, and would then serve the old cluster beside the new one. A cluster
// that has kept running is not stopped, because it may be the one that clients use.
func (i *instance) checkNotReplaced() {
	n := i.node
	clusterID := n.discovery.membership.Load().ClusterID
	for result := range n.probePeers(i.ctx) {
		if other := result.Membership; other != nil && other.ReplacedClusterID == clusterID {
			i.fail(fmt.Errorf("%w: %s holds cluster %s, which node %q has replaced with cluster %s through `quorate recover`; "+
				"run `quorate recover --join` if that cluster lists this node, or else move the directory aside", control.ErrForeignDisk,
				n.directory.Path, clusterID, result.name, other.ClusterID))
		}
	}
}

// canLeaveCluster reports whether the node holds nothing of its cluster, and has never taken part in it.
func (i *instance) canLeaveCluster() bool { return i.startedEmpty && i.view.Load() == nil }

// leaveCluster deletes the empty files of an instance that has ended with cause, and lets the next one find a cluster.
func (n *node) leaveCluster(cause error) error {
	abandonedID := n.discovery.membership.Swap(nil).ClusterID
	n.logger.Warn("this empty node has not joined the cluster that a peer named first; looking for another",
		"cluster_id", abandonedID, "cause", cause)
	n.discovery.abandonedID = abandonedID
	rejected := n.directory.PrepareRejected(datadir.Reason{Cause: cause.Error()})
	if err := rejected.MoveAll(); err != nil || rejected.Path == "" {
		return err
	}
	return rejected.Remove()
}
