package main

import (
	"context"
	"fmt"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/tervola/quorate/client"
)

// maxConcurrentReads bounds the reads that one listing pipelines.
const maxConcurrentReads = 32

type sailingListing struct {
	FreeSpaces int        `json:"free_spaces"`
	Bookings   []*booking `json:"bookings"`
}

// createSailing leaves an existing sailing as it is, so that a repeated request cannot reset its free spaces.
func (s *service) createSailing(ctx context.Context, sailing string, capacity uint64) error {
	err := s.commitOperations(ctx, client.Put(sailingsTable, sailing, fmt.Append(nil, capacity)).IfAbsent())
	if getConflictReason(err) == "exists" {
		return nil
	}
	return err
}

// listSailing returns the bookings in state, or all if that is empty. It reads three tables at one snapshot. Otherwise
// a booking could change between the read of its index entry and that of its row.
func (s *service) listSailing(ctx context.Context, sailing, state string) (*sailingListing, error) {
	snapshot, err := s.database.TakeSnapshot(ctx, 0)
	if err != nil {
		return nil, err
	}
	options := client.ReadOptions{At: snapshot.ID}
	item, err := s.database.Get(ctx, sailingsTable, sailing, options)
	if err != nil {
		return nil, err
	}
	if !item.Found {
		return nil, fmt.Errorf("sailing %s: %w", sailing, errNotFound)
	}
	listing := &sailingListing{Bookings: []*booking{}}
	if listing.FreeSpaces, err = strconv.Atoi(string(item.Value)); err != nil {
		return nil, err
	}
	prefix := sailing
	if state != "" {
		prefix += "/" + state
	}
	// "0" is the byte after "/".
	query := client.RangeQuery{Table: stateIndexTable, Start: prefix + "/", End: prefix + "0", ReadOptions: options}
	for page, err := range s.database.ScanPages(ctx, query) {
		if err != nil {
			return nil, err
		}
		bookings, err := s.getIndexedBookings(ctx, page.Rows, options)
		if err != nil {
			return nil, err
		}
		listing.Bookings = append(listing.Bookings, bookings...)
	}
	return listing, nil
}

func (s *service) getIndexedBookings(
	ctx context.Context, entries []client.Row, options client.ReadOptions,
) ([]*booking, error) {
	bookings := make([]*booking, len(entries))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentReads)
	for i, entry := range entries {
		reads.Go(func() (err error) {
			bookings[i], err = s.getBooking(ctx, string(entry.Value), options)
			return err
		})
	}
	return bookings, reads.Wait()
}
