package engine

import (
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

const (
	// recipientIdleTimeout is how long the control state names a gateway after its last unsafe receipt, at least.
	recipientIdleTimeout = 10 * time.Second
	// maxRecipientCount bounds the control state. A user's routers get at most as many entries as remain free, so that
	// one user takes at most half, but always one. The receipts of its further routers wait until they are safe.
	maxRecipientCount = 2048
)

// recipientSet keeps metadata.State.Gateways ahead of the receipts. A receipt is unsafe while its write is above the
// safe index. It waits until the write is safe or the control state names its gateway, whichever comes first.
//
// Each proposal has every element of list, and only one is outstanding. So a recipient that has been recorded stays in
// the control state for as long as it is in list.
type recipientSet struct {
	link  metadata.Link
	epoch uint64
	list  []*recipient
	byID  map[metadata.GatewayID]*recipient
	// userCounts holds the number of elements of each Gateway.User.
	userCounts map[string]int
	// isChanged says that list differs from the last proposal.
	isChanged bool
	// proposed holds the recipients of proposal, which is nil once it has committed.
	proposal           *metadata.SetGateways
	proposed           []*recipient
	sequence           uint64
	retryAt, expiresAt host.Time
}

type recipient struct {
	metadata.Gateway
	// lastIndex is the highest index of its unsafe receipts, sent or expected. neededAt is when it last had one.
	lastIndex  uint64
	neededAt   host.Time
	isRecorded bool
	mirrored   mirroredWrites
}

// unrecordedReceipts holds the receipts of one stream that wait for their gateway to be recorded.
type unrecordedReceipts struct {
	responses []api.Response
	// heldAt is when the first of them was due.
	heldAt host.Time
}

func newRecipientSet(link metadata.Link, epoch uint64) recipientSet {
	return recipientSet{
		link: link, epoch: epoch, byID: map[metadata.GatewayID]*recipient{}, userCounts: map[string]int{},
	}
}

func (set *recipientSet) setState(state *metadata.State) {
	if set.proposal == nil || state.GatewaySequence < set.sequence {
		return
	}
	for _, r := range set.proposed {
		r.isRecorded = true
	}
	set.proposal = nil
	set.proposed = nil
}

// describeGateway returns the entry for the gateway of a stream whose batches come from node.
func describeGateway(node api.NodeID, id forward.StreamID, user string, state *metadata.State) metadata.Gateway {
	gateway := metadata.Gateway{GatewayID: metadata.GatewayID{Node: api.NoNode, Router: id.Router, Run: id.Run}}
	if id.Router == 0 {
		gateway.Node, gateway.NodeName = node, state.GetNodeName(node)
	} else {
		gateway.User = user
	}
	return gateway
}

func (s *stream) describeGateway(state *metadata.State) metadata.Gateway {
	return describeGateway(s.node, s.reply.Stream, s.user, state)
}

// requireRecipient returns the recipient that stands for gateway, and keeps it until lastIndex is safe. It adds one if
// there is none, or returns nil if the user has no entry left.
func (set *recipientSet) requireRecipient(now host.Time, gateway metadata.Gateway, lastIndex uint64) *recipient {
	r := set.byID[gateway.GatewayID]
	if r == nil {
		if gateway.Router != 0 && set.userCounts[gateway.User] >= max(maxRecipientCount-len(set.list), 1) {
			return nil
		}
		r = &recipient{Gateway: gateway}
		set.byID[gateway.GatewayID] = r
		set.userCounts[gateway.User]++
		set.list = append(set.list, r)
		set.isChanged = true
	}
	r.lastIndex = max(r.lastIndex, lastIndex)
	r.neededAt = now
	return r
}

// advance removes the recipients whose writes have all been safe for a while, and proposes any change.
func (set *recipientSet) advance(now host.Time, safeIndex uint64) {
	if now >= set.expiresAt {
		set.expiresAt = now + recipientIdleTimeout/10
		set.list = slices.DeleteFunc(set.list, func(r *recipient) bool {
			isIdle := max(r.lastIndex, r.mirrored.lastIndex) <= safeIndex && r.mirrored.copies.Len() == 0 &&
				now-r.neededAt >= recipientIdleTimeout
			if isIdle {
				delete(set.byID, r.GatewayID)
				if set.userCounts[r.User]--; set.userCounts[r.User] == 0 {
					delete(set.userCounts, r.User)
				}
				set.isChanged = true
			}
			return isIdle
		})
	}
	if set.proposal == nil && set.isChanged {
		set.sequence++
		set.proposal = &metadata.SetGateways{Sequence: set.sequence}
		set.proposed = slices.Clone(set.list)
		set.isChanged = false
		set.retryAt = 0
		for _, r := range set.list {
			set.proposal.Gateways = append(set.proposal.Gateways, r.Gateway)
		}
	}
	if set.proposal != nil && now >= set.retryAt {
		set.retryAt = now + commit.ProposalRetryInterval
		set.link.ProposeAsLeader(metadata.LeaderCommand{Epoch: set.epoch, SetGateways: set.proposal})
	}
}

// holdUnrecorded moves the unsafe receipts of an unrecorded gateway out of the stream's next reply, and returns them
// once they may leave. Like any receipt, they are released only under the lease. A gateway that needs a mirror gets
// them at once, because it delays them itself until confirmMirroredWrites has seen the mirror recorded.
func (l *leader) holdUnrecorded(now host.Time, s *stream, hasLease bool) {
	held, safeIndex := &s.unrecorded, l.grants.GetReleasedIndex()
	if len(held.responses) == 0 {
		held.heldAt = now
	} else if hasLease {
		s.reply.Responses = append(s.reply.Responses, held.responses...)
		held.responses = held.responses[:0]
	}
	s.reply.Retention.NeedsMirror = l.needsMirror(s)
	l.confirmMirroredWrites(now, s)
	var lastIndex uint64
	if s.weakIndex > safeIndex && l.grants.NeedsTableGrant() {
		lastIndex = s.weakIndex // The gateway is then recorded no later than the grant.
	}
	for i := range s.reply.Responses {
		if response := &s.reply.Responses[i]; response.IsReceiptAbove(l.batcher.epoch, safeIndex) {
			lastIndex = max(lastIndex, response.GetAcknowledged().Index)
		}
	}
	if lastIndex == 0 {
		return
	}
	state := l.engine.view.State
	if s.reply.Retention.NeedsMirror {
		s.mirror.receiptIndex = max(s.mirror.receiptIndex, lastIndex)
		if mirror := l.mirrors.selectMirror(now, &l.streams); mirror != nil {
			l.recipients.requireMirror(now, mirror.describeGateway(state), lastIndex)
		}
		return
	}
	if r := l.recipients.requireRecipient(now, s.describeGateway(state), lastIndex); r != nil && r.isRecorded {
		return
	}
	s.reply.Responses = slices.DeleteFunc(s.reply.Responses, func(response api.Response) bool {
		isUnsafe := response.IsReceiptAbove(l.batcher.epoch, safeIndex)
		if isUnsafe {
			held.responses = append(held.responses, response)
		}
		return isUnsafe
	})
	if len(held.responses) == 0 || now-held.heldAt < forward.HoldTimeout {
		return
	}
	l.engine.host.CountEvent("gateway_record_timeout")
	for _, response := range held.responses {
		*s.AddResponse() = api.Response{Tag: response.Tag, Kind: response.Kind, Error: api.Errorf(api.CodeUnknown,
			"the write at %v has not reached a majority, and the control group has not recorded its gateway within %v",
			response.GetAcknowledged(), forward.HoldTimeout)}
	}
	held.responses = nil
}
