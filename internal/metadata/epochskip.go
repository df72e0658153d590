package metadata

import (
	"math/rand/v2"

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
	s.SkippedEpochCount += command.To - s.Epoch
	s.Epoch = command.To
	return nil
}
