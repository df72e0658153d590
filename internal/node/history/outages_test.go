package history

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/monitor"
	"github.com/tervola/quorate/internal/engine/telemetry"
	"github.com/tervola/quorate/internal/metadata"
)

func TestReportsOfSeveralLeadersFormOneOutage(t *testing.T) {
	refusal := func(epoch uint64, startMillis, endMillis int64) outageReport {
		return outageReport{Outage: telemetry.Outage{StartMillis: startMillis, EndMillis: endMillis, Cause: "full"}, Epoch: epoch}
	}
	failover := func(epoch uint64, startMillis, endMillis int64) outageReport {
		return outageReport{Outage: telemetry.Outage{StartMillis: startMillis, EndMillis: endMillis, IsFailover: true}, Epoch: epoch}
	}
	for name, test := range map[string]struct {
		reports []outageReport
		// electionMillis is the time at which epoch 2 got its leader, or 0.
		electionMillis int64
		expected       []string
	}{
		"ongoing":                {[]outageReport{refusal(1, 10, 0)}, 0, []string{"10-0"}},
		"ended":                  {[]outageReport{refusal(1, 10, 0), refusal(1, 10, 20)}, 0, []string{"10-20"}},
		"leader_dies":            {[]outageReport{failover(2, 30, 40), refusal(1, 10, 0)}, 35, []string{"10-40"}},
		"successor_never_serves": {[]outageReport{failover(2, 10, 0), failover(3, 30, 40)}, 20, []string{"10-40"}},
		"deposed_leader":         {[]outageReport{failover(2, 10, 20), refusal(1, 25, 0)}, 15, []string{"10-20"}},
		"successor_is_older":     {[]outageReport{refusal(1, 10, 0), failover(3, 50, 60)}, 20, []string{"10-20", "50-60"}},
		"writes_in_between":      {[]outageReport{failover(2, 10, 20), failover(3, 18, 40)}, 15, []string{"10-20", "20-40"}},
	} {
		t.Run(name, func(t *testing.T) {
			store := newTestStore(new(testTime))
			for _, report := range test.reports {
				store.addOutage(report)
			}
			if test.electionMillis != 0 {
				store.AddEvent(api.ClusterEvent{ID: electionKeyPrefix + "2", UnixMillis: test.electionMillis})
			}
			var intervals []string
			for _, outage := range store.ListOutages() {
				intervals = append(intervals, fmt.Sprint(outage.UnixMillis, "-", outage.EndUnixMillis))
				require.Equal(t, outage.EndUnixMillis == 0, outage.IsOngoing)
			}
			require.Equal(t, test.expected, intervals)
		})
	}
}

func TestPausedLeaderResignsAtItsLastPass(t *testing.T) {
	now := testTime.Add(time.Second)
	store, state := newTestStore(&now), newLeaderState(t, 1)
	sampler := NewSampler(store, monitor.Options{})
	passes := []telemetry.Observation{{Time: time.Second, Kind: telemetry.KindPassEnd}}
	sampler.AddBatches(time.Second, []telemetry.Batch{{State: state, IsFirst: true, Observations: passes}}, &api.LeaderStatus{}, false)
	now = testTime.Add(time.Minute)
	sampler.AddBatches(time.Minute, []telemetry.Batch{{State: state, Resignation: "lease lost"}}, nil, false)
	require.Equal(t, []string{"1s a1 stops leading epoch 1: lease lost"}, formatEvents(store))
	require.Empty(t, store.ListOutages())
}

func TestSilentMemberIsListedOnceAcrossLeaders(t *testing.T) {
	now := testTime
	store, state := newTestStore(&now), newLeaderState(t, 1)
	state.Members = append(state.Members, metadata.Member{ID: 2, Name: "dr1", Role: metadata.RoleReadReplica})
	var watch MemberWatch
	observeUntil := func(end time.Duration, isAnswering bool) {
		for now.Sub(testTime) < end {
			now = now.Add(250 * time.Millisecond)
			view := &metadata.View{State: state, Self: state.Leader, LeaseUntil: time.Hour}
			if isAnswering {
				view.AnsweringNodes = view.AnsweringNodes.With(state.FindMember("a2").ID)
			}
			watch.ObserveView(store, now.Sub(testTime), view)
		}
	}
	observeUntil(5*time.Second, true)
	now = testTime.Add(10 * time.Second) // The leader is paused, and then needs a moment to hear a2.
	observeUntil(10500*time.Millisecond, false)
	observeUntil(21*time.Second, true) // The last answer has arrived at 20 s.
	observeUntil(30*time.Second, false)
	state, watch = newLeaderState(t, 2), MemberWatch{}
	observeUntil(40*time.Second, false)
	observeUntil(50*time.Second, true)
	require.Equal(t, []string{
		"20s a2 does not answer the leader: it is down, paused or cut off", "40.25s a2 answers again",
	}, formatEvents(store))
}
