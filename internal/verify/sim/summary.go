package sim

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// SeedRange selects the seeds that RunSeeds simulates.
type SeedRange struct {
	First, Count uint64
	WorkerCount  int
	// MaxFailures stops the run early; 0 never does.
	MaxFailures int
}

// Summary totals the results of many seeds.
type Summary struct {
	SeedCount, CallCount int
	// FullyCheckedCount counts the seeds that have run every check and passed.
	FullyCheckedCount int
	SimulatedTime     time.Duration
	// Failed is ascending in Seed.
	Failed []Result
	// Events is keyed by the names in Result.EventCounts.
	Events map[string]EventTotal
}

// EventTotal says how often an event occurred, and in how many seeds.
type EventTotal struct{ Count, SeedCount int }

func (s *Summary) addResult(result Result) {
	s.SeedCount++
	s.CallCount += result.CallCount
	s.SimulatedTime += result.SimulatedTime
	for name, count := range result.EventCounts {
		s.Events[name] = EventTotal{s.Events[name].Count + count, s.Events[name].SeedCount + 1}
	}
	if result.Failure != nil {
		s.Failed = append(s.Failed, result)
	} else if result.IsFullyChecked {
		s.FullyCheckedCount++
	}
}

// RunSeeds simulates seeds in parallel. The seeds that it finishes are always a prefix of the range.
func RunSeeds(seeds SeedRange) Summary {
	summary := Summary{Events: map[string]EventTotal{}}
	var startedCount atomic.Uint64
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for range seeds.WorkerCount {
		workers.Go(func() {
			for number := startedCount.Add(1); number <= seeds.Count; number = startedCount.Add(1) {
				result := RunSeed(seeds.First+number-1, nil)
				mutex.Lock()
				summary.addResult(result)
				if seeds.MaxFailures != 0 && len(summary.Failed) >= seeds.MaxFailures {
					startedCount.Store(seeds.Count)
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	slices.SortFunc(summary.Failed, func(left, right Result) int { return cmp.Compare(left.Seed, right.Seed) })
	return summary
}
