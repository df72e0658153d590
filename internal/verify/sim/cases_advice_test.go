package sim

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/node/history"
	"github.com/tervola/quorate/internal/scope"
)

var (
	adviceDuration = flag.Duration("advice-duration", 5*time.Second, "length of each run of TestAdvice")
	adviceSeed     = flag.Uint64("advice-seed", 1, "first seed of the following runs in TestAdvice; the first run has 1")
	adviceRunCount = flag.Uint64("advice-runs", 4, "number of following runs in TestAdvice")
)

const (
	adviceScopeFormat             = "ALL CLUSTER DEGRADE ON (timeout=%gms) TO MAJORITY CLUSTER"
	noiseInterval, meanStallDelay = 100 * time.Millisecond, 12 * time.Millisecond
)

// adviceScenario evaluates every node's telemetry, as the server does, into one history.
type adviceScenario struct {
	*scenario
	store    *history.Store
	samplers map[*process]*history.Sampler
}

// noiseModel returns a node, and for how long its confirmations get what delay. It is drawn every noiseInterval.
type noiseModel func(random *rand.Rand, elapsed time.Duration) (name string, delay, duration time.Duration)

func newAdviceScenario(t *testing.T) *adviceScenario {
	config := newScenarioConfig(topology{1, 5, false})
	config.recordsTelemetry = true
	s := &adviceScenario{scenario: startScenario(t, config), samplers: map[*process]*history.Sampler{}}
	s.store = history.NewStore("all", func() time.Time { return time.Unix(0, 0).Add(s.now) })
	return s
}

func (s *adviceScenario) collectTelemetry() {
	for _, n := range s.nodes {
		p := n.process
		if p == nil {
			continue
		}
		if s.samplers[p] == nil {
			s.samplers[p] = history.NewSampler(s.store, s.config.engine.Monitor)
		}
		s.samplers[p].AddBatches(p.engineHost.Now(), p.telemetry.Take(nil), p.engine.GetReplicaStatus(), true)
	}
}

// runLoad sends bursts of uneven size through the leader, and returns the strict share and the p99 that clients see.
func (s *adviceScenario) runLoad(
	scopeText string, seed uint64, duration time.Duration, drawNoise noiseModel,
) api.AdvicePoint {
	random, leader := rand.New(rand.NewPCG(seed, 0)), s.findLeader().name
	var writes []*call
	for elapsed := time.Duration(0); elapsed < duration; elapsed += 5 * time.Millisecond {
		if elapsed%noiseInterval == 0 {
			name, delay, length := drawNoise(random, elapsed)
			isDelayed := matchChannels(func(m *message) bool { return m.sender.node.name == name }, host.ChannelReplication)
			s.schedule(length, s.network.addFault(&linkFault{matches: isDelayed, delay: delay}))
			s.collectTelemetry()
		}
		for range 1 + random.IntN(3) {
			writes = append(writes, s.startCall(leader, newWrite(scopeText, newPut("bookings", fmt.Sprint(len(writes)), "1"))))
		}
		s.runFor(5 * time.Millisecond)
	}
	s.runFor(time.Second)
	s.collectTelemetry()
	var strictCount float64
	var latencies []time.Duration
	for _, write := range writes {
		if !s.requireSuccess(write).Receipt.Degraded {
			strictCount++
		}
		latencies = append(latencies, write.completedAt-write.invokedAt)
	}
	slices.Sort(latencies)
	return api.AdvicePoint{
		StrictShare: strictCount / float64(len(writes)), P99Millis: api.ConvertToMillis(latencies[len(writes)*99/100]),
	}
}

func (s *adviceScenario) computeAdvice(targetShare float64) api.ScopeAdvice {
	definition, err := scope.Compile(s.state.FindScope("strict").Text, s.state.GetTopology())
	require.NoError(s.t, err)
	advice, err := s.store.ComputeAdvice("strict", definition, targetShare, time.Hour)
	require.NoError(s.t, err)
	return advice
}

func drawMovingStalls(random *rand.Rand, _ time.Duration) (string, time.Duration, time.Duration) {
	return fmt.Sprint("a", 3+random.IntN(3)), time.Duration(random.ExpFloat64() * float64(meanStallDelay)),
		20 * time.Millisecond
}

// newStratifiedStalls is drawMovingStalls with the same delays in each run, in another order and on other nodes. They
// are evenly spaced quantiles of its distribution. In a short run of independent draws, the longest draw alone decides
// the p99 and the strict share, which then vary by more than any prediction can cover.
func newStratifiedStalls() noiseModel {
	var order []int
	return func(random *rand.Rand, elapsed time.Duration) (string, time.Duration, time.Duration) {
		if elapsed == 0 {
			order = random.Perm(int((*adviceDuration + noiseInterval - 1) / noiseInterval))
		}
		name, _, duration := drawMovingStalls(random, elapsed)
		quantile := (float64(order[elapsed/noiseInterval]) + 0.5) / float64(len(order))
		return name, time.Duration(-math.Log(1-quantile) * float64(meanStallDelay)), duration
	}
}

func drawSlowReplica(random *rand.Rand, _ time.Duration) (string, time.Duration, time.Duration) {
	return "a4", 40*time.Millisecond + time.Duration(random.Int64N(20e6)), 100 * time.Millisecond
}

// drawSwingingLag earns holds, which cost far more strict receipts than the late confirmations do.
func drawSwingingLag(random *rand.Rand, elapsed time.Duration) (string, time.Duration, time.Duration) {
	if elapsed%(4*time.Second) >= time.Second {
		return drawMovingStalls(random, elapsed)
	}
	return "a4", 120 * time.Millisecond, 100 * time.Millisecond
}

func TestAdviceHoldsInFollowingRun(t *testing.T) {
	for _, test := range []struct {
		name        string
		drawNoise   noiseModel
		targetShare float64
	}{
		{"moving stalls", newStratifiedStalls(), 0.99},
		{"slow replica", drawSlowReplica, 0.999},
		{"swinging lag", drawSwingingLag, 0.7},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newAdviceScenario(t)
			s.runFor(time.Second) // The monitor skips fewer stalls in the first second of an epoch than in a following run.
			first := s.runLoad("strict", 1, *adviceDuration, test.drawNoise)
			s.requireSuccess(s.startCall("a1", api.Request{Kind: api.KindSwitchover, Key: []byte("a2")}))
			s.waitForLeader(2)
			s.runFor(2 * time.Second)
			s.collectTelemetry()
			advice := s.computeAdvice(test.targetShare)
			assert.InDelta(t, first.StrictShare, advice.Current.StrictShare, 0.005)
			require.NotNil(t, advice.TimeoutMillis)

			for run := range *adviceRunCount {
				following := s.runLoad(fmt.Sprintf(adviceScopeFormat, *advice.TimeoutMillis), *adviceSeed+run,
					*adviceDuration, test.drawNoise)
				t.Logf("at 20 ms: estimated %+v, actual %+v; at %g ms: predicted %.4f and %g ms, actual %+v",
					advice.Current, first, *advice.TimeoutMillis, *advice.StrictShare, *advice.P99Millis, following)
				assert.InDelta(t, *advice.StrictShare, following.StrictShare, 0.005)
				assert.InEpsilon(t, *advice.P99Millis, following.P99Millis, 0.15)
			}
			assert.Greater(t, *advice.StrictShare, first.StrictShare)
		})
	}
}

// The monitor skips a stall one timeout after its start, and releases the writes that have waited since.
func TestAdvicePredictsLatencyOfTimeoutBelowAStall(t *testing.T) {
	s := newAdviceScenario(t)
	drawStall := func(_ *rand.Rand, elapsed time.Duration) (string, time.Duration, time.Duration) {
		if elapsed != time.Second {
			return "", 0, 0
		}
		return "a4", 500 * time.Millisecond, 10 * time.Millisecond
	}
	s.runLoad("strict", 1, 3*time.Second, drawStall)
	curve := s.computeAdvice(1).Curve
	predicted := curve[slices.IndexFunc(curve, func(point api.AdvicePoint) bool { return point.TimeoutMillis == 200 })]
	actual := s.runLoad(fmt.Sprintf(adviceScopeFormat, predicted.TimeoutMillis), 1, 3*time.Second, drawStall)
	assert.InDelta(t, predicted.StrictShare, actual.StrictShare, 0.005)
	assert.InEpsilon(t, predicted.P99Millis, actual.P99Millis, 0.15)
}

func TestAdviceCountsFaultInProgressAndNamesItsNode(t *testing.T) {
	s := newAdviceScenario(t)
	s.runLoad("strict", 1, time.Second, func(*rand.Rand, time.Duration) (string, time.Duration, time.Duration) {
		return "", 0, 0
	})
	s.killNodes("a5")
	s.runLoad("strict", 1, time.Second, drawMovingStalls)
	for range 2 { // While the writes wait, and after they have exceeded the longest timeout.
		advice := s.computeAdvice(0.9)
		assert.Nil(t, advice.TimeoutMillis)
		assert.InDelta(t, 0.5, advice.Curve[len(advice.Curve)-1].StrictShare, 0.05)
		assert.Equal(t, "a5", advice.Nodes[0].Name)
		assert.InDelta(t, 1-advice.Current.StrictShare, advice.Nodes[0].DegradedShare, 0.001)
		s.runFor(11 * time.Second)
		s.collectTelemetry()
	}
}
