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
	LastIndex uint64   `json:"last_index,omitempty"`
	Tables    []string `json:"tables"`
	// State is in_doubt while a fence stands, and lost for a loss record.
	State string `json:"state"`
	// Time, unless it is 0, is the Unix time in milliseconds of the failover that followed these writes.
	Time int64 `json:"time,omitempty"`
	// Possible is metadata.Loss.IsPossible. Undecided and UndecidedCount describe its Undecided.
	Possible       bool           `json:"possible,omitempty"`
	Undecided      []api.Position `json:"undecided,omitempty"`
	UndecidedCount int            `json:"undecided_count,omitempty"`
}

// ListLosses returns the loss records, followed by the standing fences.
func (a Access) ListLosses(ctx context.Context) ([]Loss, error) {
	return a.service.backend.ListLosses(ctx, a)
}
