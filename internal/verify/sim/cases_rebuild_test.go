package sim

import (
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// waitForSource returns the node that the replica's status names after prefix.
func (s *catchUpScenario) waitForSource(prefix string) string {
	s.t.Helper()
	pattern := regexp.MustCompile("^" + prefix + ` from (a[2-9])[,:]`)
	var match []string
	require.True(s.t, s.waitUntil(time.Minute, func() bool {
		match = pattern.FindStringSubmatch(s.getReplicaStatus().Detail)
		return match != nil
	}), prefix)
	return match[1]
}

// newLongCopyScenario returns once the replica copies a checkpoint for longer than the log's retention.
func newLongCopyScenario(t *testing.T, members topology, replica string) (s *catchUpScenario, source string) {
	s = newCatchUpScenario(t, members, replica, 700)
	s.startBacklog(13*time.Second, 1.2)
	return s, s.waitForSource("copying a checkpoint")
}

func (s *catchUpScenario) requireCatchUpWithOneCopy() {
	s.t.Helper()
	s.runFor(4 * time.Second)
	s.network.limitBandwidth(s.replica, 10*writeRate)
	require.Less(s.t, s.measureCatchUp(10*time.Second), 10*time.Second)
	require.Equal(s.t, 1, s.eventCounts["rebuild_checkpoint_created"])
}

func TestSilenceOfTheOnlyHolderOfTheLogCostsNoSecondCopy(t *testing.T) {
	s, _ := newLongCopyScenario(t, threeNodes, "a3")
	heal := s.isolateNodes(s.waitForSource("catching up"))
	s.runFor(time.Second)
	heal()
	s.requireCatchUpWithOneCopy()
}

func TestRestartOfTheOnlyHolderOfTheLogCostsNoSecondCopy(t *testing.T) {
	s, _ := newLongCopyScenario(t, topology{1, 3, true}, "a3")
	holder := s.waitForSource("catching up")
	s.killNodes(holder)
	s.runFor(500 * time.Millisecond)
	s.startNodes(holder)
	s.requireCatchUpWithOneCopy()
}

func TestCatchUpAfterACopySurvivesTheSourceAndOneHolder(t *testing.T) {
	s, source := newLongCopyScenario(t, topology{1, 7, false}, "a7")
	holder := s.waitForSource("catching up")
	require.NotEqual(t, source, holder)
	s.killNodes(source)
	s.killNodes(holder)
	s.requireCatchUpWithOneCopy()
}

func TestCatchUpConvergesFromASourceWithSlowReads(t *testing.T) {
	s := newCatchUpScenario(t, threeNodes, "a3", 10)
	s.startBacklog(6*time.Second, 5)
	s.findNode("a2").extraDiskDelay = 100 * time.Millisecond
	s.requireCatchUp(6*time.Second, 5)
}

func TestCatchUpConvergesWhenEachReadTakes200Milliseconds(t *testing.T) {
	s := newCatchUpScenario(t, threeNodes, "a3", 10)
	s.startBacklog(6*time.Second, 5)
	s.findNode("a2").extraDiskDelay = 200 * time.Millisecond
	require.Less(t, s.measureCatchUp(time.Minute), 5*time.Second)
}

func TestCheckpointComesFromTheStoreWithTheLeastPressure(t *testing.T) {
	s := newCatchUpScenario(t, topology{1, 5, false}, "a5", 100)
	for name, pressure := range map[string]float64{"a2": 0.4, "a3": 0.1, "a4": 0.2} {
		s.findNode(name).storePressure = pressure
	}
	s.startBacklog(13*time.Second, 5)
	require.Equal(t, "a3", s.waitForSource("copying a checkpoint"))
}
