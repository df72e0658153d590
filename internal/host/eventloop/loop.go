// Package eventloop implements host.Host with goroutines and the system's clocks.
package eventloop

import (
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/alarm"
	"github.com/tervola/quorate/internal/host"
)

const (
	// maxInboxBytes bounds each channel separately, so that requests never delay confirmations.
	maxInboxBytes = 32 << 20
	// eventOverheadBytes charges the inbox for an event's bookkeeping.
	eventOverheadBytes = 64
)

// Config holds a Loop's dependencies. Its functions are safe for concurrent use.
type Config struct {
	Send func(to api.NodeID, channel host.Channel, parts ...[]byte)
	// SendDirectly, if set, is a Send that may spend the caller's time to spare another goroutine's wakeup.
	SendDirectly func(to api.NodeID, channel host.Channel, parts ...[]byte)
	Fail         func(err error)
	CountEvent   func(name string)
	// GetNetworkBacklog implements the method of host.Host.
	GetNetworkBacklog func(to api.NodeID, channel host.Channel) (byteCount int)
	// RunWork calls work on a worker goroutine. It may measure or delay it.
	RunWork func(queue host.Queue, work func())
	Logger  *slog.Logger
	// Clock is shared by the loops of one node. If it is nil, the loop follows the system.
	Clock *Clock
}

// event is a call or a prepared message if call is set, and otherwise a message.
type event struct {
	call      func()
	payload   []byte
	from      api.NodeID
	channel   host.Channel
	arrivedAt host.Time
}

// Loop drives one host.Machine: it handles every queued event, then calls Advance.
type Loop struct {
	config Config
	pools  [host.QueueCount]workerPool
	alarm  *alarm.Alarm
	// wakeup passes the ownership to the loop's own goroutine.
	wakeup     chan struct{}
	goroutines sync.WaitGroup
	isStopped  atomic.Bool
	busyTime   atomic.Int64
	owner      ownerState
	output     outputStage
	// preparer is set by Start if the machine is one.
	preparer atomic.Pointer[host.Preparer]

	mutex      sync.Mutex
	inbox      []event
	inboxBytes [host.ChannelCount]int
	// drained is signalled when the inbox is emptied or the loop stops.
	drained sync.Cond
	// isIdle says that the loop has started and has no owner. Its own goroutine ends as the owner, so that is final.
	isIdle bool
	// hasAlarmExpired is true from the alarm's expiry until the next pass takes the inbox.
	hasAlarmExpired bool
}

var _ host.Host = (*Loop)(nil)

// New returns a Loop that queues events until Start. The caller must call Close.
func New(config Config) (*Loop, error) {
	deadlineAlarm, err := alarm.New()
	if err != nil {
		return nil, err
	}
	config.Clock = cmp.Or(config.Clock, new(Clock))
	l := &Loop{config: config, alarm: deadlineAlarm, wakeup: make(chan struct{}, 1)}
	l.output.wakeup, l.output.stopped = make(chan struct{}, 1), make(chan struct{})
	l.drained.L = &l.mutex
	l.output.loop = l
	for queue := range host.QueueCount {
		l.pools[queue].limit = workerLimits[queue]
		l.pools[queue].wakeLoop, l.pools[queue].runLoop = l.wakeForPending, l.RunPending
		l.pools[queue].runTask = func(t task) {
			config.RunWork(queue, t.work)
			if t.done != nil {
				l.queueCall(t.done)
			}
		}
	}
	return l, nil
}

// Start begins to drive machine.
func (l *Loop) Start(machine host.Machine) {
	l.owner.machine = machine
	if preparer, isPreparer := machine.(host.Preparer); isPreparer {
		l.preparer.Store(&preparer)
	}
	l.goroutines.Go(l.runOwnGoroutine)
	l.goroutines.Go(l.watchAlarm)
	l.goroutines.Go(l.output.runOwnGoroutine)
}

// Stop makes the loop discard its events, its output and the work that has not started. It does not block.
func (l *Loop) Stop() {
	l.mutex.Lock()
	if !l.isStopped.Swap(true) {
		close(l.output.stopped)
	}
	l.inbox = nil
	l.drained.Broadcast()
	l.mutex.Unlock()
	l.wakeForPending()
	for queue := range l.pools {
		l.pools[queue].close()
	}
}

// Close stops the loop, and waits for the machine and for running work.
func (l *Loop) Close() {
	l.Stop()
	l.alarm.Close()
	l.goroutines.Wait()
	for queue := range l.pools {
		l.pools[queue].workers.Wait()
	}
}

// Post runs call inside the machine. It does not block, and is safe on any goroutine.
func (l *Loop) Post(call func()) {
	l.queueCall(call)
	l.wakeForPending()
}

// PostAndRun is Post for a caller that may make the pass itself, as in RunPending.
func (l *Loop) PostAndRun(call func()) {
	l.queueCall(call)
	l.RunPending()
}

func (l *Loop) queueCall(call func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.addEvent(event{call: call})
}

// Deliver passes a message to the machine. It blocks while the inbox is full.
func (l *Loop) Deliver(from api.NodeID, channel host.Channel, payload []byte) {
	l.QueueMessage(from, channel, payload)
	l.wakeForPending()
}

// QueueMessage is Deliver for a caller that will call RunPending after its last message.
func (l *Loop) QueueMessage(from api.NodeID, channel host.Channel, payload []byte) {
	message := event{from: from, channel: channel, payload: payload, arrivedAt: l.Now()}
	if preparer := l.preparer.Load(); preparer != nil && !l.isStopped.Load() {
		message.call = (*preparer).Prepare(from, channel, payload)
	}
	l.queueEvent(message, len(payload))
}

// QueueDecoded is QueueMessage for a message of byteCount bytes that the caller has decoded. prepare takes the place of
// host.Preparer.Prepare, and does not return nil.
func (l *Loop) QueueDecoded(channel host.Channel, byteCount int, prepare func() (receive func())) {
	if l.isStopped.Load() {
		return
	}
	message := event{channel: channel, arrivedAt: l.Now()}
	message.call = prepare()
	l.queueEvent(message, byteCount)
}

func (l *Loop) queueEvent(message event, byteCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.inboxBytes[message.channel] >= maxInboxBytes && !l.isStopped.Load() {
		if l.isIdle {
			l.isIdle = false
			l.wakeup <- struct{}{}
		}
		l.drained.Wait()
	}
	l.inboxBytes[message.channel] += byteCount + eventOverheadBytes
	l.addEvent(message)
}

// GetArrivalTime returns when Deliver got the message that the machine is receiving.
func (l *Loop) GetArrivalTime() host.Time { return l.owner.arrivedAt }

// GetBusyTime returns the total time spent inside the machine.
func (l *Loop) GetBusyTime() time.Duration { return time.Duration(l.busyTime.Load()) }

func (l *Loop) addEvent(e event) {
	if !l.isStopped.Load() {
		l.inbox = append(l.inbox, e)
	}
}

// Now implements host.Host. All loops of a node share one clock.
func (l *Loop) Now() host.Time { return l.config.Clock.Now() }

// WallTime implements host.Host.
func (l *Loop) WallTime() time.Time { return l.config.Clock.WallTime() }

// GetNetworkBacklog implements host.Host.
func (l *Loop) GetNetworkBacklog(to api.NodeID, channel host.Channel) int {
	return l.config.GetNetworkBacklog(to, channel)
}

// Fail implements host.Host. The machine receives no further call.
func (l *Loop) Fail(err error) {
	l.Stop()
	l.config.Fail(err)
}

// CountEvent implements host.Host.
func (l *Loop) CountEvent(name string) { l.config.CountEvent(name) }

// Logger implements host.Host.
func (l *Loop) Logger() *slog.Logger { return l.config.Logger }
