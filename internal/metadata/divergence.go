package metadata

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// A node that has committed entries outside the history proves that a failover has lost them: more disks had rolled
// back than it tolerates, or an operator gave up the only intact ones. No fence covers such a loss.

// recordDivergence adds a loss record for each of epochEnds, the last positions of such a node's epochs, that is
// outside the history. It omits the tables that already have such a record.
func (s *State) recordDivergence(epochEnds []api.Position) error {
	for _, end := range epochEnds {
		if end.Epoch >= s.Epoch || s.History.Contains(end) {
			continue
		}
		loss := Loss{Epoch: end.Epoch}
		loss.AfterIndex, _ = s.History.FindEnd(end.Epoch)
		for _, table := range s.ListClientTables() {
			isRecorded := slices.ContainsFunc(s.Losses, func(other Loss) bool {
				return other.Epoch == loss.Epoch && other.AfterIndex <= loss.AfterIndex && other.LastIndex == 0 &&
					!other.IsPossible && slices.Contains(other.Tables, table.ID)
			})
			if !isRecorded {
				loss.Tables = append(loss.Tables, table.ID)
			}
		}
		if len(loss.Tables) > 0 {
			s.Losses = append(s.Losses, loss)
		}
	}
	return nil
}
