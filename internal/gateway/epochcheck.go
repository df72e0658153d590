package gateway

import (
	"math"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// With forward.Contact.HasParallelReads, the leader sends a read's rows before its own round has confirmed the epoch.
// The gateway holds them until that round has, or until its own has, which it starts when it sends the read.
//
// A successor needs the seals of a majority, and a node passes the next epoch to its gateway before it reports its
// seal. So once a majority of gateways has answered, no successor existed when the query was sent. As in package
// control, that majority must be of the leader's own membership. So the leader must be among those that answer.

const (
	// Queries are a queriesPerRoundTrip-th of the round trip to the leader apart, and at least minQueryInterval.
	queriesPerRoundTrip = 8
	minQueryInterval    = time.Millisecond
)

// epochCheck belongs to one stream.
type epochCheck struct {
	// isEnabled and unconfirmedTag are from the last reply batch.
	isEnabled      bool
	unconfirmedTag uint64
	// readTag is that of the last read, and queriedTag is the last query's forward.EpochCheck.LastTag.
	readTag, queriedTag uint64
	queriedAt           host.Time
	// answeredTags holds each node's highest answer for membershipVersion, and confirmedTag the highest of a majority.
	answeredTags      [api.MaxMembers]uint64
	membershipVersion uint64
	confirmedTag      uint64
	// held responses are treated as lost if the stream closes.
	held []api.Response
}

func (c *epochCheck) mustHold(response *api.Response) bool {
	return forward.IsUnconfirmed(response, c.unconfirmedTag) && response.Tag > c.confirmedTag
}

// advanceEpochCheck sends a query if a read needs one.
func (g *Gateway) advanceEpochCheck(now host.Time) (deadline host.Time) {
	check, state := &g.stream.epochCheck, g.view.State
	if !check.isEnabled || check.readTag <= check.queriedTag {
		return math.MaxInt64
	}
	dueAt := check.queriedAt + max(g.stream.pipeline.roundTrip/queriesPerRoundTrip, minQueryInterval)
	if now < dueAt {
		return dueAt
	}
	if check.membershipVersion != state.MembershipVersion {
		check.membershipVersion = state.MembershipVersion
		clear(check.answeredTags[:])
	}
	check.queriedAt = now
	check.queriedTag = g.lastTag
	query := forward.EncodeEpochCheck(&forward.EpochCheck{
		Stream: g.stream.id, Epoch: state.Epoch, MembershipVersion: state.MembershipVersion, LastTag: g.lastTag,
	})
	for _, member := range state.Members {
		if member.Role.IsVotingReplica() {
			g.host.Send(member.ID, host.ChannelReply, query)
		}
	}
	return math.MaxInt64
}

// AnswerEpochQuery returns the encoded answer of the node whose gateway has view, or nil.
func AnswerEpochQuery(view *metadata.View, query forward.EpochCheck) []byte {
	state := view.State
	if state == nil || state.Epoch != query.Epoch || state.MembershipVersion != query.MembershipVersion {
		return nil
	}
	if state.FindIncarnation(metadata.MemberIncarnation{Node: view.Self, Incarnation: view.Incarnation}) == nil {
		return nil
	}
	query.IsAnswer = true
	query.Node = view.Self
	return forward.EncodeEpochCheck(&query)
}

func (g *Gateway) receiveEpochCheck(from api.NodeID, payload []byte) {
	message, err := forward.DecodeEpochCheck(payload)
	switch {
	case err != nil:
		g.host.Logger().Error("dropped an epoch check", "from", from, "error", err)
	case !message.IsAnswer:
		if answer := AnswerEpochQuery(&g.view, message); answer != nil {
			g.host.Send(from, host.ChannelReply, answer)
		}
	case g.stream.isOpen() && message.Stream == g.stream.id:
		g.countEpochAnswer(&message)
	}
}

func (g *Gateway) countEpochAnswer(answer *forward.EpochCheck) {
	check, state := &g.stream.epochCheck, g.view.State
	if answer.MembershipVersion != state.MembershipVersion || answer.LastTag <= check.confirmedTag {
		return
	}
	check.answeredTags[answer.Node] = max(check.answeredTags[answer.Node], answer.LastTag)
	answered := metadata.SelectMembers(state.Members, func(m *metadata.Member) bool {
		return check.answeredTags[m.ID] >= answer.LastTag
	})
	if answered.Contains(state.Leader) && metadata.ContainsMajority(answered, state.GetMembership().GetQuorumMembers()) {
		check.confirmedTag = answer.LastTag
		g.releaseConfirmedReads(g.host.Now())
	}
}

func (g *Gateway) releaseConfirmedReads(now host.Time) {
	check := &g.stream.epochCheck
	check.held = slices.DeleteFunc(check.held, func(response api.Response) bool {
		if check.mustHold(&response) {
			return false
		}
		if call := g.stream.inFlight[response.Tag]; call != nil {
			g.finishAttempt(call, &response, now)
		}
		return true
	})
}
