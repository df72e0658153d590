package client

import (
	"context"
	"errors"

	"github.com/tervola/quorate/internal/probe"
)

var errLagging = errors.New("the node lags behind another")

// startWaiting counts an attempt on a shared connection. The caller decrements waitingCount when it ends.
func (p *pool) startWaiting() {
	if p.waitingCount.Add(1) == 1 {
		select {
		case p.activity <- struct{}{}:
		default:
		}
	}
}

// watchNodes probes the current node for as long as attempts are waiting, until the Client closes.
func (p *pool) watchNodes() {
	for {
		select {
		case <-p.ctx.Done():
			return
		case <-p.activity:
		}
		for probe.SleepFor(p.ctx, probe.Interval) && p.waitingCount.Load() > 0 {
			generation := p.generation.Load()
			if offset, found := p.findFasterNode(generation); found && p.generation.CompareAndSwap(generation, generation+uint64(offset)) {
				p.failSharedConnections(generation)
			}
		}
	}
}

// findFasterNode returns the node as an offset from generation.
func (p *pool) findFasterNode(generation uint64) (offset int, found bool) {
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	command := newCommand("OUTCOME", probe.RequestID)
	command.replyTimeout = p.options.ReplyTimeout
	candidates := map[int]*connection{}
	return probe.FindFasterGateway(ctx, 0, len(p.options.Addresses), func(probeContext context.Context, offset int) (err error) {
		var target *connection
		if offset == 0 {
			target, err = p.getSharedConnection(probeContext, probeLane, generation)
		} else if target = candidates[offset]; !isUsable(target, generation) {
			if target, err = p.dialNode(probeContext, generation+uint64(offset)); err == nil {
				candidates[offset] = target
				context.AfterFunc(ctx, func() { target.fail(errRetired) })
			}
		}
		if err == nil {
			_, _, err = target.sendCommand(probeContext, command)
		}
		return err
	})
}

// failSharedConnections ends the dials and the attempts that wait for the node of generation.
func (p *pool) failSharedConnections(generation uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, shared := range p.lanes {
		if shared != nil && shared.generation <= generation {
			shared.fail(errLagging)
		}
	}
	p.cancelDials(errLagging)
	p.dialContext, p.cancelDials = context.WithCancelCause(p.ctx)
}
