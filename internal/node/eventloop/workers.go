package eventloop

import (
	"sync"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/host"
)

// workerLimits holds each queue's concurrency. QueueRead's covers point reads that miss every cache.
var workerLimits = [host.QueueCount]int{host.QueueControl: 1, host.QueueLog: 1, host.QueueApply: 1, host.QueueRead: 64, host.QueueBulk: 8}

type task struct{ work, done func() }

// workerPool runs tasks in submission order on up to limit goroutines, which it starts on demand.
// The state machines bound their own outstanding work.
type workerPool struct {
	limit   int
	runTask func(task)
	workers sync.WaitGroup

	mutex       sync.Mutex
	tasks       deque.Deque[task]
	workerCount int
	// idle is a stack, so that the most recently used goroutines, whose stacks have grown, do the work.
	idle     []chan struct{}
	isClosed bool
}

func (p *workerPool) submitTask(t task) {
	p.mutex.Lock()
	p.tasks.PushBack(t)
	var wakeup chan struct{}
	if last := len(p.idle) - 1; last >= 0 {
		wakeup, p.idle = p.idle[last], p.idle[:last]
	} else if p.workerCount < p.limit && !p.isClosed {
		p.workerCount++
		p.workers.Go(p.runWorker)
	}
	p.mutex.Unlock()
	if wakeup != nil {
		wakeup <- struct{}{}
	}
}

func (p *workerPool) runWorker() {
	wakeup := make(chan struct{}, 1)
	p.mutex.Lock()
	for !p.isClosed {
		if p.tasks.Len() == 0 {
			p.idle = append(p.idle, wakeup)
			p.mutex.Unlock()
			<-wakeup
		} else {
			next := p.tasks.PopFront()
			p.mutex.Unlock()
			p.runTask(next)
		}
		p.mutex.Lock()
	}
	p.mutex.Unlock()
}

// close discards the tasks that have not started.
func (p *workerPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, wakeup := range p.idle {
		close(wakeup)
	}
	p.isClosed, p.idle = true, nil
}
