package gateway

import (
	"sort"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/host"
)

// A client that gets no reply resends its write elsewhere, and may get REFUSED or ABORTED there. The first attempt must
// then have no effect, although a retry with the same bytes may. They differ in their order: the first attempt reached
// this process before the leader saw the other one.
//
// So a write under a client's ID goes to the leader with what the gateway knew of it before the write arrived, and the
// leader defers it if it has seen another attempt since; see txn/delayed_attempts.go. That knowledge is older than the
// arrival, so a prompt retry is deferred too. The gateway sends such a write again only if it has not been held, and
// its client has not closed the connection.
//
// That misses a brief hold, and a refusal by an earlier leader. So from cluster version 4 on, the write also states its
// arrival on the leader's clock; see txn/refused_attempts.go and journal/bugs/f25-held-attempt.md.

const (
	// The gateway samples its knowledge at most once in knownSampleInterval, and keeps knownSampleCount samples.
	knownSampleInterval = 200 * time.Millisecond
	knownSampleCount    = 256
	// A write gets the sample that precedes the last one before its arrival by lookbackSampleCount. So one that is read
	// soon after a pause gets a sample from before it, even if the pause has stopped the clocks.
	lookbackSampleCount = 2
	// renewalTimeout counts from that sample, which is up to 750 ms old in a gateway that has kept its contact.
	renewalTimeout = 1500 * time.Millisecond
)

// Peer is the client's end of a session.
type Peer interface {
	// HasClosed reports whether the client has closed its connection, or at least its sending half.
	HasClosed() bool
}

type knownSample struct {
	forward.Known
	epoch     uint64
	sampledAt host.Time
}

// heldAttempt is the part of progress that belongs to a write under a client's ID.
type heldAttempt struct {
	// arrivalSample is zero until the first attempt is sent.
	arrivalSample  knownSample
	renewableUntil host.Time
	// isRenewed says that the next attempt follows a deferral, and needs the present knowledge.
	isRenewed bool
	// followsRefusal says that an earlier call of the session was not renewed while this one was in flight.
	followsRefusal bool
}

// batchKnowledge decides the forward.RequestBatch.Known of the batch under construction.
type batchKnowledge struct {
	// oldest is valid if hasOldest is set. That excludes hasRenewed.
	oldest                forward.Known
	hasOldest, hasRenewed bool
}

func (c *Call) hasClientID() bool { return c.Request.Origin != 0 }

func (c *Call) hasPeerClosed() bool {
	return c.Session != nil && c.Session.Peer != nil && c.Session.Peer.HasClosed()
}

// sampleKnown follows each change of stream.known.
func (g *Gateway) sampleKnown(epoch uint64, now host.Time) {
	samples := &g.knownSamples
	if epoch == 0 || (samples.Len() > 0 && now-samples.Back().sampledAt < knownSampleInterval) {
		return
	}
	samples.PushBack(knownSample{g.stream.known, epoch, now})
	if samples.Len() > knownSampleCount {
		// The first sample stands for all earlier times.
		samples.PopFront()
		samples.Set(0, knownSample{})
	}
}

// findArrivalSample returns a sample without knowledge if none is old enough. A write can be older than its gateway: a
// router creates a user's gateway at the login, and takes over its predecessor's connections with their unread input.
func (g *Gateway) findArrivalSample(call *Call, now host.Time) knownSample {
	samples := &g.knownSamples
	count := sort.Search(samples.Len(), func(i int) bool { return samples.At(i).sampledAt > call.ArrivedAt })
	if count > lookbackSampleCount {
		return samples.At(count - 1 - lookbackSampleCount)
	}
	// Its epoch is 0, since any earlier leader may have refused another attempt. The wait for the first contact does not
	// count toward renewalTimeout.
	empty := knownSample{sampledAt: now}
	if samples.Len() > 0 {
		empty.sampledAt = samples.Front().sampledAt
	}
	return empty
}

// checkHeldAttempt precedes each attempt. It refuses one whose client has gone and may have had a refusal from an
// earlier leader, which no successor knows of.
func (g *Gateway) checkHeldAttempt(call *Call, now host.Time) *api.Error {
	switch {
	case !call.hasClientID():
		return nil
	case !call.WasSent():
		call.arrivalSample = g.findArrivalSample(call, now)
		call.renewableUntil = call.arrivalSample.sampledAt + renewalTimeout
	case !call.isRenewed && call.firstSentAt < call.arrivalSample.sampledAt+renewalTimeout:
		// The leader may defer the gateway's own resend for the call's earlier attempt.
		call.renewableUntil = now + renewalTimeout
	}
	call.isRenewed = call.isRenewed && call.mayRenew(now)
	// An arrival time covers that, but a gateway has none before cluster version 4.
	epoch := g.view.State.Epoch
	isFirstLeader := g.leaderClock.hasReading(epoch) && !g.leaderClock.hasPredecessor
	if call.arrivalSample.epoch != epoch && !isFirstLeader && call.hasPeerClosed() {
		return forward.ErrHeldAttempt
	}
	return nil
}

// mayRenew reports whether a write that the leader has deferred can be a retry that followed the other attempt. The
// leader itself checks the age of one with an arrival time.
func (c *Call) mayRenew(now host.Time) bool {
	return !c.hasClientID() || ((c.Request.HasArrivalTime || now < c.renewableUntil) && !c.hasPeerClosed())
}

// stampArrivalTime precedes addToBatch.
func (g *Gateway) stampArrivalTime(call *Call) {
	request := &call.Request
	request.HasArrivalTime = call.hasClientID() && g.leaderClock.hasReading(g.view.State.Epoch)
	if !request.HasArrivalTime {
		return
	}
	request.ArrivalTime = g.leaderClock.convertTime(call.ArrivedAt)
	request.FormerArrival = g.leaderClock.convertToFormerTime(call.ArrivedAt)
	if call.UnreadSince != 0 {
		// It is the time of a takeover, which the restarts of an upgrade have followed. So it counts only within this epoch.
		request.ArrivalTime = min(request.ArrivalTime, max(g.leaderClock.convertTime(call.UnreadSince), 1))
	}
}

// addKnowledge precedes addToBatch. A batch has one Known, so a renewed write shares none with an older sample.
func (g *Gateway) addKnowledge(call *Call, now host.Time) {
	b, isRenewed := &g.batchKnowledge, call.isRenewed
	call.isRenewed = false
	if !isRenewed && !call.hasClientID() {
		return
	}
	if (isRenewed && b.hasOldest) || (!isRenewed && b.hasRenewed) {
		g.flushBatch(now)
	}
	if isRenewed {
		b.hasRenewed = true
		return
	}
	sample, state := call.arrivalSample, g.view.State
	if sample.epoch != state.Epoch {
		position := api.Position{Epoch: sample.epoch, Index: sample.LastIndex}
		sample.Known = forward.Known{LastIndex: state.History.FindSharedIndex(position)}
	}
	if b.hasOldest {
		sample.LastIndex = min(sample.LastIndex, b.oldest.LastIndex)
		sample.UnloggedCount = min(sample.UnloggedCount, b.oldest.UnloggedCount)
	}
	b.oldest, b.hasOldest = sample.Known, true
}

// takeBatchKnown returns the Known of the batch that is sent now.
func (g *Gateway) takeBatchKnown() forward.Known {
	b := g.batchKnowledge
	g.batchKnowledge = batchKnowledge{}
	if b.hasOldest {
		return b.oldest
	}
	return g.stream.known
}
