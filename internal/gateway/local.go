package gateway

import (
	"bytes"
	"time"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// localReadTimeout sends a read to the leader if this node's engine or disk is stalled.
const localReadTimeout = 2 * time.Second

// localReads holds the STALE and AFTER reads that this node tries to answer.
type localReads struct {
	queues  sendQueues
	running deque.Deque[*localRead]
	// totalBytes is the weight of the running reads, and largeBytes that of the large ones.
	totalBytes, largeBytes int
}

// localRead is a ReadLocal in progress. Its call is nil once it was answered or has timed out.
type localRead struct {
	call      *Call
	startedAt host.Time
}

// addWeight counts call as running if sign is 1, and as finished if it is -1.
func (l *localReads) addWeight(call *Call, sign int) {
	l.totalBytes += sign * call.getWeight()
	if call.isLarge() {
		l.largeBytes += sign * call.getWeight()
	}
}

func (g *Gateway) startLocalReads(now host.Time) {
	fitsWindow := func(*Call) bool { return g.local.largeBytes < g.options.LargeReadBytes }
	for g.local.totalBytes < g.options.WindowBytes {
		call := g.local.queues.popNext(fitsWindow, (*Call).isCongested, now)
		if call == nil {
			return
		}
		if call.IsAbandoned() {
			g.failCall(call, ErrAbandoned)
		} else {
			g.startLocalRead(call, now)
		}
	}
}

func (g *Gateway) startLocalRead(call *Call, now host.Time) {
	read := &localRead{call, now}
	g.local.running.PushBack(read)
	g.local.addWeight(call, 1)
	// After a timeout the engine may still use the request while the caller reuses the call's buffers.
	request := call.Request
	request.Table = bytes.Clone(request.Table)
	request.Key = bytes.Clone(request.Key)
	request.End = bytes.Clone(request.End)
	g.readLocal(&request, func(response api.Response, served bool) {
		if read.call == nil {
			return
		}
		read.call = nil
		g.local.addWeight(call, -1)
		switch {
		case !served:
			call.mayHaveSnapshot = !response.HasError(api.CodeLost)
			g.queues.push(call)
		case response.RequiredByteLimit > 0:
			call.raiseByteLimit(&response)
			g.local.queues.push(call)
		default:
			response.Kind = request.Kind
			g.completeCall(call, &response)
		}
	})
}

func (g *Gateway) expireLocalReads(now host.Time) {
	for _, call := range g.local.queues.removeExpired(now - localReadTimeout) {
		g.queues.push(call)
	}
	for g.local.running.Len() > 0 {
		if read := g.local.running.Front(); read.call != nil {
			if now-read.startedAt < localReadTimeout {
				return
			}
			g.host.CountEvent("gateway_local_read_timeout")
			g.local.addWeight(read.call, -1)
			g.queues.push(read.call)
			read.call = nil
		}
		g.local.running.PopFront()
	}
}

var errSnapshotUnavailable = api.Errorf(api.CodeRefused,
	"the leader lacks the snapshot, and the connected node cannot serve it yet: repeat the read or the renewal")

// mayServeSnapshotLater reports whether a repeat of call can succeed although the leader has answered LOST. A leader
// that restarts ends its epoch, so it can only have lost a snapshot of an earlier one.
func (g *Gateway) mayServeSnapshotLater(call *Call) bool {
	request := &call.Request
	if !request.UsesSnapshot() || request.Snapshot.ID.Position.Epoch >= g.view.State.Epoch {
		return false
	}
	return call.mayHaveSnapshot || (request.IsRenewal() && g.mayRenewLater(request))
}

// mayRenewLater reports whether this node has, or may yet apply, a longer lease than it has told the leader in renewal.
func (g *Gateway) mayRenewLater(renewal *api.Request) bool {
	if g.store == nil {
		return false // A router repeats the renewal through a node.
	}
	id, state, applied := renewal.Snapshot.ID, g.view.State, g.store.GetApplied()
	expiresAt := g.store.GetSnapshotExpiry(id)
	return (applied.Index < id.Position.Index && state.History.Contains(id.Position)) ||
		expiresAt > renewal.GetHeldUntil() || (expiresAt != 0 && applied.Epoch < state.Epoch)
}
