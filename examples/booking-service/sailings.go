package main

import (
	"context"
	"fmt"
	"strconv"

	"github.com/tervola/quorate/client"
)

type sailingListing struct {
	FreeSpaces int       `json:"free_spaces"`
	Bookings   []booking `json:"bookings"`
}

// createSailing leaves an existing sailing as it is, so that a repeated request cannot reset its free spaces.
func (s *service) createSailing(ctx context.Context, sailing string, capacity uint64) error {
	err := s.commitOperations(ctx, client.Put(sailingsTable, sailing, fmt.Append(nil, capacity)).IfAbsent())
	if getConflictReason(err) == "exists" {
		return nil
	}
	return err
}

// listSailing returns the bookings in state, or all if that is empty. It reads the counter and every page at one
// snapshot, so the free spaces agree with the bookings.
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
	listing := new(sailingListing)
	if listing.FreeSpaces, err = strconv.Atoi(string(item.Value)); err != nil {
		return nil, err
	}
	query := client.IndexQuery{Table: bookingsTable, Index: sailingIndex.Name, Equal: []any{sailing}, ReadOptions: options}
	if state != "" {
		query.Equal = append(query.Equal, state)
	}
	listing.Bookings, err = s.queryBookings(ctx, query)
	return listing, err
}
