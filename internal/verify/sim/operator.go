package sim

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/metadata"
)

// propose submits command on a random running member. done, which may be nil, is not called if that member dies.
func (s *simulation) propose(command metadata.Command, done func(error)) {
	s.proposeOn(s.drawMember((*node).isRunning), command, done)
}

func (s *simulation) proposeOn(n *node, command metadata.Command, done func(error)) {
	text, err := json.Marshal(command)
	s.checkError("encode a command", err)
	s.tracef("operator: %s on %v", text, n)
	finish := func(err error) {
		s.tracef("operator: %s -> %v", text, err)
		if done != nil {
			done(err)
		}
	}
	if n == nil {
		finish(control.ErrUnavailable)
		return
	}
	p := n.process
	p.controlHost.Post(func() { p.control.Propose(command, finish) })
}

func (s *simulation) declareLost(target *node) {
	s.declareLostOn(s.drawMember(func(n *node) bool { return n != target && n.isRunning() }), target)
}

// declareAwaitedNodeLost waits for a fence, and then gives up one of its nodes, which may be intact.
func (f *faultInjector) declareAwaitedNodeLost(*node) {
	target := f.drawMember(func(n *node) bool {
		return slices.ContainsFunc(f.state.Fences, func(fence metadata.Fence) bool {
			return fence.GetEligible().Contains(n.slot)
		})
	})
	switch {
	case f.isStopped:
	case target == nil:
		f.schedule(100*time.Millisecond, func() { f.declareAwaitedNodeLost(nil) })
	case f.toleratesLoss(target, nil):
		f.countEvent("node_declared_lost")
		f.declareLost(target)
	}
}

func (f *faultInjector) requestSwitchover(*node) {
	f.sendRequest(f.drawGateway(), nil, api.Request{
		Kind: api.KindSwitchover, Key: []byte(f.drawMember((*node).isDataNode).name),
	})
}

// addMember does nothing beside a damaged node, because the new one is a second member without data.
func (f *faultInjector) addMember(*node) {
	if len(f.listMembers((*node).isDamaged)) == 0 {
		f.addedNodeCount++
		group := getGroupName(f.random.IntN(f.config.topology.groupCount + 1))
		f.propose(metadata.Command{
			AddMember: &metadata.Member{Name: fmt.Sprint(group, 10+f.addedNodeCount), Group: group},
		}, nil)
	}
}

func (f *faultInjector) toleratesRemoval(target *node) bool {
	staying := f.listMembers(func(n *node) bool {
		return n != target && !n.isRemovalRequested && !n.getMember().Adding && n.isVotingReplica()
	})
	return len(staying) >= 2 && !target.isRemovalRequested && f.toleratesLoss(nil, target)
}

func (f *faultInjector) removeMember(target *node) {
	if !f.toleratesRemoval(target) {
		return
	}
	target.isRemovalRequested = true
	f.propose(metadata.Command{RemoveMember: target.name}, func(err error) {
		target.isRemovalRequested = err == nil || errors.Is(err, control.ErrTimeout)
	})
}

func (f *faultInjector) changeScope(*node) {
	definition := &metadata.NamedScope{Name: customScopeName, Text: drawScopeText(f.random)}
	if f.state.FindScope(customScopeName) == nil {
		f.scopes = append(f.scopes, customScopeName)
		f.propose(metadata.Command{CreateScope: definition}, nil)
		return
	}
	name := drawElement(f.random, "strict", "group_strict", customScopeName)
	f.propose(drawElement(f.random,
		metadata.Command{AlterScope: definition}, metadata.Command{AlterScope: definition}, metadata.Command{
			DropScope: customScopeName,
		},
		metadata.Command{DegradeScope: &metadata.NamedScope{Name: name}}, metadata.Command{
			DegradeScope: &metadata.NamedScope{Name: name},
		},
		metadata.Command{RestoreScope: name},
	), nil)
}

func (f *faultInjector) changeTable(*node) {
	name := string(f.drawTableName())
	switch choice := f.random.IntN(3); {
	// The first table always stays, so that clients have one.
	case choice == 0 && name != f.config.tables[0].Name:
		f.propose(metadata.Command{DropTable: name}, nil)
	case choice == 1:
		settings := drawTable(f.random, name)
		f.propose(metadata.Command{
			AlterTable: &metadata.AlterTable{
				Name: name, DefaultScope: &settings.DefaultScope, GrantThreshold: &settings.GrantThreshold,
			},
		}, nil)
	default:
		f.addedTableCount++
		f.propose(metadata.Command{CreateTable: new(drawTable(f.random, fmt.Sprint("t", 10+f.addedTableCount)))}, nil)
	}
}
