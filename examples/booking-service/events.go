package main

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/tervola/quorate/client"
)

// eventQuery creates its consumer at the end of the log, or continues at the cursor that the cluster has kept.
var eventQuery = client.ChangesQuery{Consumer: "booking-events", Table: bookingsTable, StartsNow: true}

// publishEvents prints each state of each booking at least once, in commit order. The change feed has the whole row
// after a patch, so the table needs no outbox. A receiver drops repetitions by ID/STATE.
func (s *service) publishEvents(ctx context.Context) error {
	query := eventQuery
	query.Block = 10 * time.Second
	for {
		page, err := s.database.GetChanges(ctx, query)
		if err != nil {
			return err
		}
		for _, change := range page.Changes {
			var changed booking
			if json.Unmarshal(change.Value, &changed) != nil {
				continue // An operator has deleted the row, or has put one that is no booking.
			}
			if _, err := fmt.Printf("event %s/%s %s\n", change.Key, changed.State, change.Value); err != nil {
				return err
			}
		}
		query.After = page.Next // The next request acknowledges this page.
	}
}
