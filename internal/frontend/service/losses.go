package service

import (
	"context"

	"github.com/tervola/quorate/internal/api"
)

// Loss is one element of the LOSSES reply.
type Loss struct {
	Epoch      uint64 `json:"epoch"`
	AfterIndex uint64 `json:"after_index"`
	// LastIndex, unless 0, is the last index that the record includes.
	LastIndex uint64 `json:"last_index,omitempty"`
	// LastEpoch is metadata.Loss.LastEpoch. ForeignEpochs is then metadata.State.ListForeignEpochs above it.
	LastEpoch     uint64      `json:"last_epoch,omitempty"`
	ForeignEpochs [][2]uint64 `json:"foreign_epochs,omitempty"`
	Tables        []string    `json:"tables"`
	// State is in_doubt while a fence stands, and lost for a run of a loss record. It is partly_lost for the rest of a
	// record that exceeds a page, and Next is then the cursor of that rest.
	State string `json:"state"`
	Next  string `json:"next,omitempty"`
	// Time, unless it is 0, is the Unix time in milliseconds of the failover that followed these writes.
	Time int64 `json:"time,omitempty"`
	// Possible is metadata.Loss.IsPossible. Undecided and UndecidedCount describe its Undecided.
	Possible       bool           `json:"possible,omitempty"`
	Undecided      []api.Position `json:"undecided,omitempty"`
	UndecidedCount int            `json:"undecided_count,omitempty"`
}

// ListLosses returns the loss records, followed by the standing fences. If cursor is not empty, it is a Loss.Next, and
// the result has only the next page of that record.
func (a Access) ListLosses(ctx context.Context, cursor string) ([]Loss, error) {
	return a.service.backend.ListLosses(ctx, a, cursor)
}
