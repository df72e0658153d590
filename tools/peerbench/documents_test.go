package main

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"testing"
)

// memoryDatabase implements the operations of a documentClient's writes and of checkState. A fault makes it wrong.
type memoryDatabase struct {
	DocumentConnection
	fault      string
	bookings   map[string]*bookingFields
	references map[string]bool
	containers map[string]string
	capacity   int64
}

func (*memoryDatabase) WriteValue(context.Context, string, []byte) error { return nil }

func (d *memoryDatabase) CreateBooking(_ context.Context, created booking) error {
	reference := findField(created.text, "reference")
	if d.references[reference] && d.fault != "duplicate" {
		return errDuplicate
	}
	d.references[reference], d.bookings[created.key] = true, new(parseBookingFields(created.text))
	if d.capacity -= created.quantity; d.fault != "container" {
		d.containers[findField(created.text, "number")] = created.key
	}
	return nil
}

func (d *memoryDatabase) CancelBooking(_ context.Context, cancelled booking) error {
	if d.fault != "absent" {
		delete(d.bookings, cancelled.key)
	}
	if d.fault != "capacity" {
		d.capacity += cancelled.quantity
	}
	return nil
}

func (d *memoryDatabase) PatchBooking(_ context.Context, key, _ string) error {
	if d.fault != "revision" {
		d.bookings[key].Revision++
	}
	return nil
}

func (d *memoryDatabase) GetBooking(_ context.Context, key string) (bookingFields, error) {
	if d.bookings[key] == nil {
		return bookingFields{}, errAbsent
	}
	return *d.bookings[key], nil
}

func (d *memoryDatabase) QueryCustomer(_ context.Context, customer string) ([]bookingFields, error) {
	if d.fault == "customer" {
		customer = "other"
	}
	return slices.Repeat([]bookingFields{{Customer: customer}}, queryRowCount), nil
}

func (d *memoryDatabase) QueryContainer(_ context.Context, number string) ([]bookingFields, error) {
	return []bookingFields{{Key: d.containers[number]}}, nil
}

func (d *memoryDatabase) SumCapacity(context.Context) (int64, error) { return d.capacity, nil }

// Each kind of operation has a share of at least 5%, so 2,000 writes omit one with a probability below 1e-40.
func TestDocumentChecksNameEachFault(t *testing.T) {
	for _, fault := range []string{"", "duplicate", "container", "absent", "capacity", "revision", "customer"} {
		database := &memoryDatabase{bookings: map[string]*bookingFields{}, references: map[string]bool{}, containers: map[string]string{}}
		for id := range uint64(checkedRevisionCount) {
			_ = database.CreateBooking(t.Context(), newBooking(id, id, 0)) // The references differ.
		}
		workload := newDocumentWorkload("uniform", []DocumentConnection{database})
		workload.bookings.rankCount, database.fault = checkedRevisionCount, fault
		err := workload.loadTotals(t.Context())
		for i := 0; i < 2000 && err == nil; i++ {
			err = workload.clients[0].runWrite(t.Context())
		}
		if err == nil {
			err = workload.checkState(t.Context())
		}
		if (err == nil) != (fault == "") || (err != nil && !strings.Contains(err.Error(), fault)) {
			t.Errorf("fault %q: error = %v", fault, err)
		}
	}
}

func TestParseBookingFieldsAcceptsTheSpacesOfJSONB(t *testing.T) {
	created := newBooking(7, 7, 0)
	expected := bookingFields{Key: created.key, Customer: "C0000007", Status: findField(created.text, "status")}
	if !json.Valid(created.text) || !slices.Contains(statuses, expected.Status) {
		t.Fatalf("invalid booking: %s", created.text)
	}
	for _, text := range []string{string(created.text), strings.NewReplacer(`":`, `": `, `,"`, `, "`).Replace(string(created.text))} {
		if actual := parseBookingFields([]byte(text)); actual != expected {
			t.Errorf("fields = %+v, expected %+v", actual, expected)
		}
	}
}
