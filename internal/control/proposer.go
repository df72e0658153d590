package control

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// Limits of Node.Propose.
const (
	maxQueuedCommands = 256
	maxCommandBytes   = 16 << 10
)

// pendingCommand is one call of Propose.
type pendingCommand struct {
	command   metadata.Command
	done      func(error)
	timeoutAt host.Time
	// sequence is 0 unless an attempt has been submitted whose result is unknown.
	sequence uint64
	// refusal is the retryable error of the last attempt.
	refusal error
	// version is a State.Version that includes the command, seen at committedAt; 0 before that.
	version     uint64
	committedAt host.Time
}

// proposer submits operator commands one at a time, so that one commandResult per member deduplicates them.
type proposer struct {
	queue    []*pendingCommand
	sequence uint64
	sendAt   host.Time
}

// Propose submits command, repeating it as needed; it takes effect at most once. It calls done, inside
// the machine, with a validation error, ErrUnavailable, ErrTimeout or nil. Before a nil result, this node
// and every responsive member have published a View that includes the command.
func (n *Node) Propose(command metadata.Command, done func(error)) {
	command = n.convertDeclaration(command)
	switch size := len(metadata.EncodeJSON(command)); {
	case size > maxCommandBytes:
		done(fmt.Errorf("the command has %d bytes; the limit is %d", size, maxCommandBytes))
	case n.phase == phaseStopped || n.view.State == nil && command.BarMember == "":
		done(fmt.Errorf("%w: this node has not joined it", ErrUnavailable))
	case len(n.proposer.queue) >= maxQueuedCommands:
		done(fmt.Errorf("%w: %d commands are queued", ErrUnavailable, maxQueuedCommands))
	default:
		n.proposer.queue = append(n.proposer.queue, &pendingCommand{command: command, done: done, timeoutAt: n.host.Now() + n.options.ProposalTimeout})
	}
}

func (c *pendingCommand) getTimeoutError() error {
	switch {
	case c.version != 0:
		return nil
	case c.sequence != 0:
		if c.refusal != nil {
			return fmt.Errorf("%w; its last attempt was refused: %w", ErrTimeout, c.refusal)
		}
		return ErrTimeout
	case c.refusal != nil:
		return c.refusal
	}
	return ErrUnavailable
}

func (n *Node) finishCommand(err error) {
	command := n.proposer.queue[0]
	n.proposer.queue, n.proposer.sendAt = slices.Delete(n.proposer.queue, 0, 1), 0
	command.done(err)
}

func (n *Node) advanceProposer() {
	for len(n.proposer.queue) > 0 {
		command := n.proposer.queue[0]
		if isFinished, err := n.advanceCommand(command); isFinished {
			n.finishCommand(err)
		} else if n.isDue(command.timeoutAt) {
			n.finishCommand(command.getTimeoutError())
		} else {
			return
		}
	}
}

func (n *Node) advanceCommand(c *pendingCommand) (isFinished bool, err error) {
	p := &n.proposer
	if result := n.latest.FindResult(n.self); c.sequence != 0 && result != nil && result.ID == (metadata.CommandID{Run: n.run, Sequence: c.sequence}) {
		c.sequence = 0
		if result.Error == "" {
			c.version, c.committedAt, p.sendAt = n.latest.State.Version, n.now, 0
		} else if c.refusal = errors.New(result.Error); !result.Retryable || n.now >= c.timeoutAt-n.options.ProposalTimeout/2 {
			return true, c.refusal
		}
	}
	if c.version != 0 {
		return n.awaitPublication(c), nil
	}
	n.sendWaiver(c.command.BarMember)
	hasController := n.view.State != nil && n.members.Contains(n.group.controller)
	if hasController && n.now < c.timeoutAt && n.takeTick(&p.sendAt, n.options.getRaftTick()) {
		if c.sequence == 0 {
			p.sequence++
			c.sequence = p.sequence
		}
		n.submitProposal(&metadata.Proposal{Operator: &metadata.OperatorCommand{Node: n.self, ID: metadata.CommandID{Run: n.run, Sequence: c.sequence}, Command: c.command}})
	}
	return false, nil
}

// awaitPublication reports whether the members have published c, so that a client can use a new table or
// user on any node at once. It waits briefly for a silent member, and longer for this node and the leader.
func (n *Node) awaitPublication(c *pendingCommand) bool {
	n.links[n.self].publishedVersion = n.view.State.Version
	awaited := n.quorum & metadata.SelectMembers(n.roster.Members, func(m *metadata.Member) bool { return n.links[m.ID].publishedVersion < c.version })
	timeout := n.options.Grace
	if awaited.Contains(n.self) || awaited.Contains(n.latest.State.Leader) {
		timeout = 2 * n.options.Lease
	}
	if awaited == 0 || n.isDue(c.committedAt+timeout) {
		return true
	}
	if n.takeTick(&n.proposer.sendAt, n.options.HeartbeatInterval/5) {
		n.sendToPeers(awaited, message{kind: kindVersionQuery})
	}
	return false
}
