package sim

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/host"
)

const (
	maxWakeDelay = 50 * time.Microsecond
	maxLateness  = 30 * time.Millisecond
	maxSleep     = time.Minute
)

// machineHost implements host.Host for one state machine. It stands for that machine's goroutine.
type machineHost struct {
	*process
	machine host.Machine
	inbox   []func()
	// deadline is the true time of the next Advance. wakeAt is when the one valid wake-up event is due, or 0.
	deadline, wakeAt time.Duration
	isPaused         bool
}

var _ host.Host = (*machineHost)(nil)

func (h *machineHost) Now() host.Time       { return h.node.clock.read(h.simulation.now) }
func (h *machineHost) WallTime() time.Time  { return h.node.clock.readWall(h.simulation.now) }
func (h *machineHost) Logger() *slog.Logger { return h.node.logger }
func (h *machineHost) Fail(err error)       { h.node.handleFatalError(err) }

func (h *machineHost) GetNetworkBacklog(to api.NodeID, channel host.Channel) int {
	receiver := h.peers[to]
	if receiver == nil {
		return 0
	}
	return h.simulation.network.sumBacklog(h.process, receiver, channel)
}

func (h *machineHost) CountEvent(name string) {
	s := h.simulation
	s.countEvent(name)
	h.hasOmittedWrite = h.hasOmittedWrite || name == "gateway_write_not_retained"
	s.tracef("%s: event %s", h.node.name, name)
	if name == "evaluation_panicked" {
		s.fail(CheckerCrash, "%s has recovered from a panic of an evaluation", h.node.name)
	}
	if s.onEvent != nil {
		s.onEvent(h.node, name)
	}
}

func (h *machineHost) Send(to api.NodeID, channel host.Channel, parts ...[]byte) {
	s, receiver, payload := h.simulation, h.peers[to], slices.Concat(parts...)
	if receiver != nil && channel == host.ChannelRequest && h.isRouter() && isBatch(payload) {
		receiver, payload = h.routeRequests(receiver, payload)
	}
	if receiver == nil || h.isStopped {
		return
	}
	s.addToDigest(payload)
	if channel == host.ChannelRequest && isBatch(payload) {
		h.recordFirstTags()
	}
	if channel == host.ChannelReply && isBatch(payload) {
		s.oracle.observeReplies(h.process, cmp.Or(s.findRouter(channel, payload), receiver), payload)
	}
	if (channel == host.ChannelRequest || channel.GetReceivingChannel() == host.ChannelReply) && forward.IsMirror(payload) {
		s.oracle.observeMirror(h.process, channel, payload)
	}
	s.network.send(&message{h.process, receiver, channel.GetReceivingChannel(), payload, channel})
}

// isBatch tells the batches of requests and replies from the other messages on their channels.
func isBatch(payload []byte) bool {
	return !forward.IsEpochCheck(payload) && !forward.IsPathProbe(payload) && !forward.IsMirror(payload)
}

func (h *machineHost) Run(queue host.Queue, work, done func()) {
	h.submitJob(&job{h, queue, work, done})
}

// Post implements wiring.Loop.
func (h *machineHost) Post(call func()) {
	h.inbox = append(h.inbox, call)
	if len(h.inbox) == 1 {
		h.requestWake(h.simulation.now + h.simulation.drawDelay(maxWakeDelay))
	}
}

// drawDelay returns a positive delay that is usually at most limit.
func (s *simulation) drawDelay(limit time.Duration) time.Duration {
	if s.random.drawBool(s.config.lateProbability) {
		return s.random.drawLogDuration(limit, limit+maxLateness)
	}
	return s.random.drawDuration(1, limit)
}

func (h *machineHost) setPaused(isPaused bool) {
	if isPaused {
		h.readSockets()
	}
	h.isPaused = isPaused
	h.requestWake(h.simulation.now + h.simulation.drawDelay(maxWakeDelay))
}

func (h *machineHost) requestWake(at time.Duration) {
	if h.wakeAt == 0 || at < h.wakeAt {
		h.wakeAt = at
		h.simulation.schedule(at-h.simulation.now, h.wake)
	}
}

func (h *machineHost) wake() {
	s := h.simulation
	if s.now != h.wakeAt || h.isStopped {
		return
	}
	h.wakeAt = 0
	if h.isPaused {
		return
	}
	if len(h.inbox) > 0 || s.now >= h.deadline {
		for i := 0; i < len(h.inbox) && !h.isStopped; i++ {
			h.inbox[i]()
		}
		h.inbox = h.inbox[:0]
		if h.isStopped {
			return
		}
		sleep := min(max(h.machine.Advance()-h.Now(), 0), maxSleep)
		h.deadline = s.now + h.node.clock.convertToTrue(sleep) + s.drawDelay(maxWakeDelay)
	}
	h.requestWake(h.deadline)
}
