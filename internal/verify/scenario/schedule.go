// Package scenario reproduces a failure under load on a local cluster, measures how the monitor reacts and
// draws a timeline.
package scenario

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/devtools/bench"
)

// Scenario names.
const (
	SlowReplica  = "slow-replica"
	SwingingLag  = "swinging-lag"
	RisingLag    = "rising-lag"
	NetworkSplit = "network-split"
	Healthy      = "healthy"
)

// rampStepCount is the number of 1 ms steps by which RisingLag raises the delay.
const rampStepCount = 40

// Schedule describes a run's three phases: healthy, faulty and recovering.
type Schedule struct {
	Name string `json:"name"`
	// Fault, if not empty, replaces the scenario's fault. Its form is "ACTION NODES [PARAMETER]".
	Fault            string        `json:"fault,omitempty"`
	HealthyDuration  time.Duration `json:"healthy_duration_ns"`
	FaultDuration    time.Duration `json:"fault_duration_ns"`
	RecoveryDuration time.Duration `json:"recovery_duration_ns"`
	// SwingPhase, if positive, makes SwingingLag a square wave with phases of this length.
	SwingPhase time.Duration `json:"swing_phase_ns,omitempty"`
	// Seed determines the phases and delays of SwingingLag.
	Seed uint64 `json:"seed"`
}

func (s *Schedule) getFaultEnd() time.Duration { return s.HealthyDuration + s.FaultDuration }

func (s *Schedule) getDuration() time.Duration { return s.getFaultEnd() + s.RecoveryDuration }

// Validate returns an error that names an invalid field.
func (s *Schedule) Validate() error {
	switch {
	case min(s.HealthyDuration, s.FaultDuration) < time.Second || s.RecoveryDuration < 0 || s.FaultDuration > time.Hour:
		return fmt.Errorf("the healthy, fault and recovery durations are %v, %v and %v; expected at least 1s, 1s to 1h, and at least 0s",
			s.HealthyDuration, s.FaultDuration, s.RecoveryDuration)
	case s.Fault != "" && (s.Name == RisingLag || s.Name == Healthy):
		return fmt.Errorf("scenario %s accepts no other fault, but %q was given", s.Name, s.Fault)
	case s.SwingPhase != 0 && (s.Name != SwingingLag || s.SwingPhase < sampleInterval):
		return fmt.Errorf("swing phase is %v in scenario %s; expected at least %v in scenario %s", s.SwingPhase, s.Name,
			sampleInterval, SwingingLag)
	}
	_, err := s.listFaults([]string{"leader"})
	return err
}

// listFaults returns the faults in the order of their start. leaderGroup names the nodes of the leader's group.
func (s *Schedule) listFaults(leaderGroup []string) (faults []bench.Fault, err error) {
	start, end := s.HealthyDuration, s.getFaultEnd()
	addFault := func(command string, from, to time.Duration) {
		fault, parseErr := bench.ParseFault(fmt.Sprintf("%s@%v+%v", cmp.Or(s.Fault, command), from, to-from))
		faults = append(faults, fault)
		err = cmp.Or(err, parseErr)
	}
	switch s.Name {
	case Healthy:
	case SlowReplica:
		addFault(formatDelay(100), start, end)
	case NetworkSplit:
		addFault("partition "+strings.Join(leaderGroup, ","), start, end)
	case RisingLag:
		for step := range rampStepCount {
			addFault(formatDelay(step+1), start+s.FaultDuration*time.Duration(step)/rampStepCount, end)
		}
	case SwingingLag:
		random := rand.New(rand.NewPCG(s.Seed, 0))
		drawPhase := func() time.Duration {
			return cmp.Or(s.SwingPhase, time.Duration(1000+random.IntN(9001))*time.Millisecond)
		}
		for start < end {
			phaseEnd := min(start+drawPhase(), end)
			addFault(formatDelay(22+random.IntN(59)), start, phaseEnd)
			start = phaseEnd + drawPhase()
		}
	default:
		err = fmt.Errorf("unknown scenario %q", s.Name)
	}
	return faults, err
}

func formatDelay(millis int) string { return fmt.Sprintf("delay replica %dms", millis) }
