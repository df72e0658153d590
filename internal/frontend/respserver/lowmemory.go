package respserver

import "sync"

// Each connection's pipeline is bounded, but thousands of full ones fit in no memory. So the commands that are answered
// but wait behind an earlier one count toward the output budget, as unread replies do. A router has an eighth of a node's
// memory. So its read buffers are smaller, except for late input, and it writes its own replies sooner.
// Config.HasLittleMemory selects this.

const (
	routerBufferBytes = 8 << 10
	// largeRouterReplyBytes replaces service.LargeReplyBytes for a client that has left replies unread.
	largeRouterReplyBytes = 1 << 10
	// maxUnpublishedWeight bounds the replies that a reader collects before it writes them.
	maxUnpublishedWeight = 16 * minCommandWeight
	// commandOverheadBytes approximates the size of a command.
	commandOverheadBytes = 1280
)

var routerBufferPool = sync.Pool{New: func() any { return new([routerBufferBytes]byte) }}

// isFirstUnanswered reports whether the first command is unanswered, and is not cmd.
func (p *pipeline) isFirstUnanswered(cmd *command) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	first := p.commands.first
	return first != nil && first != cmd && !first.ready.Load()
}

// chargeIfBlocked precedes the moment at which cmd becomes ready. followsCall says that an earlier call is not in the
// pipeline yet. A reply that exists cannot be refused any more, so the connection closes if it is the one to give way.
func (cmd *command) chargeIfBlocked(replyBytes int, followsCall bool) {
	c := cmd.connection
	if !followsCall && !c.pipeline.isFirstUnanswered(cmd) {
		return
	}
	size := int64(commandOverheadBytes+cap(cmd.storage)+replyBytes) - cmd.chargedBytes
	cmd.chargedBytes += size
	c.chargedBytes.Add(size)
	if !c.addOutputBytes(int(size)) {
		c.accepted.Abort()
	}
}

// waitForBlockedReplies stops reading a connection whose replies use a scarce output budget.
func (d *dispatcher) waitForBlockedReplies() {
	c, s := d.connection, d.connection.server
	if s.config.HasLittleMemory && d.hasLocalReply && d.commands.weight >= maxUnpublishedWeight {
		d.publishCommands()
	}
	if c.chargedBytes.Load() > 0 && s.service.Output.IsExceeded() {
		d.prepareToBlock()
		c.waitForReplies(0)
	}
}
