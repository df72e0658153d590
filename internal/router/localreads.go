package router

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/routerlink"
)

// localReads holds the gateway's reads that need no leader. The pool's active node answers them from its store, or
// leaves them to the leader.
type localReads struct {
	// node has been sent every pending read. It may be nil.
	node    *nodeConnection
	pending map[uint64]localRead
	lastTag uint64
}

type localRead struct {
	body []byte
	done func(response api.Response, isServed bool)
}

// startLocalRead implements gateway.Config.ReadLocal.
func (f *forwarder) startLocalRead(request *api.Request, done func(api.Response, bool)) {
	reads := &f.reads
	if reads.node == nil {
		done(api.Response{}, false)
		return
	}
	body := forward.EncodeRequests(&forward.RequestBatch{Requests: []api.Request{*request}})
	reads.lastTag++
	reads.pending[reads.lastTag] = localRead{body, done}
	reads.node.link.enqueue(routerlink.KindLocalRead, reads.lastTag, body)
	if !f.router.pool.isWaiting.Swap(true) {
		f.router.pool.recordUse()
		signal(f.router.pool.activity)
	}
}

// finishLocalRead takes the first answer of any node.
func (f *forwarder) finishLocalRead(tag uint64, response api.Response, isServed bool) {
	if read, isPending := f.reads.pending[tag]; isPending {
		delete(f.reads.pending, tag)
		f.router.pool.isWaiting.Store(len(f.reads.pending) > 0)
		read.done(response, isServed)
	}
}

// moveLocalReads repeats the pending reads if the pool has another active node.
func (f *forwarder) moveLocalReads() {
	active := f.router.pool.getActiveNode()
	if active == f.reads.node {
		return
	}
	f.reads.node = active
	for tag, read := range f.reads.pending {
		if active == nil {
			f.finishLocalRead(tag, api.Response{}, false)
		} else {
			active.link.enqueue(routerlink.KindLocalRead, tag, read.body)
		}
	}
}
