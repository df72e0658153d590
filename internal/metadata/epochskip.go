package metadata

import (
	"math/rand/v2"
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// Copies of a cluster's data directories start like that cluster after a restart, and neither knows of the other. If both
// went on with the next epoch, they would give different writes the same positions. So a cluster that may be a copy skips
// a random number of epochs. See journal/bugs/f40-new-clusters-share-positions.md.

// maxSkippedUnitCount makes two clusters that skip from one epoch arrive at the same one once in 10 million times.
const maxSkippedUnitCount = 10_000_000

// SkipEpochs replaces the epoch From, which has no leader yet, with the later epoch To. It needs cluster version 5.
type SkipEpochs struct{ From, To uint64 }

// DrawEpochSkip returns a SkipEpochs from the present epoch, over a positive multiple of api.EpochSkipUnit.
func (s *State) DrawEpochSkip(random *rand.Rand) SkipEpochs {
	unitCount := 1 + random.Uint64N(limitEpochRange(s.Epoch, maxSkippedUnitCount*api.EpochSkipUnit)/api.EpochSkipUnit+1)
	return SkipEpochs{From: s.Epoch, To: s.Epoch + unitCount*api.EpochSkipUnit}
}

func (s *State) skipEpochs(command *SkipEpochs) error {
	if command.From != s.Epoch || command.To <= s.Epoch || s.Leader != api.NoNode {
		return errIgnored
	}
	skip, earlier := *command, s.Skips
	if last := len(earlier) - 1; last >= 0 && earlier[last].To == skip.From {
		skip.From, earlier = earlier[last].From, earlier[:last]
	}
	s.Skips = append(slices.Clone(earlier), skip)
	s.Epoch = skip.To
	return nil
}

// isSkipped reports whether this cluster has skipped epoch, which therefore never had a leader in it.
func (s *State) isSkipped(epoch uint64) bool {
	return slices.ContainsFunc(s.Skips, func(skip SkipEpochs) bool { return skip.From <= epoch && epoch < skip.To })
}
