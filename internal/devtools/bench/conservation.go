package bench

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	scanConcurrency = 8
	hexDigits       = "0123456789abcdef"
)

// checkConservation requires each sailing's remaining capacity plus the quantities of its bookings to equal
// initialCapacity.
//
// A scan is no snapshot, and an unanswered write can commit long after the load has ended. But every write that changes
// a booked quantity also changes its sailing's version. So the sailings are scanned before and after the bookings, and
// all three scans are repeated until no sailing has changed in between.
func (c *coordinator) checkConservation(ctx context.Context, check *Check) error {
	return retryAttempts(ctx, verifyRetryTimeout, func() error {
		check.CheckedCount = 0
		err := c.attemptConservation(ctx, check)
		if check.ViolationCount > 0 {
			return nil
		}
		return err
	})
}

func (c *coordinator) attemptConservation(ctx context.Context, check *Check) error {
	session := newSession(c.dialer)
	defer session.close()
	before, err := c.scanSailings(ctx, session, check)
	if err != nil || check.ViolationCount > 0 {
		return err
	}
	quantities, err := c.sumBookings(ctx, check)
	if err != nil {
		return err
	}
	after, err := c.scanSailings(ctx, session, check)
	if err != nil {
		return err
	}
	changedCount := 0
	for sailing, row := range after {
		if row != before[sailing] {
			changedCount++
			continue
		}
		check.CheckedCount++
		total := row.capacity + quantities[sailing]
		if total != initialCapacity {
			check.addViolation("sailing %d: capacity plus booked quantity is %d; expected %d", sailing, total, initialCapacity)
		}
	}
	if changedCount > 0 {
		return fmt.Errorf("%d sailings were written during the scan", changedCount)
	}
	return nil
}

// sailingRow is zero for an absent sailing.
type sailingRow struct {
	capacity int64
	version  string
}

func (c *coordinator) scanSailings(ctx context.Context, session *session, check *Check) ([]sailingRow, error) {
	rows := make([]sailingRow, c.SailingCount)
	err := scanPrefix(ctx, session, c.schema.sailings, sailingKeyPrefix, func(key, value, version []byte) {
		sailing, keyErr := strconv.ParseUint(string(key[len(sailingKeyPrefix):]), 10, 31)
		capacity, valueErr := strconv.ParseInt(string(value), 10, 64)
		if keyErr != nil || valueErr != nil || int(sailing) >= len(rows) || rows[sailing] != (sailingRow{}) {
			check.addViolation("sailing %q with the value %.40q was not written by the benchmark", key, value)
			return
		}
		rows[sailing] = sailingRow{capacity, string(version)}
	})
	return rows, err
}

// sumBookings returns the booked quantity of each sailing.
func (c *coordinator) sumBookings(ctx context.Context, check *Check) ([]int64, error) {
	var mutex sync.Mutex
	totals, bookingCount := make([]int64, c.SailingCount), 0
	progress := rate.Sometimes{Interval: 2 * time.Second}
	addBooking := func(key, value, _ []byte) {
		mutex.Lock()
		defer mutex.Unlock()
		progress.Do(func() { c.printProgress("checking capacity conservation: %d bookings scanned", bookingCount) })
		bookingCount++
		if held, ok := parseReservation(value); ok && int(held.sailing) < len(totals) {
			totals[held.sailing] += int64(held.quantity)
		} else {
			check.addViolation("booking %q has the invalid value %.40q", key, value)
		}
	}
	err := c.runTasks(ctx, len(hexDigits), scanConcurrency, func(ctx context.Context, session *session, index int) error {
		return scanPrefix(ctx, session, c.schema.bookings, bookingKeyPrefix+hexDigits[index:index+1], addBooking)
	})
	return totals, err
}

// scanPrefix passes each row whose key is prefix followed by letters or digits to visit.
func scanPrefix(
	ctx context.Context, session *session, table, prefix string, visit func(key, value, version []byte),
) error {
	for start := prefix; start != ""; {
		page, err := session.executeCommand(ctx, "RANGE", table, start, prefix+"~")
		if err != nil {
			return err
		}
		if page.GetField("in_doubt").Integer != 0 {
			return fmt.Errorf("RANGE is in_doubt because table %s is fenced", table)
		}
		for _, row := range page.GetField("rows").Elements {
			if len(row.Elements) < 3 || len(row.Elements[0].Bytes) < len(prefix) {
				return fmt.Errorf("RANGE %s %s returned a malformed row", table, start)
			}
			visit(row.Elements[0].Bytes, row.Elements[1].Bytes, row.Elements[2].Bytes)
		}
		start = page.GetField("next").GetText()
	}
	return nil
}
