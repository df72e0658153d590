package respserver

import (
	"cmp"
	"context"
	"time"

	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/service"
)

// The commit path slows the large commands that reach it. One that is refused, or never completed, meets no such limit,
// and could be sent again as fast as a socket carries it. So each user's input of large commands is paced, and
// so is the input that a closing connection discards.

const (
	// A user's slots let a single command be read without a pause.
	inputSlotCount, userInputSlotCount = 16, 4
	minPacedInputBytes                 = 128 << 10
)

// inputQueues lets the commands that have a grown buffer finish before many others get one. Commands that all grew in
// turn would fill the input budget before any was complete, and then replace each other.
type inputQueues struct {
	// A slot of paced is held for the service.GetSlotTime of the input. The one slot that a user has of starting is
	// held by a command that waits in paced for the first time.
	paced, starting *fairshare.UserQueue
	// local is as paced, for the commands that a reader answers itself.
	local *fairshare.UserQueue
}

func newInputQueues() inputQueues {
	return inputQueues{
		paced:    fairshare.NewUserQueue(inputSlotCount, userInputSlotCount),
		local:    fairshare.NewUserQueue(inputSlotCount, userInputSlotCount),
		starting: fairshare.NewUserQueue(inputSlotCount, 1),
	}
}

// inputPacer belongs to a connection's reader.
type inputPacer struct {
	// unpacedBytes have been read since the last wait. It is negative while bytes of paceGrowth have yet to be read.
	unpacedBytes int
	// user, unless empty, is charged by waitForSlot in place of the connection's. A router's link has many.
	user string
}

// paceRead follows a read of byteCount bytes. It fails only if ctx has ended.
func (p *inputPacer) paceRead(ctx context.Context, c *connection, byteCount int) error {
	p.unpacedBytes += byteCount
	if p.unpacedBytes < minPacedInputBytes {
		return nil
	}
	return p.waitForSlot(ctx, c)
}

// waitForSlot leaves the slot taken for the time of unpacedBytes, unless they are below minPacedInputBytes.
func (p *inputPacer) waitForSlot(ctx context.Context, c *connection) error {
	c.recordBlock()
	owner := c.accepted.GetOwner()
	owner.User = cmp.Or(p.user, owner.User)
	release, err := c.server.inputQueues.paced.Acquire(ctx, owner)
	if err != nil {
		return err
	}
	if p.unpacedBytes < minPacedInputBytes {
		release()
		return nil
	}
	time.AfterFunc(service.GetSlotTime(p.unpacedBytes, userInputSlotCount), release)
	p.unpacedBytes = 0
	return nil
}

// paceGrowth precedes the growth of a buffer. It waits once for the next prepaidBytes, so that paceRead does not.
func (p *inputPacer) paceGrowth(c *connection, prepaidBytes int, isFirstGrowth bool) error {
	ctx, owner, queues := c.context, c.accepted.GetOwner(), &c.server.inputQueues
	defer func() { p.unpacedBytes -= prepaidBytes }()
	if !isFirstGrowth || !queues.paced.HasWaiters(owner.User) {
		return p.paceRead(ctx, c, prepaidBytes)
	}
	c.recordBlock()
	release, err := queues.starting.Acquire(ctx, owner)
	if err != nil {
		return err
	}
	defer release()
	p.unpacedBytes += prepaidBytes
	return p.waitForSlot(ctx, c)
}
