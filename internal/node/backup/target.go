package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"filippo.io/age"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/control/filedisk"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/datadir"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/archive"
	"github.com/tervola/quorate/internal/storage/diskio"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

// Target is the one node of a new cluster that receives the data. The other members start empty and
// rebuild from it.
type Target struct {
	Members []metadata.Member
	Name    string
	// Directory is the node's data directory. It must be absent or empty.
	Directory string
	// Store should have the node's settings for request IDs, since a replay lets them expire.
	Store kvstore.Options
	// Point selects the state that Restore creates.
	Point Point
	// Identities decrypts the inputs of Restore, if they are encrypted.
	Identities []age.Identity
	Progress   ProgressFunc
}

const unknownSize = -1

// ProgressFunc begins a step of totalBytes, which may be unknownSize, and returns a writer that counts its bytes.
type ProgressFunc func(step string, totalBytes int64) io.Writer

func (p ProgressFunc) beginStep(step string, totalBytes int64) io.Writer {
	if p == nil {
		return io.Discard
	}
	return p(step, totalBytes)
}

// Result describes a new cluster.
type Result struct {
	State *metadata.State
	// Position is the end of what survives of the old cluster's log.
	Position api.Position
	// LogTime is the time of the log at Position. Only a recovery sets it.
	LogTime time.Time
	// Join is nil unless the cluster was recovered in place. RowCount is then unknown.
	Join *JoinToken
	// Losses holds the elements of State.Losses that the old cluster did not have.
	Losses                []metadata.Loss
	RowCount, MergedCount uint64
	// LacksCatalog says that changes of users, scopes or tables precede Position, and that no input has them.
	LacksCatalog bool
	// UndefinedTables holds the generated names of the tables that only the log knows.
	UndefinedTables []string
	// Undecided is complete once Recovery.CreateCluster has succeeded.
	Undecided []UndecidedWrite
	// Replay is nil unless an archive was replayed.
	Replay *ReplaySummary
	// log describes what the new cluster's store has applied.
	log metadata.LogSummary
	// logBeforeCopies describes the log up to Position, if appendedCount is positive.
	logBeforeCopies metadata.LogSummary
	// copies is nil unless a new node is created.
	copies *copyLog
	// archive is the replayed one, or nil.
	archive *archive.Archive
	// mergeEpoch precedes the new cluster's first epoch. It is the epoch of the entries that Recover merges.
	mergeEpoch uint64
	// appendedCount is the number of entries of mergeEpoch.
	appendedCount uint64
	// omittedNames holds the names of Replay.OmittedTables.
	omittedNames  []string
	inputWarnings []string
}

// ListWarnings says what the result lacks of its inputs, or of the catalog at Position.
func (r *Result) ListWarnings() (warnings []string) {
	warnings = slices.Clone(r.inputWarnings)
	if r.LacksCatalog {
		warnings = append(warnings, fmt.Sprintf("some changes of users, scopes or tables before position %v are in none of "+
			"the inputs. Check the users, their rights and the tables' settings", r.Position))
	}
	if len(r.UndefinedTables) > 0 {
		warnings = append(warnings, fmt.Sprintf("tables %v have their rows, but their names and settings are lost",
			r.UndefinedTables))
	}
	if len(r.omittedNames) > 0 {
		warnings = append(warnings, fmt.Sprintf("tables %v are omitted, because their rows need a dictionary that the "+
			"archive lacks", r.omittedNames))
	}
	return warnings
}

func listTableIDs(state *metadata.State) []api.TableID {
	tables := make([]api.TableID, len(state.Tables))
	for i := range tables {
		tables[i] = state.Tables[i].ID
	}
	return tables
}

// listTailLosses returns what is lost when the history ends at last. If a failover forked there, the epoch of last may
// have acknowledged more; the caller accounts for that only if state has its fence.
func listTailLosses(state *metadata.State, last api.Position) (losses []metadata.Loss) {
	tables := listTableIDs(&metadata.State{Tables: state.ListClientTables()})
	for _, start := range state.History {
		end, _ := state.History.FindEnd(start.Epoch)
		isCut := end > last.Index || (end == last.Index && state.FindFence(start.Epoch) == nil)
		if isCut && len(tables) > 0 {
			losses = append(losses, metadata.Loss{Epoch: start.Epoch, AfterIndex: last.Index, Tables: tables})
		}
	}
	return losses
}

// extendLastTailLoss extends the tail loss of old's last epoch up to the new cluster's epochs. The old cluster may have
// acknowledged writes in epochs that old does not know.
func (r *Result) extendLastTailLoss(old *metadata.State) {
	for i := range r.Losses {
		if loss := &r.Losses[i]; loss.Epoch == old.History[len(old.History)-1].Epoch && loss.LastIndex == 0 {
			loss.LastEpoch = r.mergeEpoch - 1
		}
	}
}

// deriveState sets r.State from the other fields.
func (r *Result) deriveState(old *metadata.State, target *Target) (err error) {
	// A cluster that already had such names may keep them, since its scopes can refer to them.
	caseErr := metadata.CheckLetterCase(nil, target.Members)
	if caseErr != nil && metadata.CheckLetterCase(nil, old.Members) == nil {
		return caseErr
	}
	r.mergeEpoch = cmp.Or(r.mergeEpoch, metadata.DrawRestoredEpoch(old.Epoch))
	r.extendLastTailLoss(old)
	previous, last := *old, r.Position
	previous.Epoch, previous.Losses = r.mergeEpoch, slices.Concat(old.Losses, r.Losses)
	if r.appendedCount > 0 {
		previous.History = append(old.History.CutAt(last.Index), metadata.EpochStart{
			Epoch: previous.Epoch, FirstIndex: last.Index + 1, Leader: api.NoNode,
		})
		last = api.Position{Epoch: previous.Epoch, Index: last.Index + r.appendedCount}
	}
	r.State, err = metadata.NewRecoveredState(rand.Text(), target.Members, target.Name, &previous, last)
	if err != nil {
		return err
	}
	r.State.ExaminedEpoch, r.State.InheritedLog = r.mergeEpoch, r.log
	if r.copies != nil && r.appendedCount > 0 {
		r.State.InheritedLog.BeforeCopies = new(r.logBeforeCopies)
	}
	return nil
}

// createNode lets fill write the target's store and complete result. The control records, which make the
// directory a member of a cluster, are written last.
func (t *Target) createNode(ctx context.Context, result *Result, fill func(*kvstore.Store) error) error {
	return fillDirectory(t.Directory, func() (err error) {
		directory, err := datadir.Lock(t.Directory)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, directory.Close()) }()
		data, err := kvstore.Open(datadir.GetStorePath(t.Directory), t.Store)
		if err != nil {
			return err
		}
		result.copies = &copyLog{path: datadir.GetLogPath(t.Directory)}
		if err = errors.Join(fill(data), result.copies.Close()); err == nil {
			err = errors.Join(data.Flush(), result.countRows(ctx, data, t.Progress.beginStep("Checking", unknownSize)))
		}
		if err = errors.Join(err, data.Close()); err != nil {
			return err
		}
		return bootstrapControl(datadir.GetControlPath(t.Directory), result.State, t.Name)
	})
}

// bootstrapControl writes the first control records of the member called name to the directory at path.
func bootstrapControl(path string, state *metadata.State, name string) error {
	disk, err := filedisk.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(control.Bootstrap(disk, state, name), disk.Close())
}

var errNoDictionary = errors.New("which no catalog has")

// addArchivedDictionary adds the dictionary id to table and to its definition in r.State, or returns errNoDictionary.
func (r *Result) addArchivedDictionary(ctx context.Context, table *metadata.Table, id uint32) error {
	if r.archive == nil {
		return errNoDictionary
	}
	found, err := r.archive.FindDictionary(ctx, table.ID, id)
	if found == nil {
		return cmp.Or(err, errNoDictionary)
	}
	table.Dictionaries = append(slices.Clip(table.Dictionaries), *found)
	slices.SortFunc(table.Dictionaries, compareDictionaryIDs)
	r.State.Tables = slices.Clone(r.State.Tables)
	*r.State.GetTable(table.ID) = *table
	r.State.LastDictionary = max(r.State.LastDictionary, id)
	return nil
}

// countRows reads every row, which finds damage that the store's files had before they were copied.
func (r *Result) countRows(ctx context.Context, data *kvstore.Store, progress io.Writer) error {
	snapshot, err := data.OpenSnapshot()
	if err != nil {
		return err
	}
	for _, table := range slices.Clone(r.State.Tables) {
		startCount := r.RowCount
		err = snapshot.Scan(table.ID, func(_ []byte, row storedvalue.Value) error {
			if !metadata.IsInternalTable(table.Name) {
				r.RowCount++
			}
			id := storedvalue.GetDictionaryID(row.Data)
			if id != 0 && !slices.ContainsFunc(table.Dictionaries, func(d metadata.Dictionary) bool { return d.ID == id }) {
				if err := r.addArchivedDictionary(ctx, &table, id); err != nil {
					return fmt.Errorf("the row at %v needs dictionary %d, %w", row.Version, id, err)
				}
			}
			_, _ = progress.Write(row.Data)
			return ctx.Err()
		})
		if errors.Is(err, errNoDictionary) && r.Replay != nil { // The other tables are still restorable.
			r.RowCount, err = startCount, nil
			r.Replay.OmittedTables = append(r.Replay.OmittedTables, table.ID)
			r.omittedNames = append(r.omittedNames, table.Name)
			r.State.RemoveTable(table.ID)
		}
		if err != nil {
			err = fmt.Errorf("read table %q: %w", table.Name, err)
			break
		}
	}
	return errors.Join(err, snapshot.Close())
}

// installCheckpoint copies stream into data.
func installCheckpoint(
	ctx context.Context, data *kvstore.Store, manifest storage.Manifest, stream io.Reader, progress ProgressFunc,
) error {
	installer, err := data.BeginInstall(manifest)
	if err != nil {
		return err
	}
	output := io.MultiWriter(installer, progress.beginStep("Copying", manifest.GetSize()))
	buffer := make([]byte, chunkBytes)
	for copiedBytes := int64(chunkBytes); copiedBytes == chunkBytes && err == nil; {
		copiedBytes, err = io.CopyBuffer(output, io.LimitReader(stream, chunkBytes), buffer)
		err = errors.Join(err, ctx.Err())
	}
	if err == nil {
		err = installer.Commit()
	}
	return errors.Join(err, installer.Close())
}

// fillDirectory runs fill on a directory that is absent or empty, and empties it again if fill fails.
func fillDirectory(directory string, fill func() error) error {
	if err := diskio.CreateDirectory(vfs.Default, directory); err != nil {
		return err
	}
	listEntries := func() ([]os.DirEntry, error) {
		entries, err := os.ReadDir(directory)
		return slices.DeleteFunc(entries, func(e os.DirEntry) bool { return e.Name() == "lost+found" }), err
	}
	// The marker excludes a concurrent run, whose files the cleanup would otherwise delete.
	marker := filepath.Join(directory, "incomplete")
	if err := os.Mkdir(marker, 0o700); err != nil {
		return fmt.Errorf("directory %s is in use, or holds an interrupted copy: %w", directory, err)
	}
	if entries, err := listEntries(); err != nil || len(entries) > 1 {
		return errors.Join(fmt.Errorf("directory %s is not empty", directory), err, os.Remove(marker))
	}
	err := fill()
	if err != nil {
		entries, _ := listEntries()
		for _, created := range entries {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, created.Name())))
		}
	}
	return errors.Join(err, os.RemoveAll(marker))
}
