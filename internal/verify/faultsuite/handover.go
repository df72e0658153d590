package faultsuite

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tervola/quorate/internal/verify/historycheck"
)

// A leader whose group has lost its majority cannot meet the floor of group_strict, so it must hand over. That is a
// cause for one election, if the leader's log shows this handover. An expired lease or any other resignation is not.

// stopsConfirmations reports whether action keeps its nodes from confirming to a leader that is not among them.
func stopsConfirmations(action string) bool {
	return changesDisk(action) || slices.Contains([]string{"kill", "stop", "pause", "freeze", "partition"}, action)
}

// addStoppedNodes sets s.mayHandOver if the first leader should still lead, and can no longer meet a floor in use.
func (s *script) addStoppedNodes(nodes []string) {
	s.stoppedNodes = append(s.stoppedNodes, nodes...)
	scopes, _ := s.run.options.findScopes() // Validate has checked the names.
	group := s.getGroup()
	if s.causeCount == 0 && slices.Contains(scopes, int(historycheck.GroupStrictScope)) &&
		2*len(removeNames(group, s.stoppedNodes)) <= len(group) {
		s.mayHandOver = true
	}
}

// countFloorHandover adds a cause once the first leader has made the handover that s.mayHandOver permits.
func (s *script) countFloorHandover() {
	for _, node := range s.run.options.Cluster.GetManifest().GetDataNodes() {
		if s.err != nil || !s.mayHandOver || node.Name != s.leader {
			continue
		}
		log, err := os.ReadFile(node.LogFile)
		if err != nil {
			s.err = fmt.Errorf("read the log of leader %s: %w", s.leader, err)
		} else if hasFloorHandover(string(log), s.epoch) {
			s.causeCount = s.causeCount + 1
			s.mayHandOver = false
		}
	}
}

var (
	reasonPattern = regexp.MustCompile(`\breason"?[=:]"?(\w+)`)
	epochPattern  = regexp.MustCompile(`\bepoch"?[=:](\d+)`)
)

func findField(pattern *regexp.Regexp, line string) string {
	if match := pattern.FindStringSubmatch(line); match != nil {
		return match[1]
	}
	return ""
}

// hasFloorHandover reports whether a node's log, as text or JSON, shows that it ended epoch by a handover for a floor.
func hasFloorHandover(log string, epoch uint64) bool {
	var placementReason string
	for line := range strings.Lines(log) {
		switch {
		case strings.Contains(line, "write leader elected"):
			placementReason = ""
		case strings.Contains(line, "another node should lead"):
			placementReason = findField(reasonPattern, line)
		case strings.Contains(line, "resigned as write leader") &&
			findField(epochPattern, line) == strconv.FormatUint(epoch, 10):
			return placementReason == "floors" && findField(reasonPattern, line) == "handover"
		}
	}
	return false
}
