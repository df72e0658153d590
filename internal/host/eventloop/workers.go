package eventloop

import (
	"sync"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/host"
)

// workerLimits holds each queue's concurrency. QueueRead's covers point reads that miss every cache.
var workerLimits = [host.QueueCount]int{
	host.QueueControl: 1, host.QueueLog: 1, host.QueueApply: 1, host.QueueRead: 64, host.QueueBulk: 8,
	host.QueueFrame: 1,
}

type task struct{ work, done func() }

// workerPool runs up to limit tasks at once, in submission order, on goroutines that it starts on demand.
// The state machines bound their own outstanding work.
type workerPool struct {
	limit int
	// runTask queues the task's completion. wakeLoop and runLoop then handle it, on another goroutine or on this one.
	runTask           func(task)
	wakeLoop, runLoop func()
	workers           sync.WaitGroup

	mutex sync.Mutex
	tasks deque.Deque[task]
	// activeCount counts the goroutines that take tasks. One that is in runLoop does not, so no task waits for a pass.
	activeCount int
	// idle is a stack, so that the most recently used goroutines, whose stacks have grown, do the work.
	idle     []chan struct{}
	isClosed bool
}

// addTask reports whether activateWorker must follow.
func (p *workerPool) addTask(t task) (needsWorker bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.tasks.PushBack(t)
	return p.activeCount < p.limit
}

// activateWorker does nothing if the active workers have taken every task.
func (p *workerPool) activateWorker() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.tasks.Len() == 0 || p.activeCount == p.limit || p.isClosed {
		return
	}
	p.activeCount++
	if last := len(p.idle) - 1; last >= 0 {
		p.idle[last] <- struct{}{}
		p.idle = p.idle[:last]
	} else {
		p.workers.Go(p.runWorker)
	}
}

func (p *workerPool) runWorker() {
	wakeup := make(chan struct{}, 1)
	for isActive := true; isActive; isActive = p.waitUntilActive(wakeup) {
		next, hasNext := p.takeTask()
		for hasNext {
			p.runTask(next)
			next, hasNext = p.takeTask()
			if hasNext {
				p.wakeLoop()
			} else {
				p.runLoop()
			}
		}
	}
}

// takeTask makes the caller inactive if there is none.
func (p *workerPool) takeTask() (next task, hasNext bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.tasks.Len() == 0 || p.isClosed {
		p.activeCount--
		return task{}, false
	}
	return p.tasks.PopFront(), true
}

// waitUntilActive returns false once the pool is closed.
func (p *workerPool) waitUntilActive(wakeup chan struct{}) bool {
	p.mutex.Lock()
	if p.isClosed {
		p.mutex.Unlock()
		return false
	}
	p.idle = append(p.idle, wakeup)
	p.mutex.Unlock()
	_, isActive := <-wakeup
	return isActive
}

// close discards the tasks that have not started.
func (p *workerPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, wakeup := range p.idle {
		close(wakeup)
	}
	p.isClosed = true
	p.idle = nil
}
