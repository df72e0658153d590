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

// checkConservation scans all bookings and sailings. Each sailing's remaining capacity plus the
// quantities of its bookings must equal initialCapacity. No load may be running.
func (c *coordinator) checkConservation(ctx context.Context, check *Check) error {
	var mutex sync.Mutex
	totals, bookingCount := make([]int64, c.SailingCount), 0
	progress := rate.Sometimes{Interval: 2 * time.Second}
	addBooking := func(key, value []byte) {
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
	if err != nil {
		return err
	}
	session := newSession(c.dialer)
	defer session.close()
	err = scanPrefix(ctx, session, c.schema.sailings, sailingKeyPrefix, func(key, value []byte) {
		sailing, keyErr := strconv.ParseUint(string(key[len(sailingKeyPrefix):]), 10, 31)
		capacity, valueErr := strconv.ParseInt(string(value), 10, 64)
		if keyErr != nil || valueErr != nil || int(sailing) >= len(totals) {
			check.addViolation("sailing %q with the value %.40q was not written by the benchmark", key, value)
			return
		}
		totals[sailing] += capacity
	})
	if err != nil {
		return err
	}
	for sailing, total := range totals {
		check.CheckedCount++
		if total != initialCapacity {
			check.addViolation("sailing %d: capacity plus booked quantity is %d; expected %d", sailing, total, initialCapacity)
		}
	}
	return nil
}

// scanPrefix passes each row whose key is prefix followed by letters or digits to visit.
func scanPrefix(ctx context.Context, session *session, table, prefix string, visit func(key, value []byte)) error {
	for start := prefix; start != ""; {
		page, err := session.executeCommand(ctx, "RANGE", table, start, prefix+"~")
		if err != nil {
			return err
		}
		if page.GetField("in_doubt").Integer != 0 {
			return fmt.Errorf("RANGE is in_doubt because table %s is fenced", table)
		}
		for _, row := range page.GetField("rows").Elements {
			if len(row.Elements) < 2 || len(row.Elements[0].Bytes) < len(prefix) {
				return fmt.Errorf("RANGE %s %s returned a malformed row", table, start)
			}
			visit(row.Elements[0].Bytes, row.Elements[1].Bytes)
		}
		start = page.GetField("next").GetText()
	}
	return nil
}
