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
	s = newCatchUpScenario(t, members, replica, 1500)
	s.startBacklog(30*time.Second, 2)
	return s, s.waitForSource("copying a checkpoint")
}

func TestSilenceOfTheOnlyHolderOfTheLogCostsNoSecondCopy(t *testing.T) {
	s, _ := newLongCopyScenario(t, threeNodes, "a3")
	heal := s.isolateNodes(s.waitForSource("catching up"))
	s.runFor(time.Second)
	heal()
	require.Less(t, s.measureCatchUp(time.Minute), time.Minute)
	require.Equal(t, 1, s.eventCounts["rebuild_checkpoint_created"])
}

func TestCatchUpAfterACopySurvivesTheSourceAndOneHolder(t *testing.T) {
	s, source := newLongCopyScenario(t, topology{1, 7, false}, "a7")
	holder := s.waitForSource("catching up")
	require.NotEqual(t, source, holder)
	s.killNodes(source)
	s.killNodes(holder)
	require.Less(t, s.measureCatchUp(time.Minute), time.Minute)
	require.Equal(t, 1, s.eventCounts["rebuild_checkpoint_created"])
}

func TestCatchUpConvergesFromASourceWithSlowReads(t *testing.T) {
	s := newCatchUpScenario(t, threeNodes, "a3", 10)
	s.startBacklog(6*time.Second, 5)
	s.findNode("a2").extraDiskDelay = 200 * time.Millisecond
	require.Less(t, s.measureCatchUp(time.Minute), 5*time.Second)
}
