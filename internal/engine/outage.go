package engine

import (
	"fmt"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

const (
	outageCheckInterval = 100 * time.Millisecond
	// majorityStallTimeout is how long the safe index may stand still. Idle probes move it several times a second.
	majorityStallTimeout = 1500 * time.Millisecond
)

// writeOutage is the leader's record of a fault that stops writes on every node. Overload is not one.
type writeOutage struct {
	// cause is empty while writes can commit.
	cause   string
	checkAt host.Time
	// safeIndex has had its value since safeIndexAt.
	safeIndex   uint64
	safeIndexAt host.Time
}

func (l *leader) checkOutage(now host.Time) {
	outage := &l.outage
	if now < outage.checkAt {
		return
	}
	outage.checkAt = now + outageCheckInterval
	if outage.safeIndexAt == 0 || outage.safeIndex != l.grants.SafeIndex {
		outage.safeIndex, outage.safeIndexAt = l.grants.SafeIndex, now
	}
	l.sequencer.DiskFullNodes = l.progress.GetDiskFull(now)
	refusal := l.findWriteRefusal()
	switch {
	case refusal != nil:
		outage.cause = refusal.Message
	case now-outage.safeIndexAt <= majorityStallTimeout:
		outage.cause = ""
	case l.inheritance != nil:
		outage.cause = fmt.Sprintf("waiting for %s to catch up: it has restarted, and may have lost writes that it acknowledged",
			l.engine.view.State.FormatNodes(l.inheritance.FindAwaited()))
	default:
		outage.cause = "no majority of the data nodes confirms writes" + l.explainLags(now)
	}
}

// findWriteRefusal returns the reason to refuse every write, or nil.
func (l *leader) findWriteRefusal() *api.Error {
	switch {
	case l.engine.lacksDiskSpace():
		return errDiskFull
	case l.batcher.unreplicated.Bytes > l.engine.config.Options.MaxUnreplicatedBytes:
		return errUnreplicated
	}
	return nil
}

func (l *leader) explainLags(now host.Time) (text string) {
	for node := range l.tracker.Nodes.All() {
		if cause := l.progress.ExplainLag(now, node); cause != "" {
			text += fmt.Sprintf("; %s: %s", l.engine.view.State.GetNodeName(node), cause)
		}
	}
	return text
}
