package main

import (
	"context"
	"fmt"
	"time"

	"github.com/tervola/quorate/client"
)

// outboxQuery creates its consumer at the end of the log, or continues at the cursor that the cluster has kept.
var outboxQuery = client.ChangesQuery{Consumer: "booking-events", Table: outboxTable, StartsNow: true}

// newEvent belongs in the transaction that changes the booking. The event is read from the change feed, so its row may
// expire before it is published.
func newEvent(changed *booking) client.Operation {
	return client.Put(outboxTable, changed.ID+"/"+changed.State, changed.encodeJSON()).WithTTL(time.Hour)
}

// publishEvents prints each event at least once, in commit order. A receiver drops repetitions by the event's key.
func (s *service) publishEvents(ctx context.Context) error {
	query := outboxQuery
	query.Block = 10 * time.Second
	for {
		page, err := s.database.GetChanges(ctx, query)
		if err != nil {
			return err
		}
		for _, change := range page.Changes {
			if change.Deleted {
				continue
			}
			if _, err := fmt.Printf("event %s %s\n", change.Key, change.Value); err != nil {
				return err
			}
		}
		query.After = page.Next // The next request acknowledges this page.
	}
}
