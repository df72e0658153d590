package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
)

// The documents workload is the booking workload with patches for its amendments, three indexes, and queries. It has
// tables of its own, so that its indexes never slow the booking workload on the same cluster.

const (
	documentTablePrefix = "document_"
	queriesPerWrite     = 0.1
	// Each customer has at least queryRowCount preloaded bookings, which no run cancels.
	queryRowCount  = 20
	customerIndex  = "by_customer"
	customerDigits = 7
	// referenceDigits hold any key ID.
	referenceDigits = 20
	customerField   = `","customer_id":"C`
	statusField     = `","status":"`
)

// documentIndexes lack their Table.
var documentIndexes = []api.IndexDefinition{
	{Name: "by_reference", Fields: []string{"/reference"}, Unique: true},
	{Name: customerIndex, Fields: []string{"/customer_id", "/status"}},
	{Name: "by_container", Fields: []string{"/containers/*/number"}},
}

// indexedFields replace the random ones of a document, unless customerNumber is 0.
type indexedFields struct {
	reference      uint64
	customerNumber int32
}

// getIndexedFields returns those of the booking with keyID.
func (s *Settings) getIndexedFields(keyID uint64) indexedFields {
	if s.Workload != WorkloadDocuments {
		return indexedFields{}
	}
	const maxCustomerCount = 9_999_999
	customerCount := min(max(s.KeyCount/queryRowCount, 1), maxCustomerCount)
	return indexedFields{keyID, 1 + int32(keyID%uint64(customerCount))}
}

// prepareDocumentTables creates the tables and indexes that are missing, and waits until the indexes are ready.
func (c *coordinator) prepareDocumentTables(ctx context.Context, session *session) error {
	var tables []api.TableSettings
	err := session.runAdmin(ctx, api.AdminTableList, struct{}{}, &tables)
	for _, name := range []string{c.schema.bookings, c.schema.sailings, c.schema.events} {
		if err == nil && !slices.ContainsFunc(tables, func(table api.TableSettings) bool { return table.Name == name }) {
			err = session.runAdmin(ctx, api.AdminTableCreate, api.TableSettings{Name: name}, new(api.CatalogChange))
		}
	}
	if err != nil {
		return err
	}
	return retryAttempts(ctx, sessionRetryTimeout, func() error {
		var statuses []api.IndexStatus
		err := session.runAdmin(ctx, api.AdminIndexList, api.IndexName{Table: c.schema.bookings}, &statuses)
		if err != nil {
			return err
		}
		for _, definition := range documentIndexes {
			offset := slices.IndexFunc(statuses, func(status api.IndexStatus) bool { return status.Name == definition.Name })
			if offset < 0 {
				definition.Table = c.schema.bookings
				err = errors.Join(err, session.runAdmin(ctx, api.AdminIndexCreate, definition, new(api.CatalogChange)))
			}
			if offset < 0 || statuses[offset].State != api.IndexReady {
				err = errors.Join(err, fmt.Errorf("index %s of table %s is not ready", definition.Name, c.schema.bookings))
			}
		}
		return err
	})
}

func (s *session) runAdmin(ctx context.Context, operation string, argument, result any) error {
	text, _ := json.Marshal(argument) // The arguments hold only strings and flags.
	reply, err := s.executeCommand(ctx, "ADMIN", operation, string(text))
	if err != nil {
		return fmt.Errorf("%s: %w", operation, err)
	}
	return json.Unmarshal(reply.Bytes, result)
}

// drawPatch makes r a patch of the booking that it points at.
func (w *workload) drawPatch(r *request) {
	r.kind = kindPatch
	if own := w.findBooking(r.keyID); own != nil {
		own.updateCount++
	}
}

func (r *request) getPatchedStatus() string { return statuses[r.document.seed%uint64(len(statuses))] }

// appendPatch appends 4 arguments. The status is indexed.
func (s *schema) appendPatch(buffer []byte, r *request) []byte {
	var array [160]byte
	patch := append(append(array[:0], `[{"op":"replace","path":"/status","value":"`...), r.getPatchedStatus()...)
	patch = append(patch, `"},{"op":"increment","path":"/updated_at","value":1}]`...)
	return resp.AppendBulk(s.appendTarget(buffer, "PATCH", r), patch)
}

// appendQuery appends a QUERY of the bookings of r's customer.
func (s *schema) appendQuery(buffer []byte, r *request) []byte {
	var array [16]byte
	customer := append(appendDigits(append(array[:0], `"C`...), uint64(r.document.customerNumber), customerDigits), '"')
	buffer = resp.AppendBulk(resp.AppendBulk(resp.AppendArrayHeader(buffer, 7), "QUERY"), s.bookings)
	buffer = resp.AppendBulk(resp.AppendBulk(resp.AppendBulk(buffer, customerIndex), "EQ"), customer)
	return resp.AppendBulkInteger(resp.AppendBulk(buffer, "LIMIT"), queryRowCount)
}

// checkQuery requires a full page of the customer's bookings, in the order of their statuses and then of their keys.
func (w *workload) checkQuery(r *request, reply resp.Value) error {
	rows := reply.GetField("rows").Elements
	if len(rows) < min(queryRowCount, w.settings.KeyCount) || len(rows) > queryRowCount {
		return fmt.Errorf("QUERY of customer %d returned %d rows", r.document.customerNumber, len(rows))
	}
	prefix := append(appendDigits([]byte(customerField), uint64(r.document.customerNumber), customerDigits), statusField...)
	var previousStatus, previousKey []byte
	for _, row := range rows {
		if len(row.Elements) < 2 {
			return errors.New("QUERY returned a malformed row")
		}
		key := row.Elements[0].Bytes
		_, rest, hasCustomer := bytes.Cut(row.Elements[1].Bytes, prefix)
		status, _, _ := bytes.Cut(rest, []byte(`"`))
		order := bytes.Compare(previousStatus, status)
		if !hasCustomer || order > 0 || (order == 0 && bytes.Compare(previousKey, key) >= 0) {
			return fmt.Errorf("QUERY of customer %d returned %q, which is another's or out of order", r.document.customerNumber, key)
		}
		previousStatus, previousKey = status, key
	}
	return nil
}

// checkPatchConflict accepts only the absence of a booking that this generator has cancelled. A race is no cause.
func (w *workload) checkPatchConflict(r *request, reply resp.Value) error {
	own := w.findBooking(r.keyID)
	mayBeCancelled := r.keyID >= uint64(w.settings.KeyCount) && (own == nil || own.cancelSent)
	if mayBeCancelled && bytes.Contains(reply.Bytes, []byte(" reason=absent ")) {
		return nil
	}
	return fmt.Errorf("no cancellation explains %q", reply.Bytes)
}

// hasWrittenValue reports whether value is the row that the write r has left.
func (s *schema) hasWrittenValue(r *request, value []byte) bool {
	if r.kind == kindPatch {
		return bytes.Contains(value, []byte(statusField+r.getPatchedStatus()+`"`))
	}
	return bytes.Equal(value, s.appendValue(r.document, nil))
}
