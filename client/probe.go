package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/flow/probe"
)

// blockedProbeInterval is the time between the probes for a command that may block, and so cannot be judged by its
// delay.
const blockedProbeInterval = 200 * time.Millisecond

var errLagging = errors.New("the node lags behind another")

// startWaiting counts an attempt on a shared connection. The caller decrements waitingCount when it ends.
func (p *pool) startWaiting() {
	if p.waitingCount.Add(1) == 1 {
		p.signalActivity()
	}
}

func (p *pool) signalActivity() {
	select {
	case p.activity <- struct{}{}:
	default:
	}
}

// followNode returns a context that also ends once the pool has left its current node, which is probed meanwhile.
func (p *pool) followNode(ctx context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	generation, nodeCount := p.generation.Load(), uint64(len(p.options.Addresses))
	go func() {
		defer cancel(errLagging)
		for sleep.For(ctx, blockedProbeInterval) && (p.generation.Load()-generation)%nodeCount == 0 {
			p.needsProbe.Store(true)
			p.signalActivity()
		}
	}()
	return ctx, func() { cancel(nil) }
}

// watchNodes probes the current node for as long as attempts are waiting, until the Client closes.
func (p *pool) watchNodes() {
	nodeCount, returnAt := uint64(len(p.options.Addresses)), time.Now().Add(probe.ReturnInterval)
	for {
		select {
		case <-p.ctx.Done():
			return
		case <-p.activity:
		}
		for isWaiting := true; isWaiting && sleep.For(p.ctx, p.detector.Timing.Interval); {
			generation := p.generation.Load()
			isWaiting = p.needsProbe.Swap(false) || p.waitingCount.Load() > 0
			if isWaiting {
				p.leaveLaggingNode(generation)
			}
			if generation%nodeCount == 0 {
				returnAt = time.Now().Add(probe.ReturnInterval)
			} else if time.Now().After(returnAt) {
				p.returnToFirstNode(generation, generation+nodeCount-generation%nodeCount)
				returnAt = time.Now().Add(probe.ReturnInterval)
			}
		}
	}
}

func (p *pool) leaveLaggingNode(generation uint64) {
	generations := make([]uint64, len(p.options.Addresses))
	for i := range generations {
		generations[i] = generation + uint64(i)
	}
	if index, _ := p.findFastestNode(generation, generations); index != 0 &&
		p.generation.CompareAndSwap(generation, generations[index]) {
		p.failSharedConnections(generation)
	}
}

// returnToFirstNode lets the attempts on the current node finish there.
func (p *pool) returnToFirstNode(generation, firstGeneration uint64) {
	if index, isAnswered := p.findFastestNode(generation, []uint64{firstGeneration, generation}); index == 0 &&
		isAnswered {
		p.generation.CompareAndSwap(generation, firstGeneration)
	}
}

// findFastestNode returns the index of a generation whose node outpaces that of generations[0], or else 0.
// isAnswered says that the latter has answered a probe.
func (p *pool) findFastestNode(current uint64, generations []uint64) (index int, isAnswered bool) {
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	command := newCommand("POSITION")
	command.replyTimeout = p.options.ReplyTimeout
	targets, answers := make([]*connection, len(generations)), make([]atomic.Bool, len(generations))
	index, _ = p.detector.FindFasterGateway(ctx, 0, len(generations),
		func(probeContext context.Context, i int) (err error) {
			if generations[i] == current {
				targets[i], err = p.getSharedConnection(probeContext, probeClass, current)
			} else if !isUsable(targets[i], 0) {
				if targets[i], err = p.dialNode(probeContext, generations[i]); err == nil {
					context.AfterFunc(ctx, targets[i].closeWhenIdle)
				}
			}
			if err == nil {
				_, _, err = targets[i].sendCommand(probeContext, command)
			}
			answers[i].Store(err == nil)
			return err
		})
	return index, answers[0].Load()
}

// failSharedConnections ends the dials and the attempts that wait for the node of generation.
func (p *pool) failSharedConnections(generation uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, shared := range p.classes {
		if shared != nil && shared.generation <= generation {
			shared.fail(errLagging)
		}
	}
	p.cancelDials(errLagging)
	p.dialContext, p.cancelDials = context.WithCancelCause(p.ctx)
}
