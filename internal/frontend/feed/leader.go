package feed

import (
	"context"
	"sync"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
)

// A node that is cut off from the leader, or does not apply its log, has no changes to report, just as if the tables
// were idle. So it asks the leader before it reports an idle feed, and repeatedly while consumers are blocked.

const (
	leaderCheckInterval = 500 * time.Millisecond
	// lagTimeout is how long the node may take to apply what the leader has logged. It equals the wait for a leader.
	lagTimeout = 4500 * time.Millisecond
)

// lagMark is a position of the leader, which the node must apply within lagTimeout of markedAt.
type lagMark struct {
	mutex    sync.Mutex
	position api.Position
	markedAt time.Time
	// checkedAt is when checkLag last asked the leader.
	checkedAt time.Time
	// behindSince is when the first of successive positions became overdue, or zero. isOverdue is for the current one.
	behindSince time.Time
	isOverdue   bool
	// overdueTimer sets isOverdue even if no consumer reads before the node has applied position.
	overdueTimer *time.Timer
	// isRefreshing says that refreshLagMark awaits the leader, and refreshedAt when it last finished.
	isRefreshing bool
	refreshedAt  time.Time
}

// checkLeader returns a refusal unless the node reaches the leader and follows its log.
func (f *Feed) checkLeader(ctx context.Context) error {
	response, err := f.cluster.Execute(ctx, &api.Request{Kind: api.KindPosition})
	if err != nil {
		return err
	}
	f.markLeaderPosition(response.Version)
	return f.checkLagMark()
}

// markLeaderPosition replaces the lagMark's position, if the node has applied that.
func (f *Feed) markLeaderPosition(position api.Position) {
	mark := &f.lagMark
	mark.mutex.Lock()
	defer mark.mutex.Unlock()
	if applied := f.store.GetApplied(); !applied.Less(mark.position) {
		_ = f.checkApplied(applied) // It ends behindSince, unless the previous position was overdue.
		mark.position, mark.isOverdue = position, false
		mark.markedAt = time.Now()
		if mark.overdueTimer == nil {
			mark.overdueTimer = time.AfterFunc(lagTimeout, func() { _ = f.checkBehindSince() })
		} else {
			mark.overdueTimer.Reset(lagTimeout)
		}
	}
}

// checkLagMark returns a refusal if the lagMark's position is overdue.
func (f *Feed) checkLagMark() error {
	f.lagMark.mutex.Lock()
	defer f.lagMark.mutex.Unlock()
	return f.checkApplied(f.store.GetApplied())
}

// checkApplied requires the mutex of the lagMark.
func (f *Feed) checkApplied(applied api.Position) error {
	m := &f.lagMark
	if applied.Less(m.position) && time.Since(m.markedAt) >= lagTimeout {
		m.isOverdue = true
		if m.behindSince.IsZero() {
			m.behindSince = m.markedAt.Add(lagTimeout)
		}
		return f.store.newBehindError(m.position, applied)
	}
	if !applied.Less(m.position) && !m.isOverdue {
		m.behindSince = time.Time{}
	}
	return nil
}

// checkLag is checkLeader for an empty page whose cursor has moved over the writes of other tables. A node that is far
// behind gives those too. It asks the leader at most once per leaderCheckInterval.
func (f *Feed) checkLag(ctx context.Context) error {
	mark := &f.lagMark
	mark.mutex.Lock()
	isDue, err := time.Since(mark.checkedAt) >= leaderCheckInterval, f.checkApplied(f.store.GetApplied())
	if isDue {
		mark.checkedAt = time.Now()
	}
	mark.mutex.Unlock()
	if isDue && err == nil {
		err = f.checkLeader(ctx)
	}
	if isOverload(err) {
		return nil
	}
	return err
}

// checkBehindSince returns a refusal if the node became behind at least accessTimeout ago, and has applied no position
// of the leader in time since.
func (f *Feed) checkBehindSince() error {
	mark := &f.lagMark
	mark.mutex.Lock()
	defer mark.mutex.Unlock()
	applied := f.store.GetApplied()
	_ = f.checkApplied(applied)
	if mark.behindSince.IsZero() || time.Since(mark.behindSince) < f.accessTimeout {
		return nil
	}
	return f.store.newBehindError(mark.position, applied)
}

// checkLagDuration refuses a page with changes once the node has been behind for accessTimeout.
func (f *Feed) checkLagDuration(ctx context.Context) error {
	if f.accessTimeout == 0 {
		return nil
	}
	if f.checkBehindSince() == nil {
		f.refreshLagMark()
		return nil
	}
	// The node may have caught up since the last page. It proves that by applying a new position of the leader.
	if err := f.checkLeader(ctx); isOverload(err) {
		return nil
	} else if err != nil {
		return err
	}
	for deadline := time.Now().Add(applyTimeout); ; {
		if err := f.checkBehindSince(); err == nil || !time.Now().Before(deadline) || !sleep.For(ctx, pollInterval) {
			return err
		}
	}
}

// refreshLagMark asks the leader in the background, because a node that is cut off must serve its changes without delay.
func (f *Feed) refreshLagMark() {
	mark := &f.lagMark
	mark.mutex.Lock()
	defer mark.mutex.Unlock()
	if !mark.isRefreshing && time.Since(mark.refreshedAt) >= leaderCheckInterval {
		mark.isRefreshing = true
		go func() {
			_ = f.checkLeader(context.Background()) // Without a leader, the access check refuses after accessTimeout.
			mark.mutex.Lock()
			defer mark.mutex.Unlock()
			mark.isRefreshing, mark.refreshedAt = false, time.Now()
		}()
	}
}

func isOverload(err error) bool { return api.GetErrorReason(err) == api.ErrorOverload }

// checkLeaderForWaits fails every wait if checkLeader does. One call serves all consumers.
func (f *Feed) checkLeaderForWaits() {
	err := f.checkLeader(context.Background())
	set := &f.waitSet
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.isCheckingLeader = false
	set.leaderCheckedAt = time.Now()
	if err == nil || isOverload(err) {
		return
	}
	for key, wait := range set.waits {
		wait.err = err
		set.endWait(key)
	}
}
