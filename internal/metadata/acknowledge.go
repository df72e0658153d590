package metadata

import (
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// An operator acknowledges the lost writes that are known. A gateway that was paused can still report another. So while the
// list may grow, the acknowledgement only ends the warning, and the tables keep their tombstones. A further report voids it,
// unless the list is still empty. It becomes final once every gateway has reported none, or with the deletion of the list.

// DeferLossWarning acknowledges the losses of Epoch, of whose gateways only ReportCount had ended their reports.
type DeferLossWarning struct {
	Epoch       uint64
	ReportCount int
}

// NeedsWarning reports whether the status must mention l.
func (l *Loss) NeedsWarning() bool {
	return l.IsProvenAfterAcknowledgement || (!l.IsAcknowledged && !l.IsWarningDeferred)
}

// acknowledgeLosses marks the present loss records of epoch. A later one of the same epoch warns again.
func (s *State) acknowledgeLosses(epoch uint64) error {
	err := fmt.Errorf("epoch %d has no loss record", epoch)
	for i := range s.Losses {
		if loss := &s.Losses[i]; loss.Epoch == epoch {
			loss.IsWarningDeferred = s.GetClusterVersion() >= api.ClusterVersion6 && loss.AwaitsConfirmation() && !loss.IsAcknowledged
			loss.IsAcknowledged, loss.IsProvenAfterAcknowledgement = !loss.IsWarningDeferred, false
			err = nil
		}
	}
	return err
}

func (s *State) deferLossWarning(command *DeferLossWarning) error {
	for i := range s.Losses {
		if loss := &s.Losses[i]; loss.Epoch == command.Epoch && loss.AllowsResubmission() {
			loss.IsWarningDeferred, loss.KnownReportCount = true, command.ReportCount
		}
	}
	return s.acknowledgeLosses(command.Epoch)
}

// AwaitsConfirmation reports whether a gateway's report can still show a missing write of which the operator does not know.
func (l *Loss) AwaitsConfirmation() bool {
	return (l.IsPossible || l.IsWarningDeferred) && len(l.Gateways) > 0
}

// confirmLoss follows such a report. After a final acknowledgement it restores only the warning.
func (s *State) confirmLoss(epoch uint64) error {
	loss := FindElement(s.Losses, func(loss *Loss) bool { return loss.Epoch == epoch && loss.AwaitsConfirmation() })
	if loss == nil {
		return errIgnored
	}
	loss.IsPossible, loss.IsWarningDeferred = false, false
	loss.IsProvenAfterAcknowledgement = loss.IsAcknowledged && s.GetClusterVersion() >= api.ClusterVersion6
	return nil
}

// finishAcknowledgement follows the last report of epoch's gateways, if the list is empty.
func (s *State) finishAcknowledgement(epoch uint64) error {
	loss := FindElement(s.Losses, func(loss *Loss) bool { return loss.Epoch == epoch && loss.IsWarningDeferred })
	if loss == nil {
		return errIgnored
	}
	loss.IsAcknowledged, loss.IsWarningDeferred = true, false
	return nil
}

// finishAcknowledgements returns a copy of losses for a new cluster, to which no gateway of theirs reports.
func finishAcknowledgements(losses []Loss) []Loss {
	losses = slices.Clone(losses)
	for i := range losses {
		losses[i].IsAcknowledged, losses[i].IsWarningDeferred = losses[i].IsAcknowledged || losses[i].IsWarningDeferred, false
	}
	return losses
}
