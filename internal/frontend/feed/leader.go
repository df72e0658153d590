package feed

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/feed/cursor"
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
}

// checkLeader returns a refusal unless the node reaches the leader and follows its log.
func (f *Feed) checkLeader(ctx context.Context) error {
	response, err := f.cluster.Execute(ctx, &api.Request{Kind: api.KindPosition})
	if err != nil {
		return err
	}
	mark := &f.lagMark
	mark.mutex.Lock()
	defer mark.mutex.Unlock()
	applied := f.store.GetApplied()
	if !applied.Less(mark.position) {
		mark.position = response.Version
		mark.markedAt = time.Now()
	} else if time.Since(mark.markedAt) >= lagTimeout {
		return cursor.NewBehindError(mark.position, applied)
	}
	return nil
}

// checkLeaderForWaits fails every wait if checkLeader does. One call serves all consumers.
func (f *Feed) checkLeaderForWaits() {
	err := f.checkLeader(context.Background())
	set := &f.waitSet
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.isCheckingLeader = false
	set.leaderCheckedAt = time.Now()
	if refusal, isRefusal := errors.AsType[*api.Error](err); err == nil || (isRefusal && refusal.IsOverload()) {
		return
	}
	for tableName, wait := range set.waits {
		wait.err = err
		set.endWait(tableName)
	}
}
