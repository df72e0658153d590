package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	postgreSQLUniqueViolation = "23505"
	postgreSQLContainers      = `jsonb_path_query_array(value, '$.containers[*].number')`
)

// Each operation is one prepared statement, so that a transaction takes one round trip, and holds no lock during another.
var postgreSQLStatements = map[string]string{
	"insert_bookings": `INSERT INTO documents SELECT value->>'booking_id', value FROM jsonb_array_elements($1::jsonb)`,
	"insert_sailings": fmt.Sprintf(`INSERT INTO sailings SELECT jsonb_array_elements_text($1::jsonb), %d`, sailingCapacity),
	// The sailing is updated last, so that its lock is held no longer than necessary. Its constraint undoes both.
	"create": `WITH inserted AS (INSERT INTO documents VALUES ($1, $4) RETURNING 1)
		UPDATE sailings SET capacity = capacity - $3 FROM inserted WHERE key = $2`,
	"cancel": `WITH deleted AS (DELETE FROM documents WHERE key = $1 RETURNING 1)
		UPDATE sailings SET capacity = capacity + $3 FROM deleted WHERE key = $2`,
	"patch": `UPDATE documents SET value = value || jsonb_build_object('status', $2::text, 'revision', (value->'revision')::bigint + 1)
		WHERE key = $1`,
	"get": `SELECT value FROM documents WHERE key = $1`,
	"query_customer": fmt.Sprintf(`SELECT value FROM documents WHERE value->>'customer_id' = $1 ORDER BY value->>'status' LIMIT %d`,
		queryRowCount),
	"query_container": `SELECT value FROM documents WHERE ` + postgreSQLContainers + ` @> jsonb_build_array($1::text)`,
	"sum_capacity":    `SELECT sum(capacity) FROM sailings`,
}

func runPostgreSQLStatements(ctx context.Context, statements ...string) error {
	connection, err := pgx.Connect(ctx, postgreSQLURL)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	for _, statement := range statements {
		if _, err := connection.Exec(ctx, statement); err != nil {
			return fmt.Errorf("%s: %w", statement, err)
		}
	}
	return nil
}

func (postgreSQLPeer) CreateDocumentSchema(ctx context.Context) error {
	return runPostgreSQLStatements(ctx,
		`CREATE TABLE documents (key text PRIMARY KEY, value jsonb NOT NULL) WITH (fillfactor = 80)`,
		`CREATE TABLE sailings (key text PRIMARY KEY, capacity bigint NOT NULL CHECK (capacity >= 0)) WITH (fillfactor = 50)`,
		`CREATE UNIQUE INDEX ON documents ((value->>'reference'))`,
		`CREATE INDEX ON documents ((value->>'customer_id'), (value->>'status'))`,
		`CREATE INDEX ON documents USING gin (`+postgreSQLContainers+` jsonb_path_ops)`)
}

func (postgreSQLPeer) FinishPreload(ctx context.Context) error {
	return runPostgreSQLStatements(ctx, "VACUUM ANALYZE")
}

// runStatement prepares one of postgreSQLStatements at its first use.
func (connection postgreSQLConnection) runStatement(ctx context.Context, name string, arguments ...string) *pgconn.Result {
	if !connection.isPrepared[name] {
		if _, err := connection.session.Prepare(ctx, name, postgreSQLStatements[name], nil); err != nil {
			return &pgconn.Result{Err: err}
		}
		connection.isPrepared[name] = true
	}
	values := make([][]byte, len(arguments))
	for i, argument := range arguments {
		values[i] = []byte(argument)
	}
	return connection.session.ExecPrepared(ctx, name, values, nil, nil).Read()
}

func (connection postgreSQLConnection) changeRow(ctx context.Context, name string, arguments ...string) error {
	result := connection.runStatement(ctx, name, arguments...)
	if failure, ok := errors.AsType[*pgconn.PgError](result.Err); ok && failure.Code == postgreSQLUniqueViolation {
		return errDuplicate
	}
	if result.Err == nil && result.CommandTag.RowsAffected() != 1 {
		return fmt.Errorf("%s of %s changed %d rows, expected 1", name, arguments[0], result.CommandTag.RowsAffected())
	}
	return result.Err
}

func (connection postgreSQLConnection) readBookings(ctx context.Context, name, argument string) (rows []bookingFields, _ error) {
	result := connection.runStatement(ctx, name, argument)
	for _, row := range result.Rows {
		rows = append(rows, parseBookingFields(row[0]))
	}
	return rows, result.Err
}

func (connection postgreSQLConnection) InsertBookings(ctx context.Context, bookings []booking) error {
	var array []byte
	for _, inserted := range bookings {
		array = append(append(array, ','), inserted.text...)
	}
	return connection.runStatement(ctx, "insert_bookings", "["+string(array[1:])+"]").Err
}

func (connection postgreSQLConnection) InsertSailings(ctx context.Context, keys []string) error {
	return connection.runStatement(ctx, "insert_sailings", `["`+strings.Join(keys, `","`)+`"]`).Err
}

func (connection postgreSQLConnection) CreateBooking(ctx context.Context, created booking) error {
	return connection.changeRow(ctx, "create", created.key, created.sailing, fmt.Sprint(created.quantity), string(created.text))
}

func (connection postgreSQLConnection) CancelBooking(ctx context.Context, cancelled booking) error {
	return connection.changeRow(ctx, "cancel", cancelled.key, cancelled.sailing, fmt.Sprint(cancelled.quantity))
}

func (connection postgreSQLConnection) PatchBooking(ctx context.Context, key, status string) error {
	return connection.changeRow(ctx, "patch", key, status)
}

func (connection postgreSQLConnection) GetBooking(ctx context.Context, key string) (bookingFields, error) {
	rows, err := connection.readBookings(ctx, "get", key)
	if len(rows) == 0 {
		return bookingFields{}, cmp.Or(err, errAbsent)
	}
	return rows[0], err
}

func (connection postgreSQLConnection) QueryCustomer(ctx context.Context, customer string) ([]bookingFields, error) {
	return connection.readBookings(ctx, "query_customer", customer)
}

func (connection postgreSQLConnection) QueryContainer(ctx context.Context, number string) ([]bookingFields, error) {
	return connection.readBookings(ctx, "query_container", number)
}

func (connection postgreSQLConnection) SumCapacity(ctx context.Context) (int64, error) {
	result := connection.runStatement(ctx, "sum_capacity")
	if result.Err != nil {
		return 0, result.Err
	}
	return strconv.ParseInt(string(result.Rows[0][0]), 10, 64)
}
