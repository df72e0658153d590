package respserver

import (
	"sync/atomic"
)

// goroutinePool runs the poller's workers and the flushes. A new goroutine for each would grow its stack each time,
// which is 2% of a router's CPU time. See journal/router-cpu.md.
type goroutinePool struct {
	tasks chan func()
	// stopped ends the idle goroutines.
	stopped   <-chan struct{}
	idleCount atomic.Int64
}

// startTask is a go statement: task never waits for another one.
func (p *goroutinePool) startTask(task func()) {
	select {
	case p.tasks <- task:
	default:
		go p.runTasks(task)
	}
}

func (p *goroutinePool) runTasks(task func()) {
	for task != nil {
		task()
		task = p.waitForTask()
	}
}

// waitForTask returns nil if the calling goroutine is no longer needed.
func (p *goroutinePool) waitForTask() func() {
	const maxIdleCount = 64
	defer p.idleCount.Add(-1)
	if p.idleCount.Add(1) > maxIdleCount {
		return nil
	}
	select {
	case task := <-p.tasks:
		return task
	case <-p.stopped:
		return nil
	}
}
