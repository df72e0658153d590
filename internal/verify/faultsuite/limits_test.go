package faultsuite

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tervola/quorate/internal/verify/historycheck"
)

var testLimits = &Limits{NodeGap: 600 * time.Millisecond, MinorityGap: time.Second}

func newReport(limits *Limits, episodes ...Episode) *Report {
	for i := range episodes {
		episodes[i].Limits = limits.findEpisodeLimits(&episodes[i])
	}
	return &Report{Duration: time.Second, Episodes: episodes, Report: &historycheck.Report{}}
}

func newEpisode(extent Extent, gapMillis, electionCount, causeCount int) Episode {
	return Episode{
		Scenario: "kill", Extent: extent, ElectionCount: electionCount, CauseCount: causeCount,
		Statistics: Statistics{LongestGap: time.Duration(gapMillis) * time.Millisecond},
	}
}

func TestEpisodesWithinTheirLimitsPass(t *testing.T) {
	report := newReport(testLimits, newEpisode(OneNode, 600, 1, 1), newEpisode(Minority, 1000, 0, 0),
		newEpisode(Unbounded, 9000, 7, 0))
	assert.Empty(t, report.ListExceededLimits())
	assert.Empty(t, newReport(nil, newEpisode(OneNode, 9000, 7, 0)).ListExceededLimits())
	assert.Empty(t, newReport(&Limits{NodeGap: time.Second, UncausedElections: 1},
		newEpisode(OneNode, 0, 1, 0)).ListExceededLimits())
}

func TestEachExceededLimitIsReported(t *testing.T) {
	for expected, episode := range map[string]Episode{
		"the write gap was 601ms, and the limit is 600ms": newEpisode(OneNode, 601, 1, 1),
		"the write gap was 1.001s, and the limit is 1s":   newEpisode(Minority, 1001, 1, 1),
		"the election count was 1, and the limit is 0":    newEpisode(OneNode, 10, 1, 0),
		"the election count was 50, and the limit is 3":   newEpisode(Minority, 10, 50, 3),
	} {
		report := newReport(testLimits, episode)
		assert.Equal(t, []string{"kill at 0s: " + expected}, report.ListExceededLimits())
		assert.Contains(t, report.FormatText(), "LIMIT EXCEEDED kill at 0s: "+expected)
	}
}

func TestTheReportShowsEachFigureBesideItsLimit(t *testing.T) {
	text := newReport(testLimits, newEpisode(OneNode, 350, 1, 1), newEpisode(OneNode, 20, 0, 0),
		newEpisode(Unbounded, 4000, 2, 0)).FormatText()
	assert.Regexp(t, `kill +one_node +2 +350ms +350ms +600ms +1 +1 +0\n`, text)
	assert.Regexp(t, `kill +unbounded +1 +4s +4s +none +2 +none +0\n`, text)
}

func TestExtentCountsMembersAndDataNodes(t *testing.T) {
	for _, test := range []struct {
		affected, affectedData, members, dataNodes int
		expected                                   Extent
	}{
		{0, 0, 1, 1, OneNode}, {1, 1, 10, 9, OneNode}, {4, 4, 10, 9, Minority}, {5, 4, 10, 9, Unbounded},
		{1, 1, 3, 2, Unbounded}, {2, 2, 5, 4, Unbounded},
	} {
		assert.Equal(t, test.expected, classifyExtent(test.affected, test.affectedData, test.members,
			test.dataNodes), "%+v", test)
	}
}
