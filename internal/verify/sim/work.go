package sim

import (
	"time"

	"github.com/tervola/quorate/internal/host"
)

// job is one call of Host.Run. Its work takes effect at one seeded time and returns at a later one.
type job struct {
	host  *machineHost
	queue host.Queue
	// work is nil once it has run.
	work, done func()
}

// workQueues holds the unfinished jobs of a process.
type workQueues struct {
	// serial holds the jobs of each serial queue. The first is in progress.
	serial [host.QueueCount][]*job
	// stalled holds the jobs that wait for the end of a disk stall.
	stalled []*job
	// readDelay is the time for which the running job has waited for the keys of node.readDelays.
	readDelay time.Duration
}

func isSerial(queue host.Queue) bool { return queue != host.QueueRead && queue != host.QueueBulk }

func (q *workQueues) submitJob(j *job) {
	if isSerial(j.queue) {
		q.serial[j.queue] = append(q.serial[j.queue], j)
		if len(q.serial[j.queue]) > 1 {
			return
		}
	}
	j.scheduleStep(j.runWork)
}

// retryStalledJobs runs the jobs whose queue is no longer stalled.
func (q *workQueues) retryStalledJobs() {
	for _, j := range q.stalled {
		j.scheduleStep(j.runWork)
	}
	q.stalled = nil
}

func (j *job) scheduleStep(step func()) {
	s := j.host.simulation
	limit := s.config.diskDelay + j.host.node.extraDiskDelay
	if j.queue == host.QueueRead || j.queue == host.QueueFrame {
		limit /= 4
	}
	s.schedule(s.drawDelay(limit), step)
}

func (j *job) runWork() {
	switch p := j.host.process; {
	case p.isStopped:
	case p.node.stalledQueues[j.queue]:
		p.stalled = append(p.stalled, j)
	default:
		p.readDelay = 0
		j.work()
		j.work = nil
		if p.readDelay > 0 {
			p.simulation.schedule(p.readDelay, j.complete)
		} else {
			j.scheduleStep(j.complete)
		}
	}
}

func (j *job) complete() {
	if j.done != nil {
		j.host.Post(j.done)
	}
	if queue := &j.host.serial[j.queue]; isSerial(j.queue) {
		*queue = (*queue)[1:]
		if len(*queue) > 0 {
			next := (*queue)[0]
			next.scheduleStep(next.runWork)
		}
	}
}
