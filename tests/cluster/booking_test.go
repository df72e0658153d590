package cluster_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
)

var (
	bookingDuration  = flag.Duration("booking.duration", 10*time.Second, "how long the booking test injects faults")
	bookingGroups    = flag.String("booking.groups", "a=2,b=2", "the booking test's topology")
	bookingScenarios = flag.String("booking.scenarios", "kill-successor partition-leader destroy-leader",
		"space-separated fault scenarios; empty selects all")
)

const (
	holdTTL         = time.Second
	bookingInterval = 2 * time.Millisecond
	sailingCount    = 8
	// vocabularyPeriod is the number of bookings after which values need a new compression dictionary.
	vocabularyPeriod = 10_000

	seatTable, holdTable, ledgerTable = "seats", "holds", "ledger"
)

var bookingTables = []string{seatTable, holdTable, ledgerTable}

type tableKey struct{ table, key string }

// transactionResult is the reply to a transaction that inserts ledgerKey.
type transactionResult struct {
	ledgerKey string
	tables    []string
	start     time.Time
	receipt   client.Receipt
	err       error
}

// bookingWorkload covers what the fault suite's workload lacks: transactions across tables, expiry,
// values with compression dictionaries, and the change feed.
type bookingWorkload struct {
	*fixture
	gateways []*client.Client

	mutex   sync.Mutex
	results []transactionResult

	// Only readChanges writes the following fields.
	cursor      client.Position
	feedRows    map[tableKey]client.Row
	expiryTimes map[string]time.Time
	mergedCount int
}

func TestBookingsExpiryAndChangeFeedAgreeUnderFaults(t *testing.T) {
	f := startFixture(t, devcluster.Options{Groups: *bookingGroups})
	w := &bookingWorkload{fixture: f, feedRows: map[tableKey]client.Row{}, expiryTimes: map[string]time.Time{}}
	for i, table := range bookingTables {
		// The field names of formatBooking are random, so only a content dictionary follows their changes.
		_, err := f.Admin.CreateTable(t.Context(), client.TableSettings{
			Name: table, GrantThreshold: new(client.Duration(time.Duration(i) * time.Millisecond)), Dictionary: new("content"),
		})
		require.NoError(t, err)
	}
	for _, node := range f.cluster.GetManifest().GetDataNodes() {
		w.gateways = append(w.gateways, f.connectClient(node.Name))
	}
	w.trainDictionary()
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { w.sendBookings(ctx) })
	group.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(pollInterval) {
			// A node may be down, or rebuilt with a shorter log. The next page comes from another.
			_ = w.readChanges(ctx, w.gateways[rand.IntN(len(w.gateways))])
		}
	})
	err := f.RunScenarios(t.Context(), strings.Fields(*bookingScenarios), *bookingDuration)
	cancel()
	group.Wait()
	require.NoError(t, err)

	var rows map[tableKey]client.Row
	f.waitUntil("every unconfirmed hold has expired", func() bool {
		rows = w.scanRows()
		return !hasUnconfirmedHold(rows)
	})
	last, err := f.putKey(f.Admin, "bookings", "last", "majority")
	require.NoError(t, err)
	for w.cursor.Less(last.Position) {
		require.NoError(t, w.readChanges(t.Context(), f.Admin))
	}
	require.Len(t, w.feedRows, len(rows))
	for key, row := range rows {
		require.Equal(t, row, w.feedRows[key], "the change feed's copy of %v", key)
	}
	w.checkAtomicity(rows)
	w.checkResults(rows)
	f.checkHistory()
}

func formatConfirmationKey(bookingKey string) string { return bookingKey + "/confirmed" }

// formatBooking returns a value of about 1 KB.
func formatBooking(number int) (value []byte) {
	names, fields := rand.New(rand.NewPCG(uint64(number/vocabularyPeriod), 0)), rand.New(rand.NewPCG(uint64(number), 1))
	for len(value) < 1000 {
		value = fmt.Appendf(value, `"%x": %d, `, names.Uint64(), fields.IntN(1000))
	}
	return value
}

// trainDictionary makes one node sample enough values before the first fault, in transactions that fail.
func (w *bookingWorkload) trainDictionary() {
	operations := []client.Operation{client.Add(seatTable, "0", -1).WithMin(0)}
	for number := range 800 {
		operations = append(operations, client.Put(ledgerTable, "sample", formatBooking(number)))
	}
	for range 2 {
		_, err := w.Admin.Commit(w.t.Context(), client.WriteOptions{}, operations...)
		require.ErrorIs(w.t, err, client.ErrConflict)
	}
}

func (w *bookingWorkload) sendBookings(ctx context.Context) {
	var group sync.WaitGroup
	for number := 0; ctx.Err() == nil; number++ {
		group.Go(func() { w.sendBooking(number) })
		time.Sleep(bookingInterval)
	}
	group.Wait()
}

// sendBooking takes a seat with a hold, and tries to confirm the hold before or after it expires.
func (w *bookingWorkload) sendBooking(number int) {
	key, value := strconv.Itoa(number), formatBooking(number)
	receipt, err := w.commitTransaction(key, value, bookingTables,
		client.Add(seatTable, strconv.Itoa(number%sailingCount), 1), client.Put(holdTable, key, value).WithTTL(holdTTL))
	if err == nil {
		time.Sleep(rand.N(2 * holdTTL))
		_, _ = w.commitTransaction(formatConfirmationKey(key), value, []string{holdTable, ledgerTable},
			client.Put(holdTable, key, value).IfVersion(receipt.Position))
	}
}

func (w *bookingWorkload) commitTransaction(
	ledgerKey string, value []byte, tables []string, operations ...client.Operation,
) (client.Receipt, error) {
	// A transaction waits for the ones that it reads, so async gets periods of its own.
	result := transactionResult{ledgerKey: ledgerKey, tables: tables, start: time.Now()}
	scopes := []string{"async", "async", "strict", "async", "any_two"}
	options := client.WriteOptions{Scope: scopes[result.start.Unix()%int64(len(scopes))]}
	// Every second request goes to one node, which therefore samples enough values for a dictionary.
	gateway := w.gateways[rand.IntN(2)*rand.IntN(len(w.gateways))]
	result.receipt, result.err = gateway.Commit(w.t.Context(), options,
		append(operations, client.Put(ledgerTable, ledgerKey, value))...)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.results = append(w.results, result)
	return result.receipt, result.err
}

// readChanges applies one page of the change feed to feedRows.
func (w *bookingWorkload) readChanges(ctx context.Context, gateway *client.Client) error {
	page, err := gateway.GetChanges(ctx, client.ChangesQuery{After: w.cursor, Limit: 10_000})
	if err != nil {
		return err
	}
	previous := w.cursor
	for _, change := range page.Changes {
		isOrdered := w.cursor.Less(change.Position) && !change.Position.Less(previous)
		assert.True(w.t, isOrdered, "change %v follows %v in the page after %v", change.Position, previous, w.cursor)
		previous = change.Position
		if !slices.Contains(bookingTables, change.Table) {
			continue
		}
		key := tableKey{change.Table, change.Key}
		assert.True(w.t, w.feedRows[key].Version.Less(change.Version), "the change of %v at %v is repeated or out of order",
			key, change.Position)
		if change.Version != change.Position {
			w.mergedCount++
		}
		w.feedRows[key] = change.Row
		if change.Deleted {
			delete(w.feedRows, key)
			w.expiryTimes[change.Key] = time.Now()
		}
	}
	w.cursor = page.Next
	return nil
}

func (w *bookingWorkload) scanRows() map[tableKey]client.Row {
	rows := map[tableKey]client.Row{}
	for _, table := range bookingTables {
		for page, err := range w.Admin.ScanPages(w.t.Context(), client.RangeQuery{Table: table}) {
			require.NoError(w.t, err)
			for _, row := range page.Rows {
				rows[tableKey{table, row.Key}] = row
			}
		}
	}
	return rows
}

func hasUnconfirmedHold(rows map[tableKey]client.Row) bool {
	for key := range rows {
		if _, isConfirmed := rows[tableKey{ledgerTable, formatConfirmationKey(key.key)}]; key.table == holdTable &&
			!isConfirmed {
			return true
		}
	}
	return false
}

// checkAtomicity derives the holds and the seat counts from the ledger.
func (w *bookingWorkload) checkAtomicity(rows map[tableKey]client.Row) {
	var seatCounts [sailingCount]int
	for key, row := range rows {
		if key.table != ledgerTable {
			continue
		}
		bookingKey, _, isConfirmation := strings.Cut(key.key, "/")
		number, err := strconv.Atoi(bookingKey)
		require.NoError(w.t, err)
		require.Equal(w.t, formatBooking(number), row.Value)
		if isConfirmation {
			require.NotZero(w.t, rows[tableKey{ledgerTable, bookingKey}], "booking %d is confirmed but absent", number)
			require.Equal(w.t, client.Row{Key: bookingKey, Value: row.Value, Version: row.Version},
				rows[tableKey{holdTable, bookingKey}])
		} else {
			seatCounts[number%sailingCount]++
		}
	}
	for sailing, count := range seatCounts {
		require.Equal(w.t, strconv.Itoa(count), string(rows[tableKey{seatTable, strconv.Itoa(sailing)}].Value),
			"seats of sailing %d", sailing)
	}
}

// checkResults compares each reply with the ledger and the loss records.
func (w *bookingWorkload) checkResults(rows map[tableKey]client.Row) {
	losses, err := w.Admin.ListLosses(w.t.Context())
	require.NoError(w.t, err)
	lostCount := 0
	for _, result := range w.results {
		row, isPresent := rows[tableKey{ledgerTable, result.ledgerKey}]
		if expiryTime, hasExpired := w.expiryTimes[result.ledgerKey]; hasExpired {
			require.GreaterOrEqual(w.t, expiryTime.UnixMilli()-result.start.UnixMilli(), holdTTL.Milliseconds(),
				"lifetime of hold %s", result.ledgerKey)
		}
		if result.err != nil {
			require.NotErrorIs(w.t, result.err, client.ErrInvalid)
			require.True(w.t, !isPresent || errors.Is(result.err, client.ErrUnknown), "a failed transaction took effect: %+v",
				result)
			continue
		}
		position := result.receipt.Position
		for _, table := range result.tables {
			isDeclaredLost := slices.ContainsFunc(losses, func(loss client.Loss) bool {
				return loss.Epoch == position.Epoch && loss.AfterIndex < position.Index && slices.Contains(loss.Tables, table)
			})
			require.Equal(w.t, !isPresent, isDeclaredLost, "table %s of %+v in the loss records %+v", table, result, losses)
		}
		if isPresent {
			require.Equal(w.t, position, row.Version)
		} else {
			require.True(w.t, result.receipt.AtRisk, "a synchronous transaction was lost: %+v", result)
			lostCount++
		}
	}
	require.NotEmpty(w.t, w.expiryTimes)
	w.t.Logf("%d transactions, %d lost, %d expiries, %d merged changes, %d epochs", len(w.results), lostCount,
		len(w.expiryTimes), w.mergedCount, w.cursor.Epoch)
}
