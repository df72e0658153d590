package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

// A catalog entry lists an index like a table. If no control state has its definition, only its writes tell the two apart.

// removeUndefinedIndexes keeps the entries of an index from becoming the rows of a client table.
func (r *Result) removeUndefinedIndexes(isIndexTable func(api.TableID) (bool, error)) error {
	var tableNames []string
	for _, name := range r.UndefinedTables {
		id := r.State.FindTable(name).ID
		switch isIndex, err := isIndexTable(id); {
		case err != nil:
			return err
		case isIndex:
			r.State.RemoveTable(id)
		default:
			tableNames = append(tableNames, name)
		}
	}
	if removedCount := len(r.UndefinedTables) - len(tableNames); removedCount > 0 {
		r.inputWarnings = append(r.inputWarnings, fmt.Sprintf("%d indexes are omitted, because no input has their definitions. "+
			"Create them again; until then they enforce no unique values", removedCount))
	}
	r.UndefinedTables = tableNames
	return nil
}

var errFound = errors.New("the search has ended")

// findFirstVersion returns the position of the entry that has written the table's first row, or zero.
func findFirstVersion(data *kvstore.Store, id api.TableID) (version api.Position, _ error) {
	snapshot, err := data.OpenSnapshot()
	if err != nil {
		return version, err
	}
	err = snapshot.Scan(id, func(_ []byte, row storedvalue.Value) error {
		version = row.Version
		return errFound
	})
	if errors.Is(err, errFound) {
		err = nil
	}
	return version, errors.Join(err, snapshot.Close())
}

// hasIndexEntry reports whether one of frames writes to the table id as to an index.
func hasIndexEntry(frames []logentry.Frame, id api.TableID) bool {
	isIndexEntry := func(write logentry.Write) bool { return write.Table == id && write.IsIndexEntry }
	for i := range frames {
		entries, _ := frames[i].DecodeEntries() // The table stays without a proof.
		if slices.ContainsFunc(entries, func(entry logentry.Entry) bool { return slices.ContainsFunc(entry.Writes, isIndexEntry) }) {
			return true
		}
	}
	return false
}

// isIndexTable is false if the holder's log no longer has the proof.
func (r *Recovery) isIndexTable(id api.TableID) (isIndex bool, _ error) {
	version, err := findFirstVersion(r.holder.store, id)
	if err != nil {
		return false, err
	}
	if frames, err := r.holder.log.Read(version.Index, 1); err == nil {
		return hasIndexEntry(frames, id), nil
	}
	err = r.unapplied.visitFrames(context.Background(), func(frame *logentry.Frame) error {
		isIndex = isIndex || hasIndexEntry([]logentry.Frame{*frame}, id)
		return nil
	})
	return isIndex, err
}

// isIndexTable is false if the archive lacks the proof.
func (r *replay) isIndexTable(ctx context.Context, id api.TableID) (bool, error) {
	version, err := findFirstVersion(r.data, id)
	if err != nil || version.Index <= r.manifest.Checkpoint.Applied.Index {
		return false, err
	}
	segment, err := r.archive.ReadSegment(ctx, version.Index)
	if err != nil {
		return false, err
	}
	return hasIndexEntry(segment.Frames, id), nil
}
