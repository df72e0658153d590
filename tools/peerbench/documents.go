package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// The documents workload has the mix, the indexes and the queries of 'quorate bench --workload documents'. The shares are
// fractions of writes, and the remainder is cancellations.
const (
	bookShare, patchShare, trackShare = 0.25, 0.20, 0.50
	getsPerWrite, queriesPerWrite     = 0.1, 0.1

	preloadedCount = 200_000
	sailingCount   = 20_000
	// Each customer has queryRowCount preloaded bookings, which no client cancels.
	queryRowCount   = 20
	customerCount   = preloadedCount / queryRowCount
	sailingCapacity = 1_000_000_000
	// preloadBatchSize divides preloadedCount and sailingCount.
	preloadBatchSize, preloadWorkerCount = 100, 16
)

// DocumentPeer is a Peer that also runs the documents workload.
type DocumentPeer interface {
	// CreateDocumentSchema creates the tables of bookings and sailings. The bookings get a unique index of reference, an
	// index of customer_id and status, and one of the number of each of containers.
	CreateDocumentSchema(ctx context.Context) error
	// FinishPreload does the maintenance that an operator would run after a bulk load.
	FinishPreload(ctx context.Context) error
}

// DocumentConnection is the Connection of a DocumentPeer. Each write is atomic, meets the configured commit rule, and
// fails unless it has changed every row that it names. WriteValue writes to a table without an index.
type DocumentConnection interface {
	Connection
	InsertBookings(ctx context.Context, bookings []booking) error
	InsertSailings(ctx context.Context, keys []string) error
	// CreateBooking takes the booking's quantity from its sailing, if that much remains. It returns errDuplicate if another
	// booking has its reference.
	CreateBooking(ctx context.Context, created booking) error
	// CancelBooking deletes the booking, and returns its quantity to its sailing.
	CancelBooking(ctx context.Context, cancelled booking) error
	// PatchBooking sets the status, and increments the revision.
	PatchBooking(ctx context.Context, key, status string) error
	// GetBooking returns errAbsent if there is no booking.
	GetBooking(ctx context.Context, key string) (bookingFields, error)
	// QueryCustomer reads the first queryRowCount bookings of a customer whole, in the order of their statuses.
	QueryCustomer(ctx context.Context, customer string) ([]bookingFields, error)
	QueryContainer(ctx context.Context, number string) ([]bookingFields, error)
	// SumCapacity returns what remains on all sailings together.
	SumCapacity(ctx context.Context) (int64, error)
}

var (
	errDuplicate = errors.New("another booking has the reference")
	errAbsent    = errors.New("the booking is absent")
)

type booking struct {
	key, sailing string
	quantity     int64
	text         []byte
}

// bookingFields is the part of a stored booking that the checks use.
type bookingFields struct {
	Key      string `bson:"booking_id"`
	Customer string `bson:"customer_id"`
	Status   string `bson:"status"`
	Revision int64  `bson:"revision"`
}

// findField returns the text of the first member called name, without its quotes. It accepts the spaces of jsonb's output.
func findField(text []byte, name string) string {
	_, rest, _ := bytes.Cut(text, []byte(`"`+name+`":`))
	return string(bytes.Trim(rest[:max(bytes.IndexAny(rest, ",}"), 0)], ` "`))
}

// parseBookingFields is far quicker than a JSON decoder, which would make the driver the limit.
func parseBookingFields(text []byte) bookingFields {
	revision, _ := strconv.ParseInt(findField(text, "revision"), 10, 64) // A check finds a wrong one.
	return bookingFields{findField(text, "booking_id"), findField(text, "customer_id"), findField(text, "status"), revision}
}

func formatBookingKey(id uint64) string  { return fmt.Sprintf("booking:%016x", id*0x9e3779b97f4a7c15) }
func formatCustomer(id uint64) string    { return fmt.Sprintf("C%07d", id%customerCount) }
func formatSailingKey(number int) string { return fmt.Sprintf("sailing:%06d", number) }

// newBooking returns the booking with id, which has the reference of the one with referenceID.
func newBooking(id, referenceID uint64, sailing int) booking {
	key := formatBookingKey(id)
	text := fmt.Appendf(nil, `{"reference":"TF%020d","customer_id":"%s","revision":0`, referenceID*0x9e3779b97f4a7c15, formatCustomer(id))
	start := len(text)
	text = appendBooking(text, key)
	text[start] = ','
	return booking{key, formatSailingKey(sailing), 1 + rand.Int64N(4), text}
}

func preloadDocuments(ctx context.Context, peer DocumentPeer, connections []DocumentConnection) error {
	if err := peer.CreateDocumentSchema(ctx); err != nil {
		return fmt.Errorf("create the schema: %w", err)
	}
	var nextID atomic.Int64
	var workers errgroup.Group
	for _, connection := range connections[:min(preloadWorkerCount, len(connections))] {
		workers.Go(func() (err error) {
			for end := nextID.Add(preloadBatchSize); end <= preloadedCount && err == nil; end = nextID.Add(preloadBatchSize) {
				var bookings []booking
				var sailings []string
				for id := end - preloadBatchSize; id < end; id++ {
					bookings, sailings = append(bookings, newBooking(uint64(id), uint64(id), 0)), append(sailings, formatSailingKey(int(id)))
				}
				if err = connection.InsertBookings(ctx, bookings); err == nil && end <= sailingCount {
					err = connection.InsertSailings(ctx, sailings)
				}
			}
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	return peer.FinishPreload(ctx)
}

// documentWorkload is what the clients of one run share.
type documentWorkload struct {
	bookings, sailings, events keyGenerator
	// capacity and revisions are what the database must hold after the acknowledged writes.
	capacity  atomic.Int64
	revisions [checkedRevisionCount]atomic.Int64
	clients   []*documentClient
}

func newDocumentWorkload(distribution string, connections []DocumentConnection) *documentWorkload {
	w := &documentWorkload{
		bookings: newKeyGenerator(distribution, preloadedCount), sailings: newKeyGenerator(distribution, sailingCount),
		events: newKeyGenerator(distribution, keyCount),
	}
	for _, connection := range connections {
		w.clients = append(w.clients, &documentClient{workload: w, connection: connection, nextID: 1<<63 | rand.Uint64()>>1})
	}
	return w
}

// documentClient has one request in flight.
type documentClient struct {
	workload   *documentWorkload
	connection DocumentConnection
	nextID     uint64
	// active holds its bookings without their texts, and lastContainer the number of a container of the last one.
	active                      []booking
	lastContainer, cancelledKey string
}

// runWrite makes one write, and before it the reads that accompany one.
func (c *documentClient) runWrite(ctx context.Context) error {
	w := c.workload
	if err := c.runReads(ctx); err != nil {
		return err
	}
	switch choice := rand.Float64(); {
	case choice < trackShare:
		key := w.events.generateKey()
		return c.connection.WriteValue(ctx, key, appendBooking(nil, key))
	case choice < trackShare+patchShare:
		id := w.bookings.generateRank()
		err := c.connection.PatchBooking(ctx, formatBookingKey(uint64(id)), sampleString(statuses))
		if err == nil && id < len(w.revisions) {
			w.revisions[id].Add(1)
		}
		return err
	case choice < trackShare+patchShare+bookShare || len(c.active) < 2:
		created := newBooking(c.nextID, c.nextID, w.sailings.generateRank())
		c.nextID++
		err := c.connection.CreateBooking(ctx, created)
		if err == nil {
			w.capacity.Add(-created.quantity)
			c.lastContainer, created.text = findField(created.text, "number"), nil
			c.active = append(c.active, created)
		}
		return err
	default:
		cancelled := c.active[0]
		c.active = c.active[1:]
		err := c.connection.CancelBooking(ctx, cancelled)
		if err == nil {
			w.capacity.Add(cancelled.quantity)
			c.cancelledKey = cancelled.key
		}
		return err
	}
}

func (c *documentClient) runReads(ctx context.Context) error {
	choice := rand.Float64()
	if choice >= getsPerWrite+queriesPerWrite {
		return nil
	}
	id := uint64(c.workload.bookings.generateRank())
	if choice < getsPerWrite {
		row, err := c.connection.GetBooking(ctx, formatBookingKey(id))
		if err == nil && (row.Key != formatBookingKey(id) || row.Customer != formatCustomer(id)) {
			return fmt.Errorf("wrong answer: the read of %s returned %+v", formatBookingKey(id), row)
		}
		return err
	}
	rows, err := c.connection.QueryCustomer(ctx, formatCustomer(id))
	if err != nil {
		return err
	}
	return checkCustomerPage(formatCustomer(id), rows)
}
