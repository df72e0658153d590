package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/tervola/quorate/client"
)

// A booking starts as held, and then becomes either confirmed or released.
const stateHeld, stateConfirmed, stateReleased = "held", "confirmed", "released"

// Each of these errors is final: repeating the request does not help.
var (
	errNotFound = errors.New("not found")
	errRejected = errors.New("rejected")
)

type booking struct {
	ID      string `json:"id"`
	Sailing string `json:"sailing"`
	State   string `json:"state"`
	// DeadlineMillis is the Unix time from which a held booking cannot be confirmed.
	DeadlineMillis int64 `json:"deadline"`
}

// getConflictReason returns "" unless err is a failed condition.
func getConflictReason(err error) string {
	if failure, isFailure := errors.AsType[*client.Error](err); isFailure {
		return failure.Reason
	}
	return ""
}

// commitOperations survives a failover: the client resends under one request ID, so the write takes effect at most
// once.
func (s *service) commitOperations(ctx context.Context, operations ...client.Operation) error {
	_, err := s.database.Commit(ctx, client.WriteOptions{Scope: "strict"}, operations...)
	return err
}

func (s *service) getBooking(ctx context.Context, id string) (*booking, error) {
	item, err := s.database.Get(ctx, bookingsTable, id, client.ReadOptions{})
	if err != nil {
		return nil, err
	}
	if !item.Found {
		return nil, fmt.Errorf("booking %s: %w", id, errNotFound)
	}
	found := new(booking)
	return found, json.Unmarshal(item.Value, found)
}

// createHold can be repeated at any time, because the caller chooses id and no booking is ever deleted.
func (s *service) createHold(ctx context.Context, sailing, id string) (*booking, error) {
	held := &booking{id, sailing, stateHeld, time.Now().Add(s.holdDuration).UnixMilli()}
	row, _ := json.Marshal(held) // Strings and integers always encode.
	err := s.commitOperations(ctx,
		client.Put(bookingsTable, id, row).IfAbsent(),
		client.Add(sailingsTable, sailing, -1).IfExists().WithMin(0))
	switch getConflictReason(err) {
	case "exists":
		existing, err := s.getBooking(ctx, id)
		if err == nil && existing.Sailing != sailing {
			return nil, fmt.Errorf("%w: booking %s is on sailing %s", errRejected, id, existing.Sailing)
		}
		return existing, err
	case "absent":
		return nil, fmt.Errorf("sailing %s: %w", sailing, errNotFound)
	case "below_min":
		return nil, fmt.Errorf("%w: sailing %s is sold out", errRejected, sailing)
	default:
		return held, err
	}
}

// newHoldEnd is the patch of both a confirmation and a release. Each requires the state held, so exactly one succeeds.
func newHoldEnd(id, state string) client.Operation {
	return client.Patch(bookingsTable, id, fmt.Appendf(nil, `{"state": %q}`, state)).If("/state", client.Equal, stateHeld)
}

// confirmHold compares the deadline with the cluster's time, so it fails for an overdue hold that is not released yet.
func (s *service) confirmHold(ctx context.Context, id string) (*booking, error) {
	err := s.commitOperations(ctx, newHoldEnd(id, stateConfirmed).IfNow("/deadline", client.Greater))
	return s.requireState(ctx, id, stateConfirmed, err)
}

func (s *service) releaseHold(ctx context.Context, id string) (*booking, error) {
	current, err := s.getBooking(ctx, id) // Its sailing never changes, so this read cannot become outdated.
	if err != nil {
		return nil, err
	}
	return s.requireState(ctx, id, stateReleased, s.commitRelease(ctx, current))
}

func (s *service) commitRelease(ctx context.Context, held *booking) error {
	return s.commitOperations(ctx, newHoldEnd(held.ID, stateReleased), client.Add(sailingsTable, held.Sailing, 1))
}

// requireState returns the booking after a write that has returned commitErr. A conflict is no failure if the booking has
// the expected state, because the caller may have repeated its request.
func (s *service) requireState(ctx context.Context, id, expected string, commitErr error) (*booking, error) {
	if commitErr != nil && !errors.Is(commitErr, client.ErrConflict) {
		return nil, commitErr
	}
	current, err := s.getBooking(ctx, id)
	switch {
	case err != nil || current.State == expected:
		return current, err
	case current.State == stateHeld:
		return nil, fmt.Errorf("%w: the hold of booking %s has expired", errRejected, id)
	default:
		return nil, fmt.Errorf("%w: booking %s is %s", errRejected, id, current.State)
	}
}

// queryBookings returns the rows of every page of query.
func (s *service) queryBookings(ctx context.Context, query client.IndexQuery) ([]booking, error) {
	bookings := []booking{}
	for page, err := range s.database.QueryPages(ctx, query) {
		if err != nil {
			return nil, err
		}
		for _, row := range page.Rows {
			var found booking
			if err := json.Unmarshal(row.Value, &found); err != nil {
				return nil, fmt.Errorf("booking %s: %w", row.Key, err)
			}
			bookings = append(bookings, found)
		}
	}
	return bookings, nil
}

func (s *service) releaseOverdueHolds(ctx context.Context) error {
	overdue, err := s.queryBookings(ctx, client.IndexQuery{
		Table: bookingsTable, Index: deadlineIndex.Name, Equal: []any{stateHeld}, Less: time.Now().UnixMilli(),
	})
	for _, held := range overdue {
		// After a conflict, another request has ended the hold.
		if err := s.commitRelease(ctx, &held); err != nil && !errors.Is(err, client.ErrConflict) {
			return err
		}
	}
	return err
}
