package scenario

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/devtools/bench"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

func TestMain(m *testing.M) { os.Exit(clustertest.RunTests(m, "quorate-verify")) }

func TestSwingingLagAlternatesPhasesOfOneToTenSeconds(t *testing.T) {
	schedule := Schedule{Name: SwingingLag, HealthyDuration: 5 * time.Second, FaultDuration: 10 * time.Minute, Seed: 7}
	faults, err := schedule.listFaults(nil)
	require.NoError(t, err)
	require.Greater(t, len(faults), 30)
	for i, fault := range faults[:len(faults)-1] {
		assert.InDelta(t, 5.5, fault.Length.Seconds(), 4.5)
		assert.InDelta(t, 5.5, (faults[i+1].Start - fault.Start - fault.Length).Seconds(), 4.5)
	}
	repeated, _ := schedule.listFaults(nil)
	assert.Equal(t, faults, repeated)
}

func TestInvalidScheduleNamesItsCause(t *testing.T) {
	for expected, schedule := range map[string]Schedule{
		"1s to 1h":               {Name: SlowReplica},
		"unknown scenario":       {Name: "other", FaultDuration: time.Second},
		`action is "explode"`:    {Name: SlowReplica, FaultDuration: time.Second, Fault: "explode c3"},
		"accepts no other fault": {Name: RisingLag, FaultDuration: time.Second, Fault: "kill c3"},
		"swing phase is -1s":     {Name: SwingingLag, FaultDuration: time.Second, SwingPhase: -time.Second},
	} {
		schedule.HealthyDuration = time.Second
		assert.ErrorContains(t, schedule.Validate(), expected)
	}
}

func TestReactionTimesFollowSamplesAndTransitions(t *testing.T) {
	degrade := api.ScopeEvent{Degraded: true}
	record := Record{
		Schedule:    Schedule{Name: SlowReplica, HealthyDuration: 70 * time.Second, FaultDuration: 10 * time.Second},
		FaultTime:   70,
		Transitions: []Transition{{Time: 1}, {2, degrade}, {Time: 3}, {70.25, degrade}, {Time: 94}},
		Samples: []Sample{
			{Time: 1, Epoch: 1}, {Time: 81, LagMillis: 900, Degraded: true}, {Time: 82, LagMillis: 3, Degraded: true},
			{Time: 94, Epoch: 2},
		},
	}
	record.computeReactionTimes()
	expected := Summary{
		PeakTransitionsPerMinute: 3, ElectionCount: 1, DegradeDelay: new(0.25), CatchUpTime: new(2.0),
		RestoreDelay: new(12.0),
	}
	assert.Equal(t, expected, record.Summary)
}

func TestTimelineDrawsFailedWritesAndEscapesText(t *testing.T) {
	record := Record{Load: &bench.Result{
		Settings: bench.Settings{Scope: "<script>", Duration: time.Second},
		Summary:  bench.Summary{Errors: []bench.ErrorCount{{Prefix: "REFUSED"}}},
		Timeline: []bench.TimelinePoint{{}, {Time: 0.1, SurvivingP99: bench.Millis(math.Inf(1)), FailedCount: 1}},
	}}
	var image bytes.Buffer
	require.NoError(t, record.WriteSVG(&image))
	require.NoError(t, xml.Unmarshal(image.Bytes(), new(struct{})))
	assert.Contains(t, image.String(), ">failed<")
	assert.NotRegexp(t, "<script>|NaN|Inf", image.String())
}

func TestCommandRecordsDegradeOfPausedReplica(t *testing.T) {
	path := filepath.Join(t.TempDir(), "timeline.svg")
	command := exec.CommandContext(t.Context(), clustertest.GetProgram("quorate-verify"), "scenario", SlowReplica,
		"--fault", "pause replica",
		"--groups", "a=3", "--exclude-gateway", "replica", "--rate", "200", "--connections", "10", "--keys", "1000",
		"--healthy-duration", "1s", "--fault-duration", "3s", "--recovery-duration", "1s", "--json", "--quiet", "--output",
		path)
	command.Stderr = t.Output()
	output, err := command.Output()
	require.NoError(t, err)
	var record Record
	require.NoError(t, json.Unmarshal(output, &record))
	assert.Greater(t, record.Summary.Faulty.MaxLagMillis, 1000.0)
	assert.Contains(t, record.Summary.Faulty.LagDetail, "not confirming")
	assert.Greater(t, record.Load.Summary.DegradedCount, record.Load.Summary.TimeoutCount)
	image, err := os.ReadFile(path)
	require.NoError(t, err)
	assert.Contains(t, string(image), ">MAJORITY CLUSTER<")
}
