package faultsuite

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/node/config"
	"github.com/tervola/quorate/internal/verify/historycheck"
)

// replaceMember removes a data node from the cluster, and adds it again with an empty disk.
func replaceMember(s *script) {
	s.removeMember(s.drawDataNode()[0])
	s.restoreMembers()
}

// restoreDiskAcrossReplacement restarts a node from an image that predates the replacement of another.
func restoreDiskAcrossReplacement(s *script) {
	nodes := s.drawDataNodes()
	s.injectFault("save-image", nodes[:1])
	s.removeMember(nodes[1])
	s.restoreMembers()
	s.destroyDisks("restore-image", nodes[:1])
}

// restartOldMajority shrinks the membership while almost half of it is down. Those nodes then start together with an
// old image of one more, which makes them a majority of the membership that they know.
func restartOldMajority(s *script) {
	replicas := s.drawReplicas()
	if len(s.listMembers())%2 == 0 {
		s.removeMember(replicas[0])
		s.injectFault("kill", replicas[:1])
		replicas = replicas[1:]
	}
	imaged, down := replicas[:1], replicas[1:1+len(s.listMembers())/2]
	s.injectFault("kill", down)
	s.injectFault("save-image", imaged)
	s.removeMember(down[0])
	s.removeMember(down[1])
	s.sleepBetween(300, 1000)
	s.destroyDisks("restore-image", imaged)
	stale := slices.Concat(imaged, down)
	s.injectFault("partition", stale)
	s.injectFault("start", stale)
	s.sleepBetween(2000, 4000)
	s.injectFault("heal", nil)
	s.holdFault()
	s.restoreMembers()
}

// removeMember returns once the status no longer lists the data node. The scenario must call restoreMembers.
func (s *script) removeMember(name string) {
	r := s.run
	s.addAffectedNodes([]string{name})
	r.removedNodes = append(r.removedNodes, name)
	r.imagedNodes = removeNames(r.imagedNodes, []string{name})
	absence := historycheck.Interval{Nodes: r.getNodeSet(r.removedNodes), Start: r.getElapsed(), End: openEnd}
	r.environment.Absences = append(r.environment.Absences, absence)
	s.runStep(func() error {
		// A node that removes itself may exit before it replies.
		if _, err := r.Admin.RemoveNode(s.ctx, name, client.Confirmed); !errors.Is(err, client.ErrUnknown) {
			return err
		}
		return nil
	})
	s.waitForStatus(func(status *client.Status) error {
		if slices.ContainsFunc(status.Nodes, func(member client.NodeStatus) bool { return member.Name == name }) {
			return fmt.Errorf("node %s is still a member", name)
		}
		return nil
	})
}

// restoreMembers adds the removed nodes with empty disks. It goes in reverse order, so that each set of absent nodes
// is one that removeMember has recorded.
func (s *script) restoreMembers() {
	r := s.run
	s.injectFault("kill", r.removedNodes)
	wipes := r.environment.Wipes
	s.injectFault("wipe", r.removedNodes)
	r.environment.Wipes = wipes // The disk of a node that has left the cluster excuses no loss.
	s.downNodes = removeNames(s.downNodes, r.removedNodes)
	absences := r.environment.Absences[len(r.environment.Absences)-len(r.removedNodes):]
	addNode := func(ctx context.Context, node client.Node) (client.CatalogChange, error) {
		return r.Admin.AddNode(ctx, node) // Restoring a member stops no write, so it must need no confirmation.
	}
	for i, name := range slices.Backward(r.removedNodes) {
		node := r.members[slices.IndexFunc(r.members, func(node config.Node) bool { return node.Name == name })]
		runCommand(s, addNode, client.Node{
			Name: node.Name, Group: node.Group,
			PeerAddress: node.PeerAddress, ClientAddress: node.ClientAddress, HTTPAddress: node.HTTPAddress,
		})
		s.downNodes = append(s.downNodes, name)
		s.endFaults()
		s.waitUntilHealthy()
		absences[i].End = r.getElapsed()
	}
	r.removedNodes = nil
}
