package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"filippo.io/age"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

// ExtractOptions selects the rows of ExtractRows.
type ExtractOptions struct {
	// Backup is a location. It may be empty as in Restore.
	Backup string
	Point  Point
	// Identities decrypts the backup and the archive, if they are encrypted.
	Identities []age.Identity
	// Tables holds names as of Point. The default is every table.
	Tables []string
	// WorkDirectory receives a temporary store with those tables. The default is os.TempDir.
	WorkDirectory string
	// Store sizes that store's caches and buffers.
	Store    kvstore.Options
	Progress ProgressFunc
}

// RowVisitor receives a row with its decompressed value. The slices are valid only during the call.
type RowVisitor func(table string, key []byte, row storedvalue.Value) error

// ExtractRows visits the rows that a restore would have, by table and in key order, without creating a cluster.
// The result's State describes the old cluster.
func ExtractRows(ctx context.Context, options ExtractOptions, visit RowVisitor) (result *Result, err error) {
	in, err := openInput(ctx, options.Backup, options.Point, options.Identities, options.Progress)
	if err == nil && len(options.Tables) > 0 {
		err = in.selectTables(ctx, options.Tables)
	}
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(options.WorkDirectory, "quorate-export-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	data, err := kvstore.Open(directory, options.Store)
	if err != nil {
		return nil, err
	}
	result = &Result{}
	if err = in.loadState(ctx, data, result); err == nil {
		err = in.visitTables(ctx, data, result, options.Tables, visit)
	}
	return result, errors.Join(err, data.Close())
}

// selectTables limits the input to the tables that have had one of names at any time since the backup.
func (in *input) selectTables(ctx context.Context, names []string) (err error) {
	var states []*metadata.State
	if in.archive != nil {
		if states, err = in.archive.ListIntactStates(ctx, in.manifest.State.Version); err != nil {
			return err
		}
	}
	in.tableIDs = map[string][]api.TableID{}
	for _, name := range names {
		for _, state := range append([]*metadata.State{in.manifest.State}, states...) {
			if table := state.FindClientTable(name); table != nil && !slices.Contains(in.tables, table.ID) {
				in.tables = append(in.tables, table.ID)
				in.tableIDs[name] = append(in.tableIDs[name], table.ID)
			}
		}
		if len(in.tableIDs[name]) == 0 {
			return metadata.NewUnknownError("table", name)
		}
	}
	return nil
}

func (in *input) visitTables(
	ctx context.Context, data *kvstore.Store, result *Result, names []string, visit RowVisitor,
) error {
	if result.Replay != nil { // This omits the tables that a restore would, before any of their rows is visited.
		if err := result.countRows(ctx, data, in.progress.beginStep("Checking", unknownSize)); err != nil {
			return err
		}
		result.RowCount = 0
	}
	if len(names) > 0 {
		result.UndefinedTables = nil // A selected table has a definition.
	}
	tables, err := in.findTables(result, names)
	if err != nil {
		return err
	}
	codec := storedvalue.NewCodec(nil)
	codec.SetState(result.State)
	snapshot, err := data.OpenSnapshot()
	if err != nil {
		return err
	}
	for i := 0; err == nil && i < len(tables); i++ {
		err = snapshot.Scan(tables[i].ID, func(key []byte, row storedvalue.Value) error {
			value, err := codec.Decode(row.Data)
			if err != nil {
				return fmt.Errorf("decode key %.64q of table %q at %v: %w", key, tables[i].Name, row.Version, err)
			}
			row.Data = value
			result.RowCount++
			return cmp.Or(visit(tables[i].Name, key, row), ctx.Err())
		})
	}
	return errors.Join(err, snapshot.Close())
}

func (in *input) findTables(result *Result, names []string) (tables []metadata.Table, err error) {
	if len(names) == 0 {
		return result.State.ListClientTables(), nil
	}
	for _, name := range names {
		if table := result.State.FindTable(name); table != nil && in.tables.Includes(table.ID) {
			tables = append(tables, *table)
			continue
		}
		if slices.Contains(result.omittedNames, name) {
			return nil, fmt.Errorf("the rows of table %q need a dictionary that the archive lacks", name)
		}
		for _, id := range slices.Backward(in.tableIDs[name]) {
			if last, isDropped := result.Replay.lastPositions[id]; isDropped {
				return nil, fmt.Errorf("table %q was dropped; for its last state, use --to-position %v", name, last)
			}
		}
		return nil, fmt.Errorf("table %q did not exist yet at position %v", name, result.Position)
	}
	return tables, nil
}
