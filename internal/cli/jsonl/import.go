package jsonl

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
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
	// blockBytes of lines are parsed at once.
	blockBytes = 2 * batchBytes
)

// Destination is the part of client.Client that Import uses.
type Destination interface {
	ListTables(ctx context.Context) ([]client.TableSettings, error)
	ListIndexes(ctx context.Context, table string) ([]client.IndexStatus, error)
	Get(ctx context.Context, table, key string, options client.ReadOptions) (client.Item, error)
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
	// IfAbsent omits each row whose key exists when it is written.
	IfAbsent bool
	// ClusterVersion is that of the destination. Before api.ClusterVersion6, no transaction can detect a later delete.
	ClusterVersion int
	// RowsPerSecond is 0 for no limit.
	RowsPerSecond int
	// Concurrency bounds the transactions in progress. 0 stands for 1.
	Concurrency int
}

// ImportResult says what was imported: every line in [FirstLine, NextLine), and LaterRowCount rows after those.
type ImportResult struct {
	Complete       bool           `json:"complete"`
	FirstLine      int            `json:"first_line"`
	NextLine       int            `json:"next_line"`
	RowCount       int            `json:"row_count"`
	RowCountByRule map[string]int `json:"row_count_by_rule"`
	// ExpiredRowCount counts the rows that were omitted because their expires_at had passed. Without IfAbsent, their keys
	// were deleted.
	ExpiredRowCount int `json:"expired_row_count"`
	// ExistingRowCount counts those that IfAbsent has omitted. RowCount includes the lines with delete.
	ExistingRowCount int `json:"existing_row_count"`
	// LaterRowCount counts the rows that concurrent transactions have written after a failed one. No line from NextLine on
	// that precedes one of them and has its key is unwritten, so a resumed import may write them again.
	LaterRowCount int `json:"later_row_count,omitempty"`
	// LaterUnknown holds the unknown transactions that start after NextLine.
	LaterUnknown []UnknownTransaction `json:"later_unknown,omitempty"`
	// LastUnknownLine, unless 0, ends a transaction from NextLine that may have taken effect, or still may.
	// UnknownID and UnknownSince are its request ID and SINCE.
	LastUnknownLine int             `json:"last_unknown_line,omitempty"`
	UnknownID       string          `json:"unknown_id,omitempty"`
	UnknownSince    client.Position `json:"unknown_since,omitzero"`
}

// UnknownTransaction may have taken effect, or still may.
type UnknownTransaction struct {
	FirstLine int             `json:"first_line"`
	LastLine  int             `json:"last_line"`
	ID        string          `json:"id"`
	Since     client.Position `json:"since,omitzero"`
}

type importer struct {
	destination Destination
	options     ImportOptions
	// defaultScopes maps each table to its default scope at the start. That only divides the lines into transactions,
	// whose tables must have the same one. The leader applies the present default.
	defaultScopes map[string]string
	isUTF16       bool
	// lastBlock runs importBlock while the next block is read. The fields below belong to it meanwhile.
	lastBlock errgroup.Group
	// batch is the one being filled.
	batch  *batch
	window *window
}

// Import writes the lines of input, in their order for each key, and stops at the first line that it cannot import. A
// duplicate in a unique index is known to be one only at the end of the input. The result is valid also with an error.
func Import(
	ctx context.Context, destination Destination, input io.Reader, options ImportOptions,
) (ImportResult, error) {
	options.StartLine = max(options.StartLine, 1)
	i := importer{
		destination: destination, options: options, defaultScopes: map[string]string{}, batch: new(batch),
		window: newWindow(destination, options),
	}
	tables, err := destination.ListTables(ctx)
	if err == nil {
		err = i.window.loadUniqueIndexes(ctx)
	}
	if err != nil {
		return i.window.result, err
	}
	for _, table := range tables {
		i.defaultScopes[table.Name] = *table.DefaultScope
	}
	// The lines before a bad one are imported too.
	err = errors.Join(i.importLines(ctx, input), i.startBatch(ctx))
	err = i.window.finishBatches(ctx, err)
	i.window.result.Complete = err == nil
	return i.window.result, err
}

// inputLine is not empty. startBlock sets its row and err.
type inputLine struct {
	number int
	text   []byte
	row    row
	err    error
}

func (i *importer) importLines(ctx context.Context, input io.Reader) error {
	buffered := bufio.NewReaderSize(input, batchBytes)
	prefix, _ := buffered.Peek(2) // The scanner reads again, and reports a failure.
	i.isUTF16 = string(prefix) == "\xff\xfe" || string(prefix) == "\xfe\xff"
	scanner := bufio.NewScanner(transform.NewReader(buffered, unicode.BOMOverride(transform.Nop)))
	scanner.Buffer(nil, maxLineBytes)
	var block []inputLine
	lineNumber, byteCount := 1, 0
	// After an interrupted read, the scanner returns the incomplete line.
	for ; scanner.Scan() && ctx.Err() == nil; lineNumber++ {
		if line := bytes.TrimSpace(scanner.Bytes()); lineNumber >= i.options.StartLine && len(line) > 0 {
			block = append(block, inputLine{number: lineNumber, text: bytes.Clone(line)})
			byteCount += len(line)
		}
		if byteCount >= blockBytes || len(block) > i.window.maxBatchRows {
			if err := i.startBlock(ctx, block); err != nil {
				return err
			}
			block, byteCount = make([]inputLine, 0, len(block)), 0
		}
	}
	switch err := cmp.Or(i.startBlock(ctx, block), i.lastBlock.Wait(), context.Cause(ctx)); {
	case err != nil && ctx.Err() != nil:
		return fmt.Errorf("line %d: %w", lineNumber, context.Cause(ctx))
	case err != nil:
		return err
	}
	switch err := scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return fmt.Errorf("line %d: the line exceeds the limit of %d bytes", lineNumber, maxLineBytes)
	case err != nil:
		return fmt.Errorf("line %d: %w", lineNumber, err)
	case lineNumber < i.options.StartLine:
		return fmt.Errorf("the start line is %d, but the input ends at line %d", i.options.StartLine, lineNumber-1)
	}
	return nil
}

// startBlock parses lines on every core, since one would be the limit of the import. It imports them in the background
// once the previous block is done, or returns the error of that one.
func (i *importer) startBlock(ctx context.Context, lines []inputLine) error {
	var parsers sync.WaitGroup
	for part := range slices.Chunk(lines, len(lines)/runtime.GOMAXPROCS(0)+1) {
		parsers.Go(func() {
			for j := range part {
				part[j].row, part[j].err = parseLine(part[j].text)
			}
		})
	}
	if err := i.lastBlock.Wait(); err != nil {
		return err
	}
	i.lastBlock.Go(func() error {
		parsers.Wait()
		return i.importBlock(ctx, lines)
	})
	return nil
}

func (i *importer) importBlock(ctx context.Context, lines []inputLine) error {
	for j := range lines {
		parsed := &lines[j].row
		parsed.table, parsed.lineNumber = cmp.Or(i.options.Table, parsed.table), lines[j].number
		if err := i.checkLine(&lines[j]); err != nil {
			return fmt.Errorf("line %d: %w", parsed.lineNumber, err)
		}
		scope := cmp.Or(i.options.Scope, i.defaultScopes[parsed.table])
		if scope != i.batch.scope || len(i.batch.rows) == i.window.maxBatchRows || i.batch.byteCount >= batchBytes ||
			i.batch.maxOperationCount+parsed.getMaxOperationCount() > api.MaxOperations {
			if err := i.startBatch(ctx); err != nil {
				return err
			}
		}
		i.batch.rows = append(i.batch.rows, *parsed)
		i.batch.scope = scope
		i.batch.maxOperationCount += parsed.getMaxOperationCount()
		i.batch.byteCount += len(parsed.key) + len(parsed.value)
	}
	return nil
}

func (i *importer) checkLine(line *inputLine) error {
	switch table := line.row.table; {
	case i.isUTF16 && bytes.Contains(line.text, []byte("\ufffd")):
		// The UTF-16 decoder replaces invalid input with that character.
		return errors.New(`invalid UTF-16, or the character U+FFFD, which must be written as \ufffd`)
	case line.err != nil:
		return line.err
	case table == "":
		return errors.New(`no table: add the field "table", or pass --table`)
	case i.defaultScopes[table] == "":
		return fmt.Errorf("unknown table %.80q", table)
	case line.row.isDelete && i.options.IfAbsent:
		return errors.New("--if-absent never changes an existing row, so it does not accept a line with delete")
	}
	return nil
}

// startBatch empties the batch, also if it fails.
func (i *importer) startBatch(ctx context.Context) error {
	full := i.batch
	i.batch = new(batch)
	if len(full.rows) == 0 {
		return nil
	}
	return i.window.startBatch(ctx, full)
}
