package eventloop

import (
	"time"

	"github.com/tervola/quorate/internal/host"
)

// A pass handles every queued event, and then calls Advance. One goroutine at a time, the owner, makes passes.
//
// Waking a goroutine makes the Go runtime wake an idle thread, which costs more than a typical pass. So a goroutine
// that brings an event to an idle loop, holds no lock and has nothing else to do becomes the owner itself: a peer's
// reader, a worker, the client poller or the alarm's goroutine. It hands over to the loop's own goroutine only if
// events keep arriving. A lightly loaded node thus works like one thread, and a busy one like a pipeline.
// See journal/thread-wakeups.md.

const (
	// maxBorrowedTime is how long after its first pass began a borrowed goroutine may start another.
	maxBorrowedTime = 200 * time.Microsecond
	// minPipelinedPassTime is about what it takes until a woken goroutine runs. The output of a shorter pass is done sooner
	// if the next pass waits for it.
	minPipelinedPassTime = 200 * time.Microsecond
	// maxSleep bounds how late a deadline is noticed after a suspend, which the alarm does not count.
	maxSleep = time.Second
	// An alarm that is early but at least minKeptDelay away stays as it is, because the deadline will probably change
	// again before then.
	minKeptDelay = 2 * time.Millisecond
)

// ownerState belongs to the owner.
type ownerState struct {
	machine host.Machine
	// events is the inbox of the current or last pass.
	events []event
	// arrivedAt describes the message in Receive.
	arrivedAt host.Time
	// alarmAt is the time that the alarm is set for; 0 after its expiry.
	alarmAt host.Time
	// isDue says that the deadline of the last Advance had already passed.
	isDue bool
	// outputs holds those of the current pass.
	outputs []output
	// deferred holds the tasks of RunAfterPass.
	deferred []func()
}

// runOwnGoroutine is the owner at first, and after each wakeup.
func (l *Loop) runOwnGoroutine() {
	for !l.isStopped.Load() {
		start, end := l.runPass()
		runTasks(l.takeDeferred(nil))
		if l.releaseIfIdle() {
			l.output.runPending()
			<-l.wakeup
		} else {
			l.startOutput(end - start)
		}
	}
}

// startOutput follows a pass of passTime if the owner continues with another.
func (l *Loop) startOutput(passTime time.Duration) {
	start := l.Now()
	if passTime < minPipelinedPassTime {
		l.output.runPending()
	} else {
		l.output.startOwnGoroutine()
	}
	l.busyTime.Add(int64(l.Now() - start))
}

func (l *Loop) watchAlarm() {
	for l.alarm.Wait() {
		l.mutex.Lock()
		l.hasAlarmExpired = true
		l.mutex.Unlock()
		l.RunPending()
	}
}

// RunPending handles the queued events on the calling goroutine, unless another one is already doing so.
// The caller must hold no lock, and must not be inside any machine.
func (l *Loop) RunPending() {
	if !l.acquireForPending() {
		return
	}
	start, tasks := l.Now(), make([]func(), 0, 4)
	for {
		passStart, end := l.runPass()
		tasks = l.takeDeferred(tasks)
		if l.releaseIfIdle() {
			break
		}
		if end-start >= maxBorrowedTime || l.isStopped.Load() {
			l.wakeup <- struct{}{}
			break
		}
		l.startOutput(end - passStart)
	}
	l.output.runPending()
	runTasks(tasks)
}

// RunAfterPass has the owner run task after this pass. A borrowed goroutine releases the loop first, so task costs no wakeup
// and delays no other pass. Only the machine may call it, and task must not use the machine's state.
func (l *Loop) RunAfterPass(task func()) { l.owner.deferred = append(l.owner.deferred, task) }

// takeDeferred moves the deferred tasks to the end of tasks.
func (l *Loop) takeDeferred(tasks []func()) []func() {
	tasks = append(tasks, l.owner.deferred...)
	clear(l.owner.deferred)
	l.owner.deferred = l.owner.deferred[:0]
	return tasks
}

func runTasks(tasks []func()) {
	for _, task := range tasks {
		task()
	}
}

// wakeForPending is RunPending on the loop's own goroutine. It does not block, and is safe on any goroutine.
func (l *Loop) wakeForPending() {
	if l.acquireForPending() {
		l.wakeup <- struct{}{}
	}
}

// acquireForPending makes the caller the owner if a pass is needed and there is none.
func (l *Loop) acquireForPending() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isIdle || !l.needsPassLocked() {
		return false
	}
	l.isIdle = false
	return true
}

// releaseIfIdle ends the caller's ownership unless another pass is needed.
func (l *Loop) releaseIfIdle() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isIdle = !l.owner.isDue && !l.needsPassLocked()
	return l.isIdle
}

func (l *Loop) needsPassLocked() bool {
	return len(l.inbox) > 0 || l.hasAlarmExpired || l.isStopped.Load()
}

func (l *Loop) runPass() (start, end host.Time) {
	o := &l.owner
	l.takeEvents()
	start = l.Now()
	for i := 0; i < len(o.events) && !l.isStopped.Load(); i++ {
		e := &o.events[i]
		o.arrivedAt = e.arrivedAt
		if e.call != nil {
			e.call()
		} else {
			o.machine.Receive(e.from, e.channel, e.payload)
		}
	}
	clear(o.events)
	if l.isStopped.Load() {
		return start, start
	}
	deadline := o.machine.Advance()
	o.outputs = l.output.addOutputs(o.outputs)
	end = l.Now()
	l.busyTime.Add(int64(end - start))
	o.isDue = deadline <= end
	if !o.isDue {
		l.setAlarm(min(deadline, end+maxSleep), end)
	}
	return start, end
}

// takeEvents exchanges the inbox with the owner's events.
func (l *Loop) takeEvents() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.owner.events, l.inbox = l.inbox, l.owner.events[:0]
	if l.hasAlarmExpired {
		l.hasAlarmExpired = false
		l.owner.alarmAt = 0
	}
	clear(l.inboxBytes[:])
	l.drained.Broadcast()
}

func (l *Loop) setAlarm(deadline, now host.Time) {
	alarmAt := l.owner.alarmAt
	if alarmAt == deadline || (now+minKeptDelay <= alarmAt && alarmAt < deadline) {
		return
	}
	l.owner.alarmAt = deadline
	l.alarm.Set(deadline - now)
}
