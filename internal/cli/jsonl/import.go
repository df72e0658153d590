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
	CancelSince(ctx context.Context, requestID string, since client.Position) (client.Outcome, error)
	GetTime(ctx context.Context) (time.Time, error)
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
	// ExpiredRowCount counts the rows that were omitted because their expires_at had passed.
	ExpiredRowCount int `json:"expired_row_count"`
	// LastUnknownLine, unless 0, ends a transaction from NextLine that may have taken effect, or still may.
	// UnknownID and UnknownSince are its request ID and SINCE.
	LastUnknownLine int             `json:"last_unknown_line,omitempty"`
	UnknownID       string          `json:"unknown_id,omitempty"`
	UnknownSince    client.Position `json:"unknown_since,omitzero"`
}

type importer struct {
	destination Destination
	options     ImportOptions
	// defaultScopes maps each table to its default scope at the start. That only divides the lines into transactions,
	// whose tables must have the same one. The leader applies the present default.
	defaultScopes map[string]string
	result        ImportResult
	batch         batch
	isUTF16       bool
}

// Import writes the lines of input in order, one transaction at a time, and stops at the first line that
// it cannot import. The result is valid also with an error.
func Import(
	ctx context.Context, destination Destination, input io.Reader, options ImportOptions,
) (ImportResult, error) {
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
	buffered := bufio.NewReader(input)
	prefix, _ := buffered.Peek(2) // The scanner reads again, and reports a failure.
	i.isUTF16 = string(prefix) == "\xff\xfe" || string(prefix) == "\xfe\xff"
	scanner := bufio.NewScanner(transform.NewReader(buffered, unicode.BOMOverride(transform.Nop)))
	scanner.Buffer(nil, maxLineBytes)
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		if ctx.Err() != nil {
			// After an interrupted read, the scanner returns the incomplete line.
			return fmt.Errorf("line %d: %w", lineNumber, context.Cause(ctx))
		}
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
	parsed, err := parseLine(line)
	table := cmp.Or(i.options.Table, parsed.table)
	parsed.table, parsed.lineNumber = table, lineNumber
	switch {
	case i.isUTF16 && bytes.Contains(line, []byte("\ufffd")):
		// The UTF-16 decoder replaces invalid input with that character.
		return fmt.Errorf(`line %d: invalid UTF-16, or the character U+FFFD, which must be written as \ufffd`, lineNumber)
	case err != nil:
		return fmt.Errorf("line %d: %w", lineNumber, err)
	case table == "":
		return fmt.Errorf("line %d: no table: add the field \"table\", or pass --table", lineNumber)
	case i.defaultScopes[table] == "":
		return fmt.Errorf("line %d: unknown table %.80q", lineNumber, table)
	}
	scope := cmp.Or(i.options.Scope, i.defaultScopes[table])
	if scope != i.batch.scope || len(i.batch.rows) == api.MaxOperations || i.batch.byteCount >= batchBytes {
		if err := i.commitBatch(ctx); err != nil {
			return err
		}
	}
	i.batch.rows = append(i.batch.rows, parsed)
	i.batch.scope = scope
	i.batch.byteCount += len(parsed.key) + len(parsed.value)
	return nil
}
