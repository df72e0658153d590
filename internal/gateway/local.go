package gateway

import (
	"bytes"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// localReadTimeout sends a read to the leader if this node's engine or disk is stalled.
const localReadTimeout = 2 * time.Second

// localRead is a ReadLocal in progress. Its call is nil once it was answered or has timed out.
type localRead struct{ call *Call }

func (g *Gateway) startLocalRead(call *Call) {
	read := &localRead{call}
	g.localReads.PushBack(read)
	// After a timeout the engine may still use the request while the caller reuses the call's buffers.
	request := call.Request
	request.Table, request.Key, request.End = bytes.Clone(request.Table), bytes.Clone(request.Key), bytes.Clone(request.End)
	g.readLocal(&request, func(response api.Response, served bool) {
		if read.call == nil {
			return
		}
		read.call = nil
		if served {
			response.Kind = request.Kind
			g.completeCall(call, &response)
		} else {
			g.queues.push(call)
		}
	})
}

func (g *Gateway) expireLocalReads(now host.Time) {
	for g.localReads.Len() > 0 {
		if read := g.localReads.Front(); read.call != nil {
			if now-read.call.queuedAt < localReadTimeout {
				return
			}
			g.host.CountEvent("gateway_local_read_timeout")
			g.queues.push(read.call)
			read.call = nil
		}
		g.localReads.PopFront()
	}
}
