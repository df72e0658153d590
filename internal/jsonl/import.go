package jsonl

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
)

const (
	// maxLineBytes admits the largest row even if JSON escapes every byte as \u00XX.
	maxLineBytes = 7 * api.MaxValueBytes
	// batchBytes ends a transaction. With one more row it is still below api.MaxTransactionBytes.
	batchBytes = 512 << 10
)

// Destination is the part of client.Client that Import uses.
type Destination interface {
	ListTables(ctx context.Context) ([]client.TableSettings, error)
	Commit(ctx context.Context, options client.WriteOptions, operations ...client.Operation) (client.Receipt, error)
}

// ImportOptions modifies Import.
type ImportOptions struct {
	// Table, if set, replaces the table of every line.
	Table string
	// Scope defaults to each table's default scope.
	Scope string
	// StartLine skips the lines before it. Lines count from 1.
	StartLine int
}

// ImportResult says exactly what was imported: the lines in [FirstLine, NextLine).
type ImportResult struct {
	Complete       bool           `json:"complete"`
	FirstLine      int            `json:"first_line"`
	NextLine       int            `json:"next_line"`
	RowCount       int            `json:"row_count"`
	RowCountByRule map[string]int `json:"row_count_by_rule"`
	// LastUnknownLine, unless 0, ends a transaction from NextLine that may have taken effect.
	LastUnknownLine int `json:"last_unknown_line,omitempty"`
}

type importer struct {
	destination Destination
	options     ImportOptions
	// defaultScopes maps each table to its default scope.
	defaultScopes map[string]string
	result        ImportResult
	batch         batch
}

// batch holds the rows of the lines from ImportResult.NextLine to lastLine.
type batch struct {
	operations          []client.Operation
	scope               string
	byteCount, lastLine int
}

// Import writes the lines of input in order, one transaction at a time, and stops at the first line that
// it cannot import. The result is valid also with an error.
func Import(ctx context.Context, destination Destination, input io.Reader, options ImportOptions) (ImportResult, error) {
	firstLine := max(options.StartLine, 1)
	i := importer{
		destination: destination, options: options, defaultScopes: map[string]string{},
		result: ImportResult{FirstLine: firstLine, NextLine: firstLine, RowCountByRule: map[string]int{}},
	}
	tables, err := destination.ListTables(ctx)
	if err != nil {
		return i.result, err
	}
	for _, table := range tables {
		i.defaultScopes[table.Name] = *table.DefaultScope
	}
	// The lines before a bad one are imported too.
	err = errors.Join(i.importLines(ctx, input), i.commitBatch(ctx))
	i.result.Complete = err == nil
	return i.result, err
}

func (i *importer) importLines(ctx context.Context, input io.Reader) error {
	scanner := bufio.NewScanner(transform.NewReader(input, unicode.BOMOverride(transform.Nop)))
	scanner.Buffer(nil, maxLineBytes)
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		if line := bytes.TrimSpace(scanner.Bytes()); lineNumber >= i.result.FirstLine && len(line) > 0 {
			if err := i.importLine(ctx, lineNumber, line); err != nil {
				return err
			}
		}
	}
	switch err := scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return fmt.Errorf("line %d: the line exceeds the limit of %d bytes", lineNumber, maxLineBytes)
	case err != nil:
		return fmt.Errorf("line %d: %w", lineNumber, err)
	case lineNumber < i.result.FirstLine:
		return fmt.Errorf("the start line is %d, but the input ends at line %d", i.result.FirstLine, lineNumber-1)
	}
	return nil
}

func (i *importer) importLine(ctx context.Context, lineNumber int, line []byte) error {
	put, err := parseLine(line)
	table := cmp.Or(i.options.Table, string(put.Table))
	switch {
	case err != nil:
		return fmt.Errorf("line %d: %w", lineNumber, err)
	case table == "":
		return fmt.Errorf("line %d: no table: add the field \"table\", or pass --table", lineNumber)
	case i.defaultScopes[table] == "":
		return fmt.Errorf("line %d: unknown table %.80q", lineNumber, table)
	}
	scope := cmp.Or(i.options.Scope, i.defaultScopes[table])
	if scope != i.batch.scope || len(i.batch.operations) == api.MaxOperations || i.batch.byteCount >= batchBytes {
		if err := i.commitBatch(ctx); err != nil {
			return err
		}
	}
	operation := client.Put(table, string(put.Key), put.Value)
	if put.TTLSeconds != 0 {
		operation = operation.WithTTL(time.Duration(put.TTLSeconds) * time.Second)
	}
	i.batch = batch{append(i.batch.operations, operation), scope, i.batch.byteCount + len(put.Key) + len(put.Value), lineNumber}
	return nil
}

// commitBatch empties the batch, also if it fails.
func (i *importer) commitBatch(ctx context.Context) error {
	current := i.batch
	if len(current.operations) == 0 {
		return nil
	}
	i.batch = batch{}
	receipt, err := i.destination.Commit(ctx, client.WriteOptions{Scope: current.scope}, current.operations...)
	if errors.Is(err, client.ErrUnknown) {
		i.result.LastUnknownLine = current.lastLine
	}
	if err != nil {
		return fmt.Errorf("lines %d to %d: %w", i.result.NextLine, current.lastLine, err)
	}
	i.result.NextLine = current.lastLine + 1
	i.result.RowCount += len(current.operations)
	i.result.RowCountByRule[receipt.Rule] += len(current.operations)
	return nil
}
