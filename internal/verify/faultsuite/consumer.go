package faultsuite

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"time"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/verify/historycheck"
)

const (
	consumerPollInterval = 200 * time.Millisecond
	// sampledMarkerSuffix selects a tenth of the markers, which bounds the consumer's memory.
	sampledMarkerSuffix = "0"
)

// feedConsumer follows one table through every fault, as a named consumer. After each saved cursor it resumes without
// a position, as a restarted process would. A cursor that went back then repeats a change, and one that went ahead
// omits a marker.
type feedConsumer struct {
	table uint8
	query client.ChangesQuery
	// processed is the end of the last page, and lastTime the time of the last change.
	processed client.Position
	lastTime  time.Time
	// markers maps each sampled key to its version.
	markers   map[string]client.Position
	violation error
}

// createConsumer precedes the workload's first write.
func (r *Run) createConsumer(ctx context.Context) error {
	table := selectTable(uint8(r.scopes[0]), 0)
	c := &feedConsumer{table: table, markers: map[string]client.Position{}, query: client.ChangesQuery{
		Consumer: "fault-suite-" + strings.TrimSuffix(r.codec.runPrefix, "/"), StartsNow: true,
		Table: historycheck.Tables[table].Name, Limit: scanPageSize,
	}}
	r.consumer = c
	return r.retryUntilSuccess(ctx, func() error {
		_, err := r.Admin.GetChanges(ctx, c.query)
		return err
	})
}

// runConsumer has a client of its own, so that its failures do not move r.Admin to another node.
func (r *Run) runConsumer(ctx context.Context) {
	database, err := client.New(r.options.Client)
	if err != nil {
		r.consumer.violation = err
		return
	}
	defer database.Close()
	for sleep.For(ctx, consumerPollInterval) {
		_ = r.consumeChanges(ctx, database) // Faults cause errors. checkConsumer reports one that lasts.
	}
}

// consumeChanges saves the cursor, and then processes the page that follows the cluster's copy of it.
func (r *Run) consumeChanges(ctx context.Context, database *client.Client) error {
	c := r.consumer
	acknowledgement := c.query
	acknowledgement.After = c.processed
	acknowledgement.Limit = 1
	if _, err := database.GetChanges(ctx, acknowledgement); err != nil {
		return err
	}
	page, err := database.GetChanges(ctx, c.query)
	if err != nil {
		return err
	}
	for _, change := range page.Changes {
		if !c.processed.Less(change.Position) || change.Time.Before(c.lastTime) {
			c.violation = fmt.Errorf("the change at %v with the time %v follows the saved cursor %v with the time %v",
				change.Position, change.Time, c.processed, c.lastTime)
		}
		c.lastTime = change.Time
		if strings.HasPrefix(change.Key, r.codec.getMarkerPrefix()) && strings.HasSuffix(change.Key, sampledMarkerSuffix) {
			c.markers[change.Key] = change.Version
		}
	}
	c.processed = page.Next
	return nil
}

// checkConsumer compares the markers that the consumer has received with the final rows.
func (r *Run) checkConsumer(ctx context.Context) error {
	c, isTrimmed := r.consumer, false
	err := r.retryUntilSuccess(ctx, func() error {
		end, err := r.Admin.GetPosition(ctx)
		for err == nil && c.processed.Less(end) {
			err = r.consumeChanges(ctx, r.Admin)
		}
		failure, isFailure := errors.AsType[*client.Error](err)
		isTrimmed = isFailure && failure.Code == client.ErrInvalid && failure.Reason == string(api.ErrorCursorExpired)
		if isTrimmed {
			return nil
		}
		return err
	})
	if err == nil {
		_, err = r.Admin.DropConsumer(ctx, c.query.Consumer)
	}
	if err := errors.Join(c.violation, err); err != nil {
		return fmt.Errorf("named consumer: %w", err)
	}
	if isTrimmed {
		r.options.Logger.Warn("the named consumer fell behind every log, so its completeness was not checked")
		return nil
	}
	stored := map[string]client.Position{}
	err = r.scanRows(ctx, c.table, r.codec.getMarkerPrefix(), func(row client.Row) bool {
		if strings.HasSuffix(row.Key, sampledMarkerSuffix) {
			stored[row.Key] = row.Version
		}
		return true
	})
	if err != nil {
		return err
	}
	if !maps.Equal(stored, c.markers) {
		return fmt.Errorf("the %d sampled markers of the named consumer differ from the %d final ones", len(c.markers),
			len(stored))
	}
	r.options.Logger.Info("the named consumer has received the final markers", "sampled_count", len(stored))
	return nil
}
