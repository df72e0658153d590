package node

import (
	"errors"
	"fmt"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/admin"
)

var errLocalDiskFull = errors.New("this node's disk is full")

// checkReadiness returns the reason why this node cannot serve both reads and writes, or nil.
func (n *node) checkReadiness() error {
	current := n.instance.Load()
	if err := n.checkReadPath(); err != nil || current == nil || current.data == nil {
		return err
	}
	if outage := current.data.frontend.Service.GetStats().Leader.WriteOutage; outage != "" {
		return errors.New("writes are refused: " + outage)
	}
	if current.data.engine.IsDiskFull() {
		return errLocalDiskFull
	}
	return nil
}

func (n *node) getHealth() (health admin.Health) {
	if err := n.checkReadiness(); err != nil {
		health.NotReadyReason = err.Error()
	}
	health.Release = api.GetRelease()
	health.IsWithoutRecords = n.discovery.isEmpty.Load() || n.discovery.isJoining.Load()
	if current := n.instance.Load(); current != nil && current.data != nil {
		health.Routers = current.data.frontend.Links.ListRouters()
		health.ArchiverRelease = current.data.archive.GetEarliestRelease()
		health.UnconvertedBytes = current.data.store.GetUnconvertedBytes()
	}
	if current := n.instance.Load(); current != nil && current.getState() != nil {
		health.Epoch = current.getState().Epoch
		health.ReachesLeader = current.data != nil && n.checkReadPath() == nil
	}
	return health
}

// explainStart returns the reason why the node has no instance.
func (n *node) explainStart() error {
	if reason := n.discovery.startWait.Load(); reason != nil {
		return *reason
	}
	if n.measureFullerDisk(false).isFull(false) {
		return fmt.Errorf("%w, and %w", errStarting, errLocalDiskFull)
	}
	return errStarting
}

// checkReadPath returns the reason why this node cannot serve linearizable reads, or nil.
func (n *node) checkReadPath() error {
	current := n.instance.Load()
	switch {
	case n.isRejoining(current):
		return errors.New("this node has lost its control records or a part of its data, and needs a majority of the " +
			"other members to rejoin; if there is none, run `quorate recover`")
	case n.discovery.isEmpty.Load():
		return errors.New("this node belongs to no cluster yet: run `quorate init`, or `quorate node add` for an existing cluster")
	case current == nil:
		return n.explainStart()
	case current.data != nil && current.data.isShuttingDown.Load():
		return errShuttingDown
	case !current.machines.Control.HasLeader(current.getState()) && current.getWait().nodes != 0:
		return errors.New(current.getWait().reason)
	case current.getState() == nil:
		return errors.New("this node is waiting for the other members to check its disk")
	case !current.isCaughtUp():
		return errors.New("this node is being rebuilt")
	case current.getState().Leader == api.NoNode:
		return errors.New("the cluster has no write leader")
	case !current.machines.Control.HasController():
		return errors.New("this node does not reach a majority of the members")
	case current.data == nil:
		return nil
	}
	return checkLeaderContact(current.data.frontend.Service.GetStats().Stats, current.getState())
}

// isRejoining reports whether a repair has ended the incarnation, and no other has begun. current may be nil.
func (n *node) isRejoining(current *instance) bool {
	if current == nil {
		return n.discovery.isEmpty.Load() && n.directory.HasData()
	}
	return !current.hasControl && current.getState() == nil && n.setAsideBytes.Load() > 0
}

func checkLeaderContact(stats gateway.Stats, state *metadata.State) error {
	switch leader := stats.Leader; {
	case !leader.IsSilent && !leader.IsServing && leader.WriteOutage != "":
		return errors.New("the write leader cannot start its epoch: " + leader.WriteOutage)
	case !stats.HasContact:
		return errors.New("this node has not reached the write leader yet")
	case leader.IsSilent:
		return fmt.Errorf("this node cannot reach %s, the leader of epoch %d",
			state.GetNodeName(state.Leader), state.Epoch)
	}
	return nil
}
