package engine

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/telemetry"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/scope"
)

// majorityStallTimeout is how long the safe index may stand still. Idle probes move it several times a second.
const majorityStallTimeout = 1500 * time.Millisecond

const majorityLacksSpace = "no majority of the data nodes has free space"

// writeOutage is the leader's record of a fault that stops writes on every node. Overload is not one.
type writeOutage struct {
	// cause is empty while writes can commit.
	cause string
	// spaceRefusal is not nil while more than half of the data nodes lack disk space.
	spaceRefusal    *api.Error
	memoryExhausted api.NodeSet
	// With an even number of data nodes, half of them can move the safe index while no majority confirms.
	safe, majority indexWatch
	// interval is open while its StartMillis is not 0. reported is what the telemetry has of it.
	interval, reported telemetry.Outage
}

// indexWatch tells how long an index has stood still.
type indexWatch struct {
	index     uint64
	changedAt host.Time
}

func (w *indexWatch) checkStall(now host.Time, index uint64) (isStalled bool) {
	if w.changedAt == 0 || w.index != index {
		w.index = index
		w.changedAt = now
	}
	return w.isStalled(now)
}

func (w *indexWatch) isStalled(now host.Time) bool { return now-w.changedAt > majorityStallTimeout }

func (l *leader) checkOutage(now host.Time) {
	outage := &l.outage
	if outage.safe.changedAt != 0 && outage.safe.isStalled(now) {
		// If this process was paused, confirmations may already have ended the stall.
		l.beginOutage(now - outage.safe.changedAt)
	}
	isSafeIndexStalled := outage.safe.checkStall(now, l.grants.SafeIndex)
	dataNodes := l.engine.view.State.GetTopology().GetNodes()
	isMajorityStalled := outage.majority.checkStall(now, scope.NewBaseRule(dataNodes).FindIndex(&l.progress.Durable,
		dataNodes))
	l.sequencer.DiskFullNodes = l.progress.GetDiskFull(now)
	outage.memoryExhausted = l.progress.GetMemoryExhausted(now)
	outage.spaceRefusal = l.checkReplicaSpace(dataNodes)
	refusal := l.findWriteRefusal()
	switch {
	case refusal != nil && refusal == outage.spaceRefusal:
		outage.cause = majorityLacksSpace + l.explainLags(now)
	case refusal != nil:
		outage.cause = refusal.Message
	case !isSafeIndexStalled && isMajorityStalled:
		outage.cause = l.explainHalfOutage(now)
	case !isSafeIndexStalled:
		outage.cause = ""
	case l.inheritance != nil:
		outage.cause = fmt.Sprintf(
			"waiting for %s to catch up: it has restarted, and may have lost writes that it acknowledged",
			l.engine.view.State.FormatNodes(l.inheritance.FindAwaited()))
	default:
		outage.cause = "no majority of the data nodes confirms writes" + l.explainLags(now)
	}
	if outage.cause != "" {
		var age time.Duration
		if isMajorityStalled {
			age = now - outage.majority.changedAt
		}
		l.beginOutage(age)
		outage.interval.Cause = cmp.Or(outage.interval.Cause, outage.cause)
	}
	l.reportOutage(now)
}

// findFailoverStart returns the start of the outage that a new leader inherits, or 0 for a cluster's first leader. A
// cluster's first frames have no time, so without a later one the outage starts when this node first knew a leader.
func (e *Engine) findFailoverStart(now host.Time) (unixMillis int64) {
	if e.log.MaxUnixMillis != 0 || e.view.State.Epoch == 1 {
		return e.log.MaxUnixMillis
	}
	return e.readEventTime().Add(e.firstLeaderAt - now).UnixMilli()
}

// beginOutage opens an interval that has lasted for age, unless one is open.
func (l *leader) beginOutage(age time.Duration) {
	if l.outage.interval.StartMillis == 0 {
		l.outage.interval = telemetry.Outage{StartMillis: l.engine.readEventTime().Add(-age).UnixMilli()}
	}
}

// reportOutage passes the open interval to the telemetry, and ends it if writes can commit. One that has served and lost
// its lease reports nothing, because a successor may serve. If none does, the next one's interval covers the time.
func (l *leader) reportOutage(now host.Time) {
	outage := &l.outage
	if outage.interval.StartMillis == 0 || (l.isServing && !l.hasLease(now)) {
		return
	}
	current := outage.interval
	if l.isServing && outage.cause == "" {
		current.EndMillis = max(l.engine.readEventTime().UnixMilli(), current.StartMillis+1)
		outage.interval = telemetry.Outage{}
	}
	if current != outage.reported {
		outage.reported = current
		l.engine.config.Telemetry.AddOutage(current)
	}
}

// explainHalfOutage returns "" if every table's default scope can do with half of the data nodes.
func (l *leader) explainHalfOutage(now host.Time) string {
	table := l.sequencer.FindRefusedTable()
	if table == "" {
		return ""
	}
	return fmt.Sprintf("only half of the data nodes confirm writes, which is too few for the default scope of table %q%s",
		table, l.explainLags(now))
}

// findWriteRefusal returns the reason to refuse every write, or nil.
func (l *leader) findWriteRefusal() *api.Error {
	switch {
	case l.engine.lacksDiskSpace():
		return errDiskFull
	case l.batcher.unreplicated.Bytes > l.engine.config.Options.MaxUnreplicatedBytes:
		return errUnreplicated
	case l.placement.backlogWait != nil:
		return l.placement.backlogWait.refusal
	}
	return cmp.Or(l.outage.spaceRefusal, l.findMemoryRefusal())
}

// mayExpireInReserve reports whether only a reserve of disk space can be the cause of a refusal.
func (l *leader) mayExpireInReserve() bool {
	return !l.engine.log.IsDiskFull() && l.placement.backlogWait == nil &&
		l.batcher.unreplicated.Bytes <= l.engine.config.Options.MaxUnreplicatedBytes
}

// checkReplicaSpace refuses writes before a majority stops following the log, at half of its reserve. No later leader
// could start its epoch then, so a failover would also stop reads and table drops.
func (l *leader) checkReplicaSpace(dataNodes api.NodeSet) *api.Error {
	full := l.sequencer.DiskFullNodes & dataNodes
	if 2*full.Count() <= dataNodes.Count() {
		return nil
	}
	return api.Errorf(api.CodeRefused, "%s: the disk is full on %s", majorityLacksSpace,
		l.engine.view.State.FormatNodes(full))
}

func (l *leader) explainLags(now host.Time) (text string) {
	for node := range l.tracker.Nodes.All() {
		if cause := l.progress.ExplainLag(now, node); cause != "" {
			text += fmt.Sprintf("; %s: %s", l.engine.view.State.GetNodeName(node), cause)
		}
	}
	return text
}
