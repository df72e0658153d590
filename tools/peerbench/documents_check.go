package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
)

// The final check reads the revisions of the checkedRevisionCount most frequent bookings, and the last writes of
// checkedClientCount clients.
const checkedRevisionCount, checkedClientCount = 200, 100

func checkCustomerPage(customer string, rows []bookingFields) error {
	isOrdered := slices.IsSortedFunc(rows, func(left, right bookingFields) int { return cmp.Compare(left.Status, right.Status) })
	hasForeignRow := slices.ContainsFunc(rows, func(row bookingFields) bool { return row.Customer != customer })
	if len(rows) != queryRowCount || hasForeignRow || !isOrdered {
		return fmt.Errorf("wrong answer for customer %s: %d rows (expected %d), ordered=%t, foreign=%t",
			customer, len(rows), queryRowCount, isOrdered, hasForeignRow)
	}
	return nil
}

// readTotals returns the stored values of documentWorkload.capacity and revisions.
func readTotals(ctx context.Context, connection DocumentConnection) (capacity int64, revisions []int64, err error) {
	for id := range uint64(checkedRevisionCount) {
		row, err := connection.GetBooking(ctx, formatBookingKey(id))
		if err != nil {
			return 0, nil, fmt.Errorf("read %s: %w", formatBookingKey(id), err)
		}
		revisions = append(revisions, row.Revision)
	}
	capacity, err = connection.SumCapacity(ctx)
	return capacity, revisions, err
}

// loadTotals precedes the load, because earlier runs may have used the cluster.
func (w *documentWorkload) loadTotals(ctx context.Context) error {
	capacity, revisions, err := readTotals(ctx, w.clients[0].connection)
	w.capacity.Store(capacity)
	for id, revision := range revisions {
		w.revisions[id].Store(revision)
	}
	return err
}

// checkState follows the load. A write that has failed may have had an effect, and then fails the check too.
func (w *documentWorkload) checkState(ctx context.Context) error {
	connection := w.clients[0].connection
	if err := connection.CreateBooking(ctx, newBooking(1<<62|rand.Uint64()>>2, 0, 0)); !errors.Is(err, errDuplicate) {
		return errors.Join(errors.New("expected the unique index to reject a duplicate"), err)
	}
	capacity, revisions, err := readTotals(ctx, connection)
	if err != nil {
		return err
	}
	if expected := w.capacity.Load(); capacity != expected {
		return fmt.Errorf("the sailings have a capacity of %d, expected %d", capacity, expected)
	}
	for id, revision := range revisions {
		if expected := w.revisions[id].Load(); revision != expected {
			return fmt.Errorf("%s has revision %d, expected %d", formatBookingKey(uint64(id)), revision, expected)
		}
	}
	for _, client := range w.clients[:min(checkedClientCount, len(w.clients))] {
		if err := client.checkLastWrites(ctx, connection); err != nil {
			return err
		}
	}
	return nil
}

func (c *documentClient) checkLastWrites(ctx context.Context, connection DocumentConnection) error {
	if c.cancelledKey != "" {
		if _, err := connection.GetBooking(ctx, c.cancelledKey); !errors.Is(err, errAbsent) {
			return errors.Join(fmt.Errorf("expected the cancelled %s to be absent", c.cancelledKey), err)
		}
	}
	if len(c.active) == 0 {
		return nil
	}
	key := c.active[len(c.active)-1].key
	rows, err := connection.QueryContainer(ctx, c.lastContainer)
	if err == nil && !slices.ContainsFunc(rows, func(row bookingFields) bool { return row.Key == key }) {
		return fmt.Errorf("the bookings of container %s are %+v, expected %s among them", c.lastContainer, rows, key)
	}
	return err
}
