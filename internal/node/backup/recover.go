package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/merge"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

// Recovery is the best that a set of stopped nodes still holds of their cluster.
type Recovery struct {
	// Result has Position and Losses, and the old cluster's State until CreateCluster succeeds.
	Result
	survivors []*survivor
	// stateEpoch is that of the survivor with the latest state.
	stateEpoch uint64
	// joiners contribute nothing: they are of the cluster that an earlier recovery in place of a survivor has replaced.
	joiners []*survivor
	// holder has the longest log in the history; unapplied is the part of it that its store lacks.
	holder    *survivor
	unapplied frameRange
	// orphans holds the longest orphan log of each of State.Fences.
	orphans []frameRange
	// hasPendingLoss says that the failover which has ended the log's last epoch may have lost safe entries.
	hasPendingLoss bool
	// lacksFence says that no survivor's state has a fence of the log's last epoch.
	lacksFence bool
	// extendsLog says that the holder's log gets each frame that the recovery applies.
	extendsLog bool
}

// OpenRecovery locks and examines the data directories at paths. It changes none of their data.
func OpenRecovery(paths []string) (*Recovery, error) {
	return OpenRecoveryWith(paths, kvstore.Options{})
}

// OpenRecoveryWith is OpenRecovery with the options of each survivor's store.
func OpenRecoveryWith(paths []string, options kvstore.Options) (*Recovery, error) {
	return openRecovery(paths, survivor{storeOptions: options})
}

// OpenInPlace is OpenRecovery for JoinCluster, and for ConvertInPlace, which needs the options of Target.Store. A directory
// with a separate log gets a copy of it, since that log may be another's.
func OpenInPlace(paths []string, options kvstore.Options) (*Recovery, error) {
	return openRecovery(paths, survivor{storeOptions: options, changesLog: true})
}

// openRecovery takes the settings of each survivor from template.
func openRecovery(paths []string, template survivor) (*Recovery, error) {
	r := &Recovery{}
	for _, path := range paths {
		s := new(template)
		r.survivors = append(r.survivors, s)
		if err := s.openFiles(path); err != nil {
			return nil, errors.Join(fmt.Errorf("%s: %w", path, err), r.Close())
		}
	}
	if err := cmp.Or(r.separateJoiners(), r.selectState()); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	for _, s := range r.survivors {
		if s.store == nil {
			continue
		}
		unapplied := s.findUnapplied(r.State.History)
		if r.holder == nil || r.Position.Less(unapplied.last) || (r.Position == unapplied.last && s.interrupted != nil) {
			r.holder = s
			r.unapplied = unapplied
			r.Position = unapplied.last
		}
	}
	err := errors.New("none of the directories belongs to a data node")
	if r.holder != nil {
		r.LogTime = r.holder.findLogTime(r.Position)
		if err = r.planLosses(); err == nil {
			r.resumeInterrupted()
		}
		if clusterID, end := findContinuedLog(r.State, r.Position); clusterID != r.State.ClusterID {
			r.inputWarnings = append(r.inputWarnings, fmt.Sprintf("this data was already recovered in place, and continues %v "+
				"of cluster %s. The later writes of that cluster are lost too; `quorate losses` will list them", end, clusterID))
		}
	}
	if err = errors.Join(err, r.checkSetAside()); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

// planLosses plans the merges, and sets Losses to what they leave out.
func (r *Recovery) planLosses() error {
	logged, sequence, err := r.readLoggedCatalog()
	if err != nil {
		return err
	}
	r.LacksCatalog = r.State.GetCatalogSequence() < sequence || r.State.NextTable < logged.NextTable
	r.State = new(*r.State)
	r.State.CatalogChangeCount = max(r.State.CatalogChangeCount+1, sequence) - 1
	_, hasEpoch := r.State.History.FindEnd(r.Position.Epoch)
	mayLackFailover := r.State.NextTable < logged.NextTable && !hasEpoch
	r.UndefinedTables = r.State.AdoptLoggedTables(logged.NextTable, logged.Live)
	if err := r.removeUndefinedIndexes(r.isIndexTable); err != nil {
		return err
	}
	r.State.RemoveIndexPredecessors(mayLackFailover)
	fenced := slices.DeleteFunc(listTableIDs(r.State), func(id api.TableID) bool {
		return !slices.Contains(logged.Fenced, id)
	})
	lifted, err := r.removeLiftedFences(logged)
	if err != nil {
		return err
	}
	r.addLiftedFences(logged)
	r.lacksFence = r.State.FindFence(r.Position.Epoch) == nil
	tailLosses := listTailLosses(r.State, r.Position)
	r.hasPendingLoss = r.State.FindPendingLoss(r.Position.Epoch) != nil
	r.addPendingLosses(tailLosses)
	possible, err := r.listPossibleLosses(fenced)
	if err != nil {
		return err
	}
	r.addGrantedFences(logged) // Such a fence may lack grants, so it replaces no loss record.
	for i := range r.State.Fences {
		if err := r.planMerge(&r.State.Fences[i]); err != nil {
			return err
		}
	}
	r.Losses = slices.Concat(r.Losses, lifted, possible, tailLosses)
	return r.addSkippedLosses(r.holder.store, r.State, r.State.ListUnexaminedEpochs())
}

// readLoggedCatalog returns the log's catalog at Position, and the last known logentry.Header.CatalogSequence. A replica
// stores frames without waiting for its control state, so every survivor's can be behind them.
func (r *Recovery) readLoggedCatalog() (_ *logentry.Catalog, sequence uint64, _ error) {
	data := r.holder.store
	logged := &logentry.Catalog{NextTable: data.GetNextTable(), Live: listLiveTables(data)}
	logged.Fenced = slices.DeleteFunc(slices.Clone(logged.Live), func(id api.TableID) bool { return !data.IsFenced(id) })
	if frames, err := r.holder.log.Read(r.unapplied.afterIndex, 1); err == nil && len(frames) > 0 {
		sequence = frames[0].CatalogSequence // The log may have been trimmed up to the store, or lack a frame that it has.
	}
	err := r.unapplied.visitFrames(context.Background(), func(frame *logentry.Frame) error {
		entries, err := frame.DecodeEntries()
		for i := range entries {
			logged = cmp.Or(entries[i].Catalog, logged)
		}
		sequence = frame.CatalogSequence
		return err
	})
	return logged, sequence, err
}

// selectState sets State to the latest one of the survivors.
func (r *Recovery) selectState() error {
	for _, s := range r.survivors {
		switch {
		case r.State != nil && s.State.ClusterID != r.State.ClusterID:
			return fmt.Errorf("%s: it belongs to cluster %s, but an earlier directory belongs to cluster %s", s.directory.Path,
				s.State.ClusterID, r.State.ClusterID)
		case r.State == nil || s.State.Version > r.State.Version:
			r.State, r.stateEpoch = s.State, s.stateEpoch
		}
	}
	return nil
}

// planMerge selects the fence's longest orphan log, and records what may lie beyond it.
func (r *Recovery) planMerge(fence *metadata.Fence) error {
	var longest frameRange
	var reported, torn api.NodeSet
	var highestIndex uint64
	for _, s := range r.survivors {
		if s.store == nil {
			continue
		}
		held := s.findOrphans(fence)
		highestIndex = max(highestIndex, held.last.Index)
		orphans, err := held.cutAtGap()
		if err != nil {
			return err
		}
		if longest.last.Less(orphans.last) {
			longest = orphans
		}
		if member := r.State.GetMember(s.Self); member != nil && member.Incarnation == s.Incarnation {
			reported = reported.With(s.Self)
		}
		if epoch := s.logState.TornEpoch; epoch != 0 && epoch <= fence.Epoch {
			torn = torn.With(s.Self)
		}
	}
	if r.Position.Index < fence.AfterIndex {
		// The orphans may depend on missing entries. The loss of the log's tail includes them.
		r.orphans = append(r.orphans, frameRange{})
		return nil
	}
	r.orphans = append(r.orphans, longest)
	abandoned, awaited := fence.Resolve(metadata.Coverage{Accounted: reported &^ fence.Replaced, Torn: torn})
	if awaited != 0 || longest.last.Index < highestIndex || fence.HasPendingLoss {
		abandoned = fence.Grants
	}
	tables := metadata.ListGrantTables(abandoned)
	lastMerged, err := r.holder.store.GetLastMerged(fence.Epoch)
	if len(tables) > 0 {
		r.Losses = append(r.Losses, metadata.Loss{
			Epoch: fence.Epoch, AfterIndex: max(longest.last.Index, lastMerged), Tables: tables,
		})
	}
	return err
}

// GetHolderName returns the name of the node whose log reaches Position.
func (r *Recovery) GetHolderName() string { return r.holder.Name }

// CreateCluster makes target the first node of a new cluster. Call it at most once.
func (r *Recovery) CreateCluster(ctx context.Context, target *Target) error {
	old := r.State
	// The first derivation validates target before the copy.
	if err := r.deriveState(old, target); err != nil {
		return err
	}
	checkpoint, err := r.holder.store.CreateCheckpoint(1)
	if err != nil {
		return err
	}
	err = target.createNode(ctx, &r.Result, func(data *kvstore.Store) error {
		manifest := checkpoint.GetManifest()
		err := installCheckpoint(ctx, data, manifest, io.NewSectionReader(checkpoint, 0, manifest.GetSize()), target.Progress)
		if err == nil {
			err = r.applyLog(ctx, data, old)
		}
		end := r.holder.store.GetApplied()
		if r.Position.Less(end) { // An interrupted recovery in place has applied copies.
			end = r.Position
		}
		applied := summarizeLog(r.holder.log, r.holder.store, old, end)
		r.logBeforeCopies = applied.Extend(old, r.Position, data.GetLastWriteIndex)
		if err == nil {
			err = r.applyCopies(ctx, data, old)
		}
		r.log = applied.Extend(old, data.GetApplied(), data.GetLastWriteIndex)
		return errors.Join(err, r.deriveState(old, target))
	})
	return errors.Join(err, checkpoint.Close())
}

// fillStore brings data, which has the contents of the holder's store, to the state with which the new cluster begins.
func (r *Recovery) fillStore(ctx context.Context, data *kvstore.Store, old *metadata.State) error {
	if err := r.applyLog(ctx, data, old); err != nil {
		return err
	}
	return r.applyCopies(ctx, data, old)
}

// applyCopies commits the suspended writes, and those behind the fences.
func (r *Recovery) applyCopies(ctx context.Context, data *kvstore.Store, old *metadata.State) error {
	err := r.applyAppended(ctx, data)
	if err == nil {
		err = r.commitIntents(ctx, data, old.History)
	}
	for i := 0; err == nil && i < len(old.Fences); i++ {
		err = r.mergeOrphans(ctx, data, &old.Fences[i], r.orphans[i])
	}
	return err
}

// applyLog commits every entry that neither an abort record nor a known failover has aborted.
func (r *Recovery) applyLog(ctx context.Context, data *kvstore.Store, old *metadata.State) error {
	aborted, err := r.listRevoked(ctx, old)
	if err == nil && r.extendsLog && r.appendedCount == 0 {
		err = r.appendRevocation(slices.Sorted(slices.Values(aborted)))
	}
	if err != nil {
		return err
	}
	for _, header := range r.holder.logState.Headers {
		if header.LastIndex <= r.Position.Index || header.Epoch == r.mergeEpoch {
			aborted = append(aborted, header.ListSkipped()...)
		}
	}
	aborted = slices.Compact(slices.Sorted(slices.Values(aborted)))
	examineFrame := r.newTailExaminer(old, aborted)
	return r.unapplied.visitFrames(ctx, func(frame *logentry.Frame) error {
		if err := examineFrame(frame); err != nil {
			return err
		}
		start, _ := slices.BinarySearch(aborted, frame.FirstIndex)
		end, _ := slices.BinarySearch(aborted, frame.LastIndex+1)
		return data.Apply([]logentry.Frame{*frame}, aborted[start:end])
	})
}

// applyAppended takes over the frames that this or an interrupted recovery in place has appended to the holder's log.
func (r *Recovery) applyAppended(ctx context.Context, data *kvstore.Store) error {
	end := api.Position{Epoch: r.mergeEpoch, Index: r.Position.Index + r.appendedCount}
	return frameRange{r.Position.Index, end, r.holder.log.Read}.visitFrames(ctx, func(frame *logentry.Frame) (err error) {
		if frame.LastIndex > data.GetApplied().Index {
			err = data.Apply([]logentry.Frame{*frame}, nil)
		}
		return errors.Join(err, r.copies.appendCopy(r.Position, *frame))
	})
}

func (r *Recovery) mergeOrphans(
	ctx context.Context, data *kvstore.Store, fence *metadata.Fence, orphans frameRange,
) error {
	scan := func(visit func(*logentry.Frame) error) error { return orphans.visitFrames(ctx, visit) }
	lastMerged, err := data.GetLastMerged(fence.Epoch)
	if err != nil {
		return err
	}
	applyMerged := func(merged *logentry.Entry, isUndecided bool) error {
		if isUndecided {
			r.addUndecided(merged.Version, merged)
		}
		return r.applyCopy(data, merged)
	}
	lastIndex := max(orphans.last.Index, lastMerged)
	dropped, err := merge.ConvertOrphans(data, r.State.History, fence, lastIndex, scan, applyMerged)
	r.Losses = dropped.AppendLoss(r.Losses, fence.Epoch, fence.GetTables())
	return err
}

func (r *Recovery) applyCopy(data *kvstore.Store, logged *logentry.Entry) error {
	// This machine's clock alone must not advance the log's time, which never decreases.
	frames := []logentry.Frame{r.encodeNextCopy(logged, time.UnixMilli(data.GetAppliedMillis()))}
	if r.extendsLog {
		if err := r.holder.log.Append(frames); err != nil {
			return err
		}
	}
	return errors.Join(data.Apply(frames, nil), r.copies.appendCopy(r.Position, frames[0]))
}

// encodeNextCopy counts logged as merged, and returns its frame.
func (r *Result) encodeNextCopy(logged *logentry.Entry, logTime time.Time) logentry.Frame {
	r.MergedCount++
	return logentry.EncodeFrame(r.takeNextHeader(logTime), []*logentry.Entry{logged}, logentry.CompressionNone)
}

// takeNextHeader counts one more entry of mergeEpoch, and returns the header of its frame.
func (r *Result) takeNextHeader(logTime time.Time) logentry.Header {
	r.appendedCount++
	index := r.Position.Index + r.appendedCount
	return logentry.Header{Epoch: r.mergeEpoch, FirstIndex: index, CommitIndex: index - 1, UnixMillis: logTime.UnixMilli()}
}

// Close releases the directories.
func (r *Recovery) Close() (err error) {
	for _, s := range r.listDirectories() {
		err = errors.Join(err, s.closeFiles())
	}
	return err
}
