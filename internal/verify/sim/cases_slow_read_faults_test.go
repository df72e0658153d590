package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
)

// counterPipeline is a connection that alternately increments and reads its own key.
type counterPipeline struct {
	key     string
	session gateway.Session
	calls   []*call
}

func (s *slowReadScenario) extendPipeline(p *counterPipeline) {
	for _, request := range []api.Request{newWrite("majority", newIncrement("bookings", p.key)), newGet("bookings", p.key)} {
		p.calls = append(p.calls, s.submit(s.findNode("a2"), &p.session, request, nil))
	}
}

// requirePipelineOrder requires that each reply shows exactly the earlier increments that have a receipt.
func (s *slowReadScenario) requirePipelineOrder(p *counterPipeline) (refusedCount int) {
	s.t.Helper()
	var count int64
	for _, c := range p.calls {
		s.requireCondition(c.isCompleted)
		switch {
		case !c.hasSucceeded():
			s.requireError(api.CodeRefused, c)
			refusedCount++
		case c.Request.Kind == api.KindWrite:
			count++
			require.Equal(s.t, []int64{count}, c.Response.Receipt.Results, c.String())
		case count > 0:
			require.Equal(s.t, fmt.Sprint(count), string(c.Response.Value), c.String())
		default:
			require.False(s.t, c.Response.Found, c.String())
		}
	}
	s.requireValue("bookings", p.key, fmt.Sprint(count))
	return refusedCount
}

// Each batch has calls of a connection that waits, and of one that passes it. So the fault finds the batches partly
// sequenced.
func TestPipelinesKeepTheirOrderAcrossAFaultDuringASlowRead(t *testing.T) {
	faults := map[string]func(s *slowReadScenario){
		"crash": func(s *slowReadScenario) { s.killNodes("a1") },
		"switchover": func(s *slowReadScenario) {
			s.startCall("a1", api.Request{Kind: api.KindSwitchover, Key: []byte("a3")})
		},
		"lost_replies": func(s *slowReadScenario) {
			s.schedule(20*time.Millisecond, s.blockChannel("a1", host.ChannelReply))
		},
		"lost_requests": func(s *slowReadScenario) {
			s.schedule(20*time.Millisecond, s.blockChannel("a2", host.ChannelRequest))
		},
	}
	for name, injectFault := range faults {
		for _, hasRouters := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ",routers=", hasRouters), func(t *testing.T) {
				config := newScenarioConfig(threeNodes)
				config.hasRouters = hasRouters
				s := newSlowReadScenario(t, config)
				// A simulated router would otherwise reopen its stream more often than the slow read can end.
				s.findNode("a2").process.routerPath.changeAt = time.Hour
				waiting, passing := &counterPipeline{key: "waiting"}, &counterPipeline{key: "passing"}
				slowRead := s.submit(s.findNode("a2"), &waiting.session, newGet("bookings", slowKey), nil)
				s.schedule(300*time.Millisecond, func() { injectFault(s) })
				for range 100 {
					s.extendPipeline(waiting)
					s.extendPipeline(passing)
					s.runFor(5 * time.Millisecond)
				}
				s.requireSuccess(slowRead)
				require.Zero(t, s.requirePipelineOrder(waiting), "none of its calls had been sequenced")
				s.requirePipelineOrder(passing)
				require.Positive(t, s.eventCounts["gateway_resend"])
			})
		}
	}
}

func TestPipelineContinuesInOrderAfterItsSlowReadIsRefused(t *testing.T) {
	s := newSlowReadScenario(t, newScenarioConfig(threeNodes))
	s.findLeader().readDelays[slowKey] = 2 * forward.HoldTimeout
	waiting, passing := &counterPipeline{key: "waiting"}, &counterPipeline{key: "passing"}
	slowRead := s.submit(s.findNode("a2"), &waiting.session, newGet("bookings", slowKey), nil)
	for range 100 {
		s.extendPipeline(waiting)
		s.extendPipeline(passing)
		s.runFor(forward.HoldTimeout / 40)
	}
	s.requireError(api.CodeRefused, slowRead)
	require.Equal(t, 2, s.requirePipelineOrder(waiting), "the calls in the batch of the slow read")
	require.Zero(t, s.requirePipelineOrder(passing))
	require.Zero(t, s.eventCounts["gateway_stream_reset"])
}

// The leader resets a stream that exceeds its bound of 32 MiB. Each connection may keep 4 MiB there.
func TestManyWaitingConnectionsStayWithinTheLeadersBound(t *testing.T) {
	s := newSlowReadScenario(t, newScenarioConfig(threeNodes))
	value := strings.Repeat("v", 120<<10)
	for i := range 12 {
		session := new(gateway.Session)
		s.submitNeighbor(session, newGet("bookings", slowKey))
		for range 36 {
			s.submitNeighbor(session, newWrite("majority", newPut("bookings", fmt.Sprint(i), value)))
		}
		s.runFor(50 * time.Millisecond)
	}
	for _, c := range s.neighborCalls {
		s.requireSuccess(c)
	}
	require.Zero(t, s.eventCounts["gateway_stream_reset"])
}
