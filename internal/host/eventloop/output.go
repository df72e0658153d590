package eventloop

import (
	"sync"
	"sync/atomic"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// A pass only lists its output: the messages to send, the workers to wake, and the short work that encodes stripes and
// replies. The output stage runs that list after the pass. An owner that has released the loop runs it itself, without a
// wakeup and with a warm cache. One that continues after a long pass leaves it to the stage's own goroutine, so a loop that
// is short of time and its output form a pipeline. See journal/output-stage.md.

// maxDirectSends is the number of messages of one list that the stage writes itself. Further messages are written in
// parallel by the transport's goroutines.
const maxDirectSends = 2

// output is a worker's wakeup if pool is set, work of host.RunOutput if compute is set, or else a message.
type output struct {
	pool    *workerPool
	compute func(host.SendFunc)
	to      api.NodeID
	channel host.Channel
	parts   [][]byte
}

// outputStage runs the outputs of all passes in order. One goroutine at a time, the runner, does so.
type outputStage struct {
	loop *Loop
	// wakeup makes the stage's own goroutine the runner.
	wakeup, stopped chan struct{}
	nonLogBytes     atomic.Int64
	// running and directSendCount belong to the runner.
	running         []output
	directSendCount int

	mutex     sync.Mutex
	pending   []output
	hasRunner bool
}

var _ host.OutputStage = (*Loop)(nil)

// Send implements host.Host.
func (l *Loop) Send(to api.NodeID, channel host.Channel, parts ...[]byte) {
	l.owner.outputs = append(l.owner.outputs, output{to: to, channel: channel, parts: parts})
}

// QueueOutput implements host.OutputStage.
func (l *Loop) QueueOutput(work func(host.SendFunc)) {
	l.owner.outputs = append(l.owner.outputs, output{compute: work})
}

// Run implements host.Host.
func (l *Loop) Run(queue host.Queue, work, done func()) {
	if pool := &l.pools[queue]; pool.addTask(task{work, done}) {
		l.owner.outputs = append(l.owner.outputs, output{pool: pool})
	}
}

// GetNonLogBytes returns how much the machine has sent on other channels than host.ChannelReplication.
func (l *Loop) GetNonLogBytes() int64 { return l.output.nonLogBytes.Load() }

// addOutputs takes the outputs of a pass, and returns an empty list. startOwnGoroutine or runPending must follow.
func (s *outputStage) addOutputs(outputs []output) []output {
	if len(outputs) == 0 {
		return outputs
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.pending) == 0 {
		s.pending, outputs = outputs, s.pending
		return outputs
	}
	s.pending = append(s.pending, outputs...)
	clear(outputs)
	return outputs[:0]
}

// acquireForPending makes the caller the runner if there are outputs and there is none.
func (s *outputStage) acquireForPending() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasRunner || len(s.pending) == 0 {
		return false
	}
	s.hasRunner = true
	return true
}

// releaseIfIdle ends the caller's turn as the runner unless further outputs have arrived.
func (s *outputStage) releaseIfIdle() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasRunner = len(s.pending) > 0
	return !s.hasRunner
}

// startOwnGoroutine is runPending on the stage's own goroutine. It does not block.
func (s *outputStage) startOwnGoroutine() {
	if s.acquireForPending() {
		s.wakeup <- struct{}{}
	}
}

// runPending runs the outputs that have arrived so far, unless another goroutine is the runner.
func (s *outputStage) runPending() {
	if !s.acquireForPending() {
		return
	}
	s.runList()
	if !s.releaseIfIdle() {
		s.wakeup <- struct{}{}
	}
}

func (s *outputStage) runOwnGoroutine() {
	for {
		select {
		case <-s.stopped:
			return
		case <-s.wakeup:
		}
		for isIdle := false; !isIdle; isIdle = s.releaseIfIdle() {
			s.runList()
		}
	}
}

func (s *outputStage) runList() {
	s.mutex.Lock()
	s.running, s.pending = s.pending, s.running[:0]
	s.mutex.Unlock()
	s.directSendCount = maxDirectSends
	for i := 0; i < len(s.running) && !s.loop.isStopped.Load(); i++ {
		switch o := &s.running[i]; {
		case o.pool != nil:
			o.pool.activateWorker()
		case o.compute != nil:
			o.compute(s.send)
		default:
			s.send(o.to, o.channel, o.parts...)
		}
	}
	clear(s.running)
}

func (s *outputStage) send(to api.NodeID, channel host.Channel, parts ...[]byte) {
	for i := 0; i < len(parts) && channel != host.ChannelReplication; i++ {
		s.nonLogBytes.Add(int64(len(parts[i])))
	}
	if config := &s.loop.config; s.directSendCount > 0 && config.SendDirectly != nil {
		s.directSendCount--
		config.SendDirectly(to, channel, parts...)
	} else {
		config.Send(to, channel, parts...)
	}
}
