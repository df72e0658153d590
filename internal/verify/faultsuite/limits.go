package faultsuite

import (
	"fmt"
	"time"
)

// Extent says how much of the cluster the faults of an episode reached.
type Extent string

// Extents. The cluster must stay available under the first two.
const (
	OneNode  Extent = "one_node"
	Minority Extent = "minority"
	// Unbounded is half or more of the members or of the data nodes, or faults that the suite did not inject.
	Unbounded Extent = "unbounded"
)

// Limits bounds what a tolerated fault may cost.
type Limits struct {
	// NodeGap and MinorityGap bound the longest write gap of an episode whose Extent is OneNode or Minority.
	NodeGap, MinorityGap time.Duration
	// UncausedElections is the number of elections in an episode beyond its Episode.CauseCount.
	UncausedElections int
}

// EpisodeLimits holds the limits that apply to one episode.
type EpisodeLimits struct {
	LongestGap    time.Duration `json:"longest_gap_ns"`
	ElectionCount int           `json:"election_count"`
}

// findEpisodeLimits returns nil if no limit applies, which includes a nil receiver.
func (l *Limits) findEpisodeLimits(episode *Episode) *EpisodeLimits {
	if l == nil || episode.Extent == Unbounded {
		return nil
	}
	limits := &EpisodeLimits{l.MinorityGap, episode.CauseCount + l.UncausedElections}
	if episode.Extent == OneNode {
		limits.LongestGap = l.NodeGap
	}
	return limits
}

// ListExceededLimits describes each figure of an episode that is above its limit.
func (r *Report) ListExceededLimits() (descriptions []string) {
	for _, episode := range r.Episodes {
		if episode.Limits == nil {
			continue
		}
		subject := fmt.Sprintf("%s at %v", episode.Scenario, episode.Start.Round(time.Millisecond))
		if limit := episode.Limits.LongestGap; episode.LongestGap > limit {
			descriptions = append(descriptions,
				fmt.Sprintf("%s: the write gap was %v, and the limit is %v", subject, episode.LongestGap, limit))
		}
		if limit := episode.Limits.ElectionCount; episode.ElectionCount > limit {
			descriptions = append(descriptions, fmt.Sprintf("%s: the election count was %d, and the limit is %d",
				subject, episode.ElectionCount, limit))
		}
	}
	return descriptions
}

func classifyExtent(affectedCount, affectedDataCount, memberCount, dataNodeCount int) Extent {
	switch {
	case 2*affectedCount >= memberCount || 2*affectedDataCount >= dataNodeCount:
		return Unbounded
	case affectedCount > 1:
		return Minority
	default:
		return OneNode
	}
}
