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
	// DeadlineMillis is the Unix time at which the booking is released, if it is still held.
	DeadlineMillis int64 `json:"deadline"`
}

// formatDeadline pads the time, so that keys sort by it.
func formatDeadline(unixMillis int64) string { return fmt.Sprintf("%013d/", unixMillis) }

func (b *booking) getDeadlineKey() string { return formatDeadline(b.DeadlineMillis) + b.ID }
func (b *booking) getStateKey() string    { return b.Sailing + "/" + b.State + "/" + b.ID }

func (b *booking) encodeJSON() []byte {
	encoded, _ := json.Marshal(b) // Strings and integers always encode.
	return encoded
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

func (s *service) getBooking(ctx context.Context, id string, options client.ReadOptions) (*booking, error) {
	item, err := s.database.Get(ctx, bookingsTable, id, options)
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
	err := s.commitOperations(ctx,
		client.Put(bookingsTable, id, held.encodeJSON()).IfAbsent(),
		client.Add(sailingsTable, sailing, -1).IfExists().WithMin(0),
		client.Put(stateIndexTable, held.getStateKey(), []byte(id)),
		client.Put(deadlineIndexTable, held.getDeadlineKey(), []byte(id)),
		newEvent(held))
	switch getConflictReason(err) {
	case "exists":
		existing, err := s.getBooking(ctx, id, client.ReadOptions{})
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

// endHold confirms or releases a booking. Both delete its deadline with IfExists, so exactly one of them succeeds,
// whatever the clocks say.
func (s *service) endHold(ctx context.Context, id, state string) (*booking, error) {
	current, err := s.getBooking(ctx, id, client.ReadOptions{})
	if err != nil || current.State == state {
		return current, err
	}
	if current.State != stateHeld {
		return nil, fmt.Errorf("%w: booking %s is %s", errRejected, id, current.State)
	}
	ended := new(*current)
	ended.State = state
	operations := []client.Operation{
		client.Delete(deadlineIndexTable, current.getDeadlineKey()).IfExists(),
		client.Delete(stateIndexTable, current.getStateKey()),
		client.Put(stateIndexTable, ended.getStateKey(), []byte(id)),
		client.Put(bookingsTable, id, ended.encodeJSON()),
		newEvent(ended),
	}
	if state == stateReleased {
		operations = append(operations, client.Add(sailingsTable, ended.Sailing, 1))
	}
	err = s.commitOperations(ctx, operations...)
	if getConflictReason(err) != "absent" {
		return ended, err
	}
	current, err = s.getBooking(ctx, id, client.ReadOptions{})
	if err == nil && current.State != state {
		return nil, fmt.Errorf("%w: another request has ended the hold of booking %s", errRejected, id)
	}
	return current, err
}

func (s *service) releaseOverdueHolds(ctx context.Context) error {
	query := client.RangeQuery{Table: deadlineIndexTable, End: formatDeadline(time.Now().UnixMilli())}
	for page, err := range s.database.ScanPages(ctx, query) {
		if err != nil {
			return err
		}
		for _, row := range page.Rows {
			if _, err := s.endHold(ctx, string(row.Value), stateReleased); err != nil && !errors.Is(err, errRejected) {
				return err
			}
		}
	}
	return nil
}
