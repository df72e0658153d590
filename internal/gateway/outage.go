package gateway

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/flow/overload"
	"github.com/tervola/quorate/internal/host"
)

// leaderSilenceTimeout is how long the leader may answer no probe before the node reports that it is cut off.
const leaderSilenceTimeout = time.Second

// LeaderHealth is what a gateway knows about its leader's ability to serve.
type LeaderHealth struct {
	// IsSilent says that no leader has replied for leaderSilenceTimeout, plus what Options.IdleProbeInterval adds to its
	// default.
	IsSilent bool
	// IsServing and WriteOutage are from the last reply. A leader that is not serving answers no read either.
	IsServing   bool
	WriteOutage string
}

func (g *Gateway) getLeaderHealth(now host.Time) LeaderHealth {
	health := g.leaderHealth
	health.IsSilent = now-g.repliedAt > leaderSilenceTimeout+(g.options.IdleProbeInterval-idleProbeInterval)
	return health
}

// hasOutage implements overload.Upstream.HasOutage. It does not count from repliedAt, because an idle gateway seldom asks
// for a reply.
func (g *Gateway) hasOutage(now host.Time) bool {
	if g.stream.confirmed {
		return g.stream.isSilentFor(overload.MaxAge, now)
	}
	return now-g.leaderLostAt >= overload.MaxAge
}

// explainRefusal replaces an overload with its cause if the calls have accumulated only because no leader takes them.
// Clients move to another node after "no leader", but not after an overload.
func (g *Gateway) explainRefusal(err *api.Error, now host.Time) *api.Error {
	state, health := g.view.State, g.getLeaderHealth(now)
	switch {
	case !err.IsOverload() || state == nil:
		return err
	case state.Leader == api.NoNode:
		return api.NewNoLeaderError("the failover to epoch %d is in progress", state.Epoch)
	case (health.IsSilent && g.repliedAt != 0) || g.stream.isSilentFor(suspectTimeout, now):
		return api.NewNoLeaderError("this node cannot reach %s, the leader of epoch %d",
			state.GetNodeName(state.Leader), state.Epoch)
	case health.WriteOutage != "":
		return api.Errorf(api.CodeRefused, "%s", health.WriteOutage).WithReason(err.Reason)
	}
	return err
}
