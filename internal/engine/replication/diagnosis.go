package replication

import (
	"fmt"
	"math"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/replicastate"
	"github.com/tervola/quorate/internal/host"
)

const (
	// transferSampleInterval is the minimum period over which a status compares rates.
	transferSampleInterval = time.Second
	// maxHealthyApplyLag is how far a streaming replica's store may be behind the leader's.
	maxHealthyApplyLag = 2 * time.Second
)

// transferSample holds the leader's and a replica's Log.appendedBytes at one time.
type transferSample struct {
	at                           host.Time
	appendedBytes, receivedBytes int64
	// remainingBytes is the log that the replica lacks, and unappliedBytes that which only the leader has applied. Counts of
	// entries would say little of the time left, since their sizes differ a thousandfold.
	remainingBytes, unappliedBytes float64
}

func (r *replica) estimateRemainingBytes(log *Log) float64 {
	return log.frameTimes.estimateBytesAfter(r.Received)
}

func (r *replica) estimateUnappliedBytes(log *Log) float64 {
	return max(log.frameTimes.estimateBytesAfter(r.Applied)-log.frameTimes.estimateBytesAfter(log.Applied.Index), 0)
}

// sampleTransfer keeps two samples, of which the first is at least transferSampleInterval older than the second.
// A restart discards them, since an outage says nothing about the rate that follows it.
func (p *Progress) sampleTransfer(now host.Time, r *replica, shouldRestart bool) {
	sample := transferSample{
		now, p.log.appendedBytes, int64(r.ReceivedBytes), r.estimateRemainingBytes(p.log), r.estimateUnappliedBytes(p.log),
	}
	switch {
	case shouldRestart:
		r.samples = [2]transferSample{1: sample}
	case now-r.samples[1].at >= transferSampleInterval:
		r.samples = [2]transferSample{r.samples[1], sample}
	}
}

// copySample is the progress of a replica's copy of one checkpoint at one time.
type copySample struct {
	at                           host.Time
	stagedBytes, checkpointBytes uint64
}

// sampleCopy keeps the first sample of each checkpoint.
func (r *replica) sampleCopy(now host.Time) {
	if r.CheckpointBytes != r.copyStart.checkpointBytes || r.StagedBytes < r.copyStart.stagedBytes {
		r.copyStart = copySample{now, r.StagedBytes, r.CheckpointBytes}
	}
}

func (p *Progress) explainCopy(now host.Time, r *replica) string {
	text := fmt.Sprintf("copying a checkpoint from %s, because no source retains its next entry: %.1f of %.1f MB",
		p.state.GetNodeName(r.Source), float64(r.StagedBytes)/1e6, float64(r.CheckpointBytes)/1e6)
	if r.LackingBytes > 0 {
		return fmt.Sprintf("%s; it waits for %.1f MB more of free disk space", text, float64(r.LackingBytes)/1e6)
	}
	elapsed, copiedBytes := now-r.copyStart.at, float64(r.StagedBytes-r.copyStart.stagedBytes)
	if elapsed < transferSampleInterval || copiedBytes == 0 {
		return text
	}
	rate := copiedBytes / elapsed.Seconds()
	return fmt.Sprintf("%s at %.1f MB/s, %s", text, rate/1e6,
		formatTimeLeft((float64(r.CheckpointBytes)-float64(r.StagedBytes))/rate))
}

func (p *Progress) explainApply(now host.Time, r *replica) string {
	first, unappliedCount := r.samples[0], p.log.Applied.Index-min(r.Applied, p.log.Applied.Index)
	timeLeft := estimateTimeLeft(now-first.at, first.unappliedBytes, r.estimateUnappliedBytes(p.log))
	return fmt.Sprintf("it has the log, and still has to apply %d entries%s", unappliedCount, timeLeft)
}

// estimateTimeLeft returns a suffix for a backlog that has fallen from firstBytes to byteCount within elapsed, or else "".
func estimateTimeLeft(elapsed time.Duration, firstBytes, byteCount float64) string {
	if byteCount >= firstBytes {
		return ""
	}
	return ", " + formatTimeLeft(elapsed.Seconds()*byteCount/(firstBytes-byteCount))
}

func formatTimeLeft(seconds float64) string {
	const maxSeconds = 1e9 // A time.Duration holds it.
	return fmt.Sprintf("%v left", time.Duration(math.Ceil(min(seconds, maxSeconds)))*time.Second)
}

// GetStatus describes one node.
func (p *Progress) GetStatus(now host.Time, node api.NodeID) api.ReplicaStatus {
	r := &p.replicas[node]
	lag, isLagKnown := p.measureLag(now, node)
	status := api.ReplicaStatus{
		Name: r.member.Name, State: "streaming", DurableIndex: r.Durable, AppliedIndex: r.Applied,
		LagMillis: api.ConvertToMillis(lag), LagUnknown: !isLagKnown, Detail: p.ExplainLag(now, node),
		DiskFull: p.GetDiskFull(now).Contains(node), ReadReplica: r.isReadReplica(),
	}
	if status.ReadReplica && p.states.IsReachable(now, node) {
		status.Source = p.state.GetNodeName(r.Source)
	}
	if p.states.IsReachable(now, node) {
		status.StoreCold = r.Memory.IsStoreCold
		if r.Memory.Level != api.MemoryNormal {
			status.MemoryLevel = r.Memory.Level.String()
		}
	}
	switch {
	case node == p.state.Leader:
		status.State = "leader"
	case !p.states.WasHeard(node) && p.states.GetEpochAge(now) <= replicastate.SilenceTimeout:
		status.State = "unknown"
	case !p.states.IsReachable(now, node):
		status.State = "unreachable"
	case r.Rebuilding:
		status.State = "rebuilding"
	case p.states.GetState(node) == replicastate.CatchingUp || !r.member.CaughtUp || lag > replicastate.MaxLiveLag:
		status.State = "catching_up"
	case p.measureApplyLag(r) > maxHealthyApplyLag:
		status.State = "catching_up"
		status.Applying = true
		status.Detail = p.explainApply(now, r)
	}
	return status
}

// measureLag returns the age of the oldest entry that node lacks. If isKnown is false, that is a lower bound.
//
// The tracker's lag starts again with each epoch, and is the epoch's age for a node that counts toward no rule.
func (p *Progress) measureLag(now host.Time, node api.NodeID) (lag time.Duration, isKnown bool) {
	r := &p.replicas[node]
	if r.member.CaughtUp {
		lag = p.states.GetLag(now, node)
	}
	if !p.states.WasHeard(node) || r.Rebuilding {
		return lag, false
	}
	history := p.state.History
	if r.Durable >= p.log.Durable.Index || (r.member.CaughtUp && r.Durable+1 >= history[len(history)-1].FirstIndex) {
		return lag, true
	}
	age, isKnown := p.log.frameTimes.findAge(r.Durable + 1)
	return max(lag, age), isKnown
}

// measureApplyLag returns how much longer ago than the leader's the replica's next entry to apply was logged, or less.
func (p *Progress) measureApplyLag(r *replica) time.Duration {
	if r.Applied >= p.log.Applied.Index {
		return 0
	}
	age, _ := p.log.frameTimes.findAge(r.Applied + 1)
	leaderAge, _ := p.log.frameTimes.findAge(p.log.Applied.Index)
	return age - leaderAge
}

// GetDiskFull returns the reachable nodes that lack disk space.
func (p *Progress) GetDiskFull(now host.Time) (nodes api.NodeSet) {
	for node := range p.recipients.All() {
		if p.replicas[node].IsDiskFull && p.states.IsReachable(now, node) {
			nodes = nodes.With(node)
		}
	}
	return nodes
}

// ExplainLag says why node is behind, or why the leader keeps the replicas behind, or returns "".
func (p *Progress) ExplainLag(now host.Time, node api.NodeID) string {
	r := &p.replicas[node]
	lag, _ := p.measureLag(now, node)
	isReachable := p.states.IsReachable(now, node)
	switch {
	case isReachable && r.IsDiskFull && r.LackingBytes == 0:
		return "its disk is full"
	case isReachable && r.Rebuilding:
		return p.explainCopy(now, r)
	case lag <= replicastate.MaxLiveLag && node == p.state.Leader:
		return p.explainSaturation(now, p.SelectLinkLimited(now))
	case lag <= replicastate.MaxLiveLag:
		return ""
	case !isReachable:
		return "not confirming: the leader does not hear from it"
	case node == p.state.Leader:
		return "its disk is slow"
	case r.AwaitsControlState:
		return "waiting for the control state that the next entries need"
	}
	return p.explainTransfer(now, r, lag, p.SelectLinkLimited(now).Contains(node))
}

func (p *Progress) explainTransfer(now host.Time, r *replica, lag time.Duration, isLinkLimited bool) string {
	source, first := p.state.GetNodeName(r.Source), r.samples[0]
	if first.at == 0 {
		return "catching up from " + source
	}
	seconds := (now - first.at).Seconds()
	appendRate := float64(p.log.appendedBytes-first.appendedBytes) / seconds
	receiveRate := float64(int64(r.ReceivedBytes)-first.receivedBytes) / seconds
	var cause, timeLeft string
	switch {
	case r.IsDiskSlow && now-r.advancedAt > transferSampleInterval:
		cause = "not confirming: its disk has stalled"
	case lag <= 3*r.WriteDuration:
		cause = fmt.Sprintf("its disk takes %v for a write", r.WriteDuration.Round(time.Millisecond))
	case isLinkLimited:
		cause = "probably waiting for the link or the CPU of the leader " + p.state.GetNodeName(p.state.Leader)
		timeLeft = estimateTimeLeft(now-first.at, first.remainingBytes, r.estimateRemainingBytes(p.log))
	case receiveRate > appendRate:
		cause = "catching up from " + source
		timeLeft = estimateTimeLeft(now-first.at, first.remainingBytes, r.estimateRemainingBytes(p.log))
	case r.IsDiskSlow:
		cause = "its disk is slower than the write rate"
	case receiveRate == 0:
		cause = "not confirming: it receives nothing from " + source
	default:
		cause = "its link from " + source + " is slower than the write rate"
	}
	return fmt.Sprintf("%s: lag %v, confirming %.2f MB/s of %.2f MB/s appended%s",
		cause, lag.Round(time.Millisecond), receiveRate/1e6, appendRate/1e6, timeLeft)
}
