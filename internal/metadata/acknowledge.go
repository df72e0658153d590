package metadata

import "fmt"

// acknowledgeLosses marks the present loss records of epoch. A later one of the same epoch warns again.
func (s *State) acknowledgeLosses(epoch uint64) error {
	err := fmt.Errorf("epoch %d has no loss record", epoch)
	for i := range s.Losses {
		if s.Losses[i].Epoch == epoch {
			s.Losses[i].IsAcknowledged = true
			err = nil
		}
	}
	return err
}
