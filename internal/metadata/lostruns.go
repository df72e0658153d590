package metadata

import (
	"cmp"
	"math"
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// A client repeats the writes that a loss record names, so LOSSES must not name one that has survived. The control state
// cannot always say which those are: it is small, and a node can diverge long after a merge has ended. But every store
// keeps a marker for each entry that it has skipped and for each copy of one, and AWAIT answers from those markers. So
// a record states only the outer bounds, and the node that serves LOSSES removes the survivors by the same lookups. See
// journal/exact-loss-records.md.

// MarkerStore is the part of storage.Store that shows which writes have survived.
type MarkerStore interface {
	ListAborted(firstIndex, lastIndex uint64) ([]uint64, error)
	GetMergedIndex(version api.Position) (uint64, error)
	GetLastMerged(epoch uint64) (uint64, error)
}

// maxPageLookupCount limits the calls of GetMergedIndex for one LossPage, and so the time that it takes.
const maxPageLookupCount = 100_000

// IndexRun holds the indexes above AfterIndex and up to LastIndex. It has no end if LastIndex is 0.
type IndexRun struct{ AfterIndex, LastIndex uint64 }

// LossPage is a part of a loss record in which no write has survived.
type LossPage struct {
	// Runs is ascending.
	Runs []IndexRun
	// NextAfterIndex, unless it is 0, is the afterIndex of the next page.
	NextAfterIndex uint64
}

// MayIncludeSurvivors reports whether only a store can show which writes of l are lost. That holds for limited runs,
// for an undone merge, and for the record of a diverged node, which is neither possible nor listed.
func (l *Loss) MayIncludeSurvivors() bool {
	return l.LastIndex != 0 || l.IsMergeUndone || (!l.IsPossible && !l.IsListed && l.LastEpoch == 0)
}

// HasFinalMarkers reports whether a store that has applied the log up to applied has every marker of the ended epochs,
// except those of a merge whose fence still stands.
func (s *State) HasFinalMarkers(applied api.Position) bool {
	// An epoch's first frame drops the undecided writes before it, and follows the copies of all earlier leaders.
	hasLaterCopy := func(merge LiftedMerge) bool { return merge.LastCopy.Index > applied.Index }
	return s.History.Contains(applied) && applied.Epoch == s.History[len(s.History)-1].Epoch &&
		!slices.ContainsFunc(s.LiftedMerges, hasLaterCopy)
}

// ListLostTables returns the tables of loss, without those whose writes a standing fence can still merge.
func (s *State) ListLostTables(loss *Loss) []api.TableID {
	fence := s.FindFence(loss.Epoch)
	if fence == nil || loss.AfterIndex < fence.AfterIndex {
		return loss.Tables
	}
	fenced := fence.GetTables()
	return slices.DeleteFunc(slices.Clone(loss.Tables), func(table api.TableID) bool { return slices.Contains(fenced, table) })
}

// ReadLossPage returns the runs of loss above afterIndex, without the writes that have survived. If loss may include
// any, store must satisfy HasFinalMarkers. Otherwise store is not used.
func (s *State) ReadLossPage(store MarkerStore, loss *Loss, afterIndex uint64) (LossPage, error) {
	if !loss.MayIncludeSurvivors() {
		return LossPage{Runs: []IndexRun{{max(loss.AfterIndex, afterIndex), 0}}}, nil
	}
	lastMerged, err := store.GetLastMerged(loss.Epoch)
	if err != nil {
		return LossPage{}, err
	}
	reader := lossPageReader{store: store, loss: loss, lastMerged: lastMerged}
	reader.historyEnd, _ = s.History.FindEnd(loss.Epoch)
	for runAfterIndex, lastIndex := range loss.ScanRuns {
		if lastIndex != 0 && lastIndex <= afterIndex {
			continue
		}
		if err := reader.readRun(IndexRun{max(runAfterIndex, afterIndex), lastIndex}); err != nil || reader.isFull() {
			return reader.page, err
		}
	}
	return reader.page, nil
}

// lossPageReader builds one LossPage.
type lossPageReader struct {
	store MarkerStore
	loss  *Loss
	// historyEnd is the last index of the loss's epoch in the history, or 0. lastMerged is its last orphan with a copy.
	historyEnd, lastMerged uint64
	lookupCount            int
	page                   LossPage
}

func (r *lossPageReader) isFull() bool { return r.page.NextAfterIndex != 0 }

// readRun adds the lost parts of run, until the page is full.
func (r *lossPageReader) readRun(run IndexRun) (err error) {
	limitToRun := func(index uint64) uint64 {
		return max(run.AfterIndex, min(index, cmp.Or(run.LastIndex, math.MaxUint64)))
	}
	// An entry of the history has taken effect unless the store has skipped it.
	historyEnd := limitToRun(r.historyEnd)
	var skipped []uint64
	if historyEnd > run.AfterIndex {
		if skipped, err = r.store.ListAborted(run.AfterIndex+1, historyEnd); err != nil {
			return err
		}
	}
	for _, index := range skipped {
		if err := r.addUnlessCopied(index); err != nil || r.isFull() {
			return err
		}
	}
	// An orphan takes effect only through a copy.
	mergeEnd := max(historyEnd, limitToRun(r.lastMerged))
	for index := historyEnd; index < mergeEnd; index++ {
		if err := r.addUnlessCopied(index + 1); err != nil || r.isFull() {
			return err
		}
	}
	if run.LastIndex == 0 || mergeEnd < run.LastIndex {
		r.addRun(IndexRun{mergeEnd, run.LastIndex})
	}
	return nil
}

func (r *lossPageReader) addUnlessCopied(index uint64) error {
	if r.lookupCount++; r.lookupCount > maxPageLookupCount {
		r.page.NextAfterIndex = index - 1
		return nil
	}
	copyIndex, err := r.store.GetMergedIndex(api.Position{Epoch: r.loss.Epoch, Index: index})
	if err == nil && copyIndex == 0 {
		r.addRun(IndexRun{index - 1, index})
	}
	return err
}

// addRun extends the page's last run by run, or appends run, or ends the page before it.
func (r *lossPageReader) addRun(run IndexRun) {
	switch runs := r.page.Runs; {
	case len(runs) > 0 && runs[len(runs)-1].LastIndex == run.AfterIndex:
		runs[len(runs)-1].LastIndex = run.LastIndex
	case len(runs) < r.loss.getMaxRunCount():
		r.page.Runs = append(runs, run)
	default:
		r.page.NextAfterIndex = run.AfterIndex
	}
}
