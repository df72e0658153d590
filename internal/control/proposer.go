package control

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// Limits of Node.Propose.
const (
	maxQueuedCommands = 256
	maxCommandBytes   = 16 << 10
	// maxStateBytes is half of the transport's limit for a message, in which a snapshot must fit. The rest is for the
	// unapplied entries that may accompany it, and for the history, grants and fences, which are never refused.
	maxStateBytes = 8 << 20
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
	*localNode
	network *network
	group   *raftGroup
	waits   *waitTracker

	// queue holds at most maxQueuedCommands. Only its first command has been submitted.
	queue []*pendingCommand
	// sequence numbers the last attempt of this Run.
	sequence uint64
	sendAt   host.Time
	// publishedVersions holds the State.Version in each member's last kindVersionReply.
	publishedVersions [api.MaxMembers]uint64
}

func (p *proposer) enqueueCommand(command metadata.Command, done func(error)) {
	switch size := len(metadata.EncodeJSON(command)); {
	case size > maxCommandBytes:
		done(fmt.Errorf("the command has %d bytes; the limit is %d", size, maxCommandBytes))
	case p.phase == phaseStopped || (p.view.State == nil && command.BarMember == ""):
		done(fmt.Errorf("%w: this node has not joined it", ErrUnavailable))
	case len(p.queue) >= maxQueuedCommands:
		done(fmt.Errorf("%w: %d commands are queued", ErrUnavailable, maxQueuedCommands))
	default:
		p.queue = append(p.queue, &pendingCommand{
			command: command, done: done, timeoutAt: p.host.Now() + p.options.ProposalTimeout,
		})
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

func (p *proposer) finishCommand(err error) {
	command := p.queue[0]
	p.queue = slices.Delete(p.queue, 0, 1)
	p.sendAt = 0
	command.done(err)
}

// failCommands ends every pending command as its timeout would.
func (p *proposer) failCommands() {
	for len(p.queue) > 0 {
		p.finishCommand(p.queue[0].getTimeoutError())
	}
}

func (p *proposer) advance() {
	for len(p.queue) > 0 {
		command := p.queue[0]
		if isFinished, err := p.advanceCommand(command); isFinished {
			p.finishCommand(err)
		} else if p.isDue(command.timeoutAt) {
			p.finishCommand(p.waits.explainTimeout(command))
		} else {
			return
		}
	}
}

func (p *proposer) advanceCommand(c *pendingCommand) (isFinished bool, err error) {
	result := p.latest.FindResult(p.self)
	if c.sequence != 0 && result != nil && result.ID == (metadata.CommandID{Run: p.run, Sequence: c.sequence}) {
		c.sequence = 0
		if result.Error == "" || p.hasDeletedTarget(c) {
			c.version = p.latest.State.Version
			c.committedAt = p.now
			p.sendAt = 0
		} else {
			c.refusal = errors.New(result.Error)
			if !result.Retryable || p.now >= c.timeoutAt-p.options.ProposalTimeout/2 {
				return true, c.refusal
			}
		}
	}
	if c.version != 0 {
		return p.awaitPublication(c), nil
	}
	p.waits.sendWaiver(c.command.BarMember)
	hasController := p.view.State != nil && p.members.Contains(p.group.controller)
	if hasController && p.now < c.timeoutAt && p.takeTick(&p.sendAt, p.options.getRaftTick()) {
		if c.sequence == 0 {
			if err := p.checkStateSize(&c.command); err != nil {
				return true, err
			}
			p.sequence++
			c.sequence = p.sequence
		}
		p.group.submitProposal(&metadata.Proposal{
			Operator: &metadata.OperatorCommand{
				Node: p.self, ID: metadata.CommandID{Run: p.run, Sequence: c.sequence}, Command: c.command,
			},
		})
	}
	return false, nil
}

// hasDeletedTarget reports whether c bars a member that has been deleted since the call. The waiver lets a pending
// deletion commit first, which achieves all that the BarMember would.
func (p *proposer) hasDeletedTarget(c *pendingCommand) bool {
	name := c.command.BarMember
	return name != "" && p.latest.State.FindMember(name) == nil && p.latest.State.WasRemoved(name)
}

// checkStateSize refuses a command that enlarges the catalog beyond maxStateBytes. The limits on counts and lengths do
// not imply that one, because JSON takes up to six bytes for a character.
func (p *proposer) checkStateSize(command *metadata.Command) error {
	if !command.MayEnlargeCatalog() || len(p.group.log.encodeLatest())+2*maxCommandBytes <= maxStateBytes {
		return nil
	}
	// The Raft log's result reports an invalid command.
	if next, err := p.latest.State.PreviewCommand(*command); err == nil {
		size := len(metadata.EncodeJSON(next))
		if size > maxStateBytes && size > len(metadata.EncodeJSON(p.latest.State)) {
			return fmt.Errorf("the catalog would have %d bytes in JSON; the limit is %d. Drop or shorten tables, scopes or users",
				size, maxStateBytes)
		}
	}
	return nil
}

// awaitPublication reports whether the members have published c, so that a client can use a new table or
// user on any node at once. It waits briefly for a silent member, and longer for this node and the leader.
func (p *proposer) awaitPublication(c *pendingCommand) bool {
	p.publishedVersions[p.self] = p.view.State.Version
	awaited := (p.quorum | p.readReplicas) & metadata.SelectMembers(p.membership.Members, func(m *metadata.Member) bool {
		return p.publishedVersions[m.ID] < c.version
	})
	timeout := p.options.Grace
	if awaited.Contains(p.self) || awaited.Contains(p.latest.State.Leader) {
		timeout = 2 * p.options.Lease
	}
	if awaited == 0 || p.isDue(c.committedAt+timeout) {
		return true
	}
	if p.takeTick(&p.sendAt, p.options.HeartbeatInterval/5) {
		p.network.sendToPeers(awaited, message{kind: kindVersionQuery})
	}
	return false
}
