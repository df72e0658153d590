package replication

import (
	"math"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/replicastate"
	"github.com/tervola/quorate/internal/flow/pacing"
	"github.com/tervola/quorate/internal/host"
)

// Sender streams a reconciled log to the replicas that name this node as their source, for one epoch.
type Sender struct {
	// sentBytes counts the frames of its Appends.
	sentBytes int64
	// WithheldIndex, unless 0, is the first index that no read replica may receive yet. The leader sets it.
	WithheldIndex uint64

	log         *Log
	epoch       uint64
	self        api.NodeID
	subscribed  api.NodeSet
	subscribers [api.MaxMembers]*subscriber
	estimator   pathEstimator
	// fanOut is nil unless this node leads.
	fanOut *fanOut
}

type subscriber struct {
	node      api.NodeID
	session   Session
	nextIndex uint64
	// source and receivedIndex are copied from the last Confirm.
	source        api.NodeID
	receivedIndex uint64
	// relayedIndex is Append.RelayedIndex. announceAt is when a heartbeat must carry it; 0 if one has.
	relayedIndex uint64
	announceAt   host.Time
	// window holds what is not durable on the replica, and flow what has not reached it.
	window          ByteWindow
	flow            flowControl
	pacer           catchUpPacer
	reading         bool
	sentAt, heardAt host.Time
	// repairRequestedAt is the time of the last RepairRequest.
	repairRequestedAt host.Time
	// echo is the last Confirm.Echo. The replica has received what this node sent it until about then.
	echo host.Time
	// isDraining is set once the replica has asked to end the session.
	isDraining bool
	// isRedirected says that the leader has told the replica to fetch its backlog from a peer.
	isRedirected bool
	// isReadReplica is that of the session's Confirms. notice is the last one that such a replica was sent.
	isReadReplica bool
	notice        CommitNotice
	// limiter delays the frames that follow a part of a backlog.
	limiter pacing.Limiter
	// readAhead is nil unless the replica is fed from the log files.
	readAhead *readAhead
}

// ByteWindow sums the sizes of the log ranges above a moving index.
type ByteWindow struct {
	Bytes  int
	ranges deque.Deque[sizedRange]
}

type sizedRange struct {
	lastIndex uint64
	bytes     int
}

// Add records a range that ends at lastIndex.
func (w *ByteWindow) Add(lastIndex uint64, bytes int) {
	w.ranges.PushBack(sizedRange{lastIndex, bytes})
	w.Bytes += bytes
}

// Release drops the ranges that end at or below index.
func (w *ByteWindow) Release(index uint64) {
	for w.ranges.Len() > 0 && w.ranges.Front().lastIndex <= index {
		w.Bytes -= w.ranges.PopFront().bytes
	}
}

// NewSender returns a Sender without subscribers.
func NewSender(log *Log, epoch uint64, self api.NodeID) *Sender {
	return &Sender{log: log, epoch: epoch, self: self}
}

// Close makes the Sender ignore reads that are still running, since the log may now be truncated.
func (s *Sender) Close() { s.subscribed = 0 }

// HandleConfirm opens, advances or ends a replica's subscription.
func (s *Sender) HandleConfirm(now host.Time, from api.NodeID, session Session, confirm *Confirm) {
	current := s.subscribers[from]
	if current == nil || current.session.isOlderThan(session) {
		current = &subscriber{node: from, session: session, flow: newFlowControl(s.log.options.WindowBytes)}
		current.isReadReplica = confirm.IsReadReplica
		if confirm.SilentSources != 0 {
			// The link may be busy with the same frames from the silent source.
			current.flow.limitBytes = current.flow.minBytes
		}
		s.subscribers[from] = current
		s.estimator.startSession(from)
	} else if current.session != session {
		return
	}
	current.heardAt = now
	current.source = confirm.Source
	current.receivedIndex = max(current.receivedIndex, confirm.Received)
	if confirm.Source == s.self && confirm.Echo != 0 {
		s.estimator.addSample(from, now-confirm.Echo)
		current.echo = confirm.Echo
	}
	if s.fanOut != nil {
		s.fanOut.observeConfirm(now, from, confirm)
	}
	// Frames of an earlier session may have taken the replica further.
	current.nextIndex = max(current.nextIndex, confirm.Received+1)
	current.window.Release(confirm.Durable)
	current.flow.recordReceived(now, confirm.Received)
	if confirm.IsDraining && !current.isDraining {
		current.isDraining = true
		current.sentAt = 0
	}
	s.subscribed = s.subscribed.Without(from)
	if confirm.Source == s.self && !confirm.Rebuilding {
		s.subscribed = s.subscribed.With(from)
	}
}

// SetRedirected stops or resumes the frames to a subscriber that is about to change its source.
func (s *Sender) SetRedirected(node api.NodeID, isRedirected bool) {
	s.subscribers[node].isRedirected = isRedirected
}

// Advance sends each subscriber what its window allows.
func (s *Sender) Advance(now host.Time) (deadline host.Time) {
	deadline = math.MaxInt64
	s.updateEstimates(now)
	for node := range s.subscribed.All() {
		target := s.subscribers[node]
		if now-target.heardAt > replicastate.SilenceTimeout {
			s.subscribed = s.subscribed.Without(node)
			target.readAhead = nil
		}
		target.flow.detectStall(now)
	}
	var relayed api.NodeSet
	if s.fanOut != nil {
		relayed, deadline = s.fanOut.advance(now)
	}
	for node := range s.subscribed.All() {
		target := s.subscribers[node]
		for !relayed.Contains(node) && target.limiter.IsAllowed(now) && s.canSend(target) {
			frames := s.readBacklog(target)
			if len(frames) == 0 {
				break
			}
			s.sendPaced(now, target, frames)
		}
		needsAnnouncement := target.announceAt != 0 && target.receivedIndex < target.relayedIndex
		isHeartbeatDue := target.sentAt == 0 || now-target.sentAt >= target.getHeartbeatInterval()
		if target.isReadReplica {
			s.announceCommitted(target, isHeartbeatDue)
		}
		if isHeartbeatDue || (needsAnnouncement && now >= target.announceAt) {
			s.send(now, target, nil)
		} else if needsAnnouncement {
			deadline = min(deadline, target.announceAt)
		}
		if !target.limiter.IsAllowed(now) {
			deadline = min(deadline, target.limiter.NextAllowedAt)
		}
	}
	return deadline
}

// updateEstimates passes each interval's measurements to the controllers.
func (s *Sender) updateEstimates(now host.Time) {
	sampled, hasEnded := s.estimator.endInterval(now, s.log.appendedBytes)
	if !hasEnded {
		if s.fanOut != nil {
			s.fanOut.observeBurst(now)
		}
		return
	}
	for node := range sampled.All() {
		s.subscribers[node].pacer.observeQueue(s.estimator.getQueueDelay(node))
	}
	if s.fanOut != nil {
		s.fanOut.links.update(now, sampled)
		s.fanOut.updatePolicy(now, sampled)
	}
}

// getHeartbeatInterval is short while the limit is reached, since only a heartbeat can then reveal a gap.
func (s *subscriber) getHeartbeatInterval() time.Duration {
	if s.flow.hasCapacity() {
		return 2 * heartbeatInterval
	}
	return heartbeatInterval / 2
}

func (s *subscriber) acceptsFrames() bool { return !s.isDraining && !s.isRedirected }

func (s *Sender) canSend(target *subscriber) bool {
	return !target.reading && target.acceptsFrames() &&
		target.window.Bytes < s.log.options.WindowBytes && target.flow.hasCapacity() &&
		s.log.Base.Index < target.nextIndex && target.nextIndex <= min(s.log.Last.Index, s.getSendLimit(target))
}

// sendPaced sends frames, and delays the next ones unless they belong to the live stream.
func (s *Sender) sendPaced(now host.Time, target *subscriber, frames []logentry.Frame) {
	s.send(now, target, frames)
	isPeerBacklog := s.fanOut == nil && target.nextIndex <= min(s.log.Last.Index, s.getSendLimit(target))
	if isPeerBacklog || target.readAhead != nil {
		target.limiter.Charge(now, target.pacer.computeInterval(frames, s.estimator.logRate), maxThrottleDelay)
	}
}

type sendFunc func(now host.Time, nodes api.NodeSet, frames []logentry.Frame)

// readFromDisk reads the next frames, up to lastIndex, of subscribers that all have the same nextIndex. It then calls
// send if any of them still need those frames.
func (s *Sender) readFromDisk(nodes api.NodeSet, lastIndex uint64, maxBytes int, send sendFunc) {
	var targets []*subscriber
	for node := range nodes.All() {
		s.subscribers[node].reading = true
		targets = append(targets, s.subscribers[node])
	}
	index := targets[0].nextIndex
	s.readFrames(index, maxBytes, func(frames []logentry.Frame) {
		for _, target := range targets {
			target.reading = false
			isCurrent := s.subscribers[target.node] == target && s.subscribed.Contains(target.node)
			if !isCurrent || !target.acceptsFrames() || target.nextIndex != index {
				nodes = nodes.Without(target.node)
			}
		}
		frames = slices.DeleteFunc(frames, func(frame logentry.Frame) bool { return frame.LastIndex > lastIndex })
		if nodes != 0 && len(frames) > 0 {
			send(s.log.host.Now(), nodes, frames)
		}
	})
}

func (s *Sender) send(now host.Time, target *subscriber, frames []logentry.Frame) {
	message := Append{
		NextIndex: target.nextIndex, Frames: frames, Trimmed: len(frames) == 0 && target.nextIndex <= s.log.Base.Index,
	}
	message.IsLast = target.isDraining
	message.RelayedIndex = target.relayedIndex
	s.sendAppend(target, &message)
	target.sentAt = now
	target.announceAt = 0
	if len(frames) > 0 {
		target.recordSent(now, frames)
	}
}

func (s *Sender) sendAppend(target *subscriber, message *Append) {
	message.Prerequisites = s.getPrerequisites()
	message.SentAt = s.log.host.Now()
	s.sentBytes += int64(sumFrameBytes(message.Frames))
	s.log.host.Send(target.node, host.ChannelReplication, message.encode(s.epoch, target.session)...)
}

func (s *Sender) getPrerequisites() Prerequisites {
	return Prerequisites{s.log.LastDictionary, s.log.AccessVersion}
}

func (s *subscriber) recordSent(now host.Time, frames []logentry.Frame) {
	for i := range frames {
		s.window.Add(frames[i].LastIndex, len(frames[i].Data))
	}
	lastIndex := frames[len(frames)-1].LastIndex
	s.flow.recordSent(now, lastIndex, sumFrameBytes(frames))
	s.nextIndex = lastIndex + 1
}

// GetCatchUpIndex returns the last index that has been sent to every subscriber.
func (s *Sender) GetCatchUpIndex() uint64 {
	index := uint64(math.MaxUint64)
	for node := range s.subscribed.All() {
		index = min(index, s.subscribers[node].nextIndex-1)
	}
	return index
}
