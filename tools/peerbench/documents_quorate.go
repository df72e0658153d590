package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/redis/rueidis"
)

func (connection quorateConnection) runCommand(ctx context.Context, name string, arguments ...string) rueidis.RedisResult {
	return connection.client.Do(ctx, connection.client.B().Arbitrary(name).Args(arguments...).Build())
}

func (peer *quoratePeer) CreateDocumentSchema(ctx context.Context) error {
	connection := quorateConnection{client: peer.client}
	for _, call := range [][]string{
		{"table.create", `{"name":"documents"}`},
		{"index.create", `{"table":"documents","name":"by_reference","fields":["/reference"],"unique":true}`},
		{"index.create", `{"table":"documents","name":"by_customer","fields":["/customer_id","/status"]}`},
		{"index.create", `{"table":"documents","name":"by_container","fields":["/containers/*/number"]}`},
	} {
		if err := connection.runCommand(ctx, "ADMIN", call...).Error(); err != nil {
			return fmt.Errorf("%s: %w", call, err)
		}
	}
	return retryUntilSuccess(ctx, func() error {
		type indexStatus struct{ State string }
		var indexes []indexStatus
		text, err := connection.runCommand(ctx, "ADMIN", "index.list", `{"table":"documents"}`).AsBytes()
		if err = cmp.Or(err, json.Unmarshal(text, &indexes)); err == nil && !slices.Equal(indexes, slices.Repeat([]indexStatus{{"ready"}}, 3)) {
			return fmt.Errorf("expected 3 ready indexes: %s", text)
		}
		return err
	})
}

func (*quoratePeer) FinishPreload(context.Context) error { return nil }

// runTransaction gives the operations the request ID that a condition needs.
func (connection quorateConnection) runTransaction(ctx context.Context, operations ...string) error {
	options := []string{"SCOPE", connection.scope, "ID", fmt.Sprintf("%016x%016x", rand.Uint64(), rand.Uint64())}
	err := connection.checkReceipt(connection.runCommand(ctx, "TXN", append(options, operations...)...))
	if err != nil && strings.Contains(err.Error(), "reason=duplicate") {
		return errDuplicate
	}
	return err
}

func (connection quorateConnection) InsertBookings(ctx context.Context, bookings []booking) error {
	var operations []string
	for _, inserted := range bookings {
		operations = append(operations, "PUT", "documents", inserted.key, string(inserted.text))
	}
	return connection.runTransaction(ctx, operations...)
}

func (connection quorateConnection) InsertSailings(ctx context.Context, keys []string) error {
	var operations []string
	for _, key := range keys {
		operations = append(operations, "PUT", "sailings", key, strconv.Itoa(sailingCapacity))
	}
	return connection.runTransaction(ctx, operations...)
}

func (connection quorateConnection) CreateBooking(ctx context.Context, created booking) error {
	return connection.runTransaction(ctx, "ADD", "sailings", created.sailing, fmt.Sprint(-created.quantity), "MIN", "0",
		"PUT", "documents", created.key, string(created.text), "IFABSENT")
}

func (connection quorateConnection) CancelBooking(ctx context.Context, cancelled booking) error {
	return connection.runTransaction(ctx, "ADD", "sailings", cancelled.sailing, fmt.Sprint(cancelled.quantity),
		"DELETE", "documents", cancelled.key, "IFEXISTS")
}

func (connection quorateConnection) PatchBooking(ctx context.Context, key, status string) error {
	return connection.runTransaction(ctx, "PATCH", "documents", key,
		`[{"op":"replace","path":"/status","value":"`+status+`"},{"op":"increment","path":"/revision","value":1}]`)
}

func (connection quorateConnection) GetBooking(ctx context.Context, key string) (bookingFields, error) {
	reply, err := connection.runCommand(ctx, "GET", "documents", key).AsMap()
	if rueidis.IsRedisNil(err) {
		return bookingFields{}, errAbsent
	} else if err != nil {
		return bookingFields{}, err
	}
	value := reply["value"]
	text, err := value.AsBytes()
	return parseBookingFields(text), err
}

// readValues returns the values of the rows of a RANGE or a QUERY, and the key at which it continues.
func (connection quorateConnection) readValues(ctx context.Context, name string, arguments ...string) (values [][]byte, next string, _ error) {
	reply, err := connection.runCommand(ctx, name, arguments...).AsMap()
	if err != nil {
		return nil, "", err
	}
	rowsField, nextField := reply["rows"], reply["next"]
	rows, err := rowsField.ToArray()
	for _, row := range rows {
		columns, err := row.ToArray()
		if len(columns) < 2 {
			return nil, "", errors.Join(errors.New("expected a key and a value in each row"), err)
		}
		value, _ := columns[1].AsBytes() // The checks reject an empty value.
		values = append(values, value)
	}
	next, _ = nextField.ToString() // It is null at the end.
	return values, next, err
}

func (connection quorateConnection) queryBookings(ctx context.Context, index, value string) (rows []bookingFields, _ error) {
	values, _, err := connection.readValues(ctx, "QUERY", "documents", index, "EQ", `"`+value+`"`, "LIMIT", strconv.Itoa(queryRowCount))
	for _, text := range values {
		rows = append(rows, parseBookingFields(text))
	}
	return rows, err
}

func (connection quorateConnection) QueryCustomer(ctx context.Context, customer string) ([]bookingFields, error) {
	return connection.queryBookings(ctx, "by_customer", customer)
}

func (connection quorateConnection) QueryContainer(ctx context.Context, number string) ([]bookingFields, error) {
	return connection.queryBookings(ctx, "by_container", number)
}

func (connection quorateConnection) SumCapacity(ctx context.Context) (sum int64, _ error) {
	for start := ""; ; {
		values, next, err := connection.readValues(ctx, "RANGE", "sailings", start, "", "LIMIT", "1000")
		for _, value := range values {
			capacity, parseErr := strconv.ParseInt(string(value), 10, 64)
			sum, err = sum+capacity, cmp.Or(err, parseErr)
		}
		if start = next; next == "" || err != nil {
			return sum, err
		}
	}
}
