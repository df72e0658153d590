package wal

import (
	"errors"
	"io/fs"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/storage"
)

// Repair makes the inspected log one that Open accepts, and passes the files that leave it to setAside.
// Each step is atomic, and writes what it keeps before it moves the original, so a crash loses nothing that the
// repair would have kept. Call it at most once.
func (s *Inspection) Repair(plan storage.LogRepair, setAside func(path string) error) error {
	l := s.source
	if err := l.directory.removeUnfinishedFiles(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := s.repairOrphans(setAside); err != nil {
		return err
	}
	for _, offset := range plan.ListOrphanedRuns() {
		s.selectRun(offset)
		run := &s.Runs[offset]
		var epochs []uint64
		for _, end := range run.EpochEnds {
			epochs = append(epochs, end.Epoch)
		}
		if err := l.saveOrphans(run.GetOrphanBase()+1, epochs); err != nil {
			return err
		}
	}
	kept := s.listKeptFiles(plan)
	if len(kept) == 0 && len(s.segmentPaths) > 0 {
		if err := s.rewriteLog(plan); err != nil {
			return err
		}
	}
	for _, path := range s.segmentPaths {
		if slices.ContainsFunc(kept, func(p recordRange) bool { return p.path == path }) {
			continue
		}
		if err := setAside(path); err != nil {
			return err
		}
	}
	return nil
}

func (s *Inspection) selectRun(offset int) {
	s.source.segments = nil
	for _, p := range s.recordRanges[offset] {
		s.source.segments = append(s.source.segments, p.segment)
	}
}

// repairOrphans replaces each damaged orphan log by a copy of its intact frames.
func (s *Inspection) repairOrphans(setAside func(path string) error) error {
	l := s.source
	for _, end := range s.Orphans {
		if !slices.Contains(s.damagedOrphans, l.orphans[end.Epoch].path) {
			continue
		}
		intact, err := l.writeOrphans(end.Epoch, func(w *fileWriter) {
			for _, part := range s.orphanRanges[end.Epoch] {
				l.orphans[end.Epoch] = part.segment
				w.copyFrames(l.newOrphanFinder(end.Epoch), part.base.Index+1, math.MaxUint64)
			}
		})
		if err != nil {
			return err
		}
		l.orphans[end.Epoch] = intact
	}
	for _, path := range s.damagedOrphans {
		if err := setAside(path); err != nil {
			return err
		}
	}
	return nil
}

// listKeptFiles returns the undamaged files that can remain the log as they are, or none if it must be copied.
func (s *Inspection) listKeptFiles(plan storage.LogRepair) []recordRange {
	if plan.KeptRun == storage.NoRun || plan.KeptRun < len(s.Runs)-1 || s.IsEndLost {
		return nil
	}
	recordRanges := s.recordRanges[plan.KeptRun]
	switch {
	case recordRanges[0].startsFile():
		return recordRanges
	case recordRanges[0].last.Index <= plan.Applied.Index:
		return recordRanges[1:]
	}
	return nil
}

// rewriteLog writes a tail without a predecessor, which holds the kept frames that the store lacks.
func (s *Inspection) rewriteLog(plan storage.LogRepair) error {
	l := s.source
	header := fileHeader{sequence: s.lastSequence + 1, salt: rand.Uint64(), end: blockBytes, last: plan.Applied}
	tail := &segment{fileHeader: header}
	return l.writeFile(tail, segmentExtension, func(w *fileWriter) {
		w.writeFrames(nil) // The first record states the base, even if no frame follows.
		if plan.KeptRun != storage.NoRun {
			s.selectRun(plan.KeptRun)
			w.copyFrames(l.findSegment, plan.Applied.Index+1, math.MaxUint64)
		}
		w.writeFrames(nil) // As in Close.
		tail.last = api.Position{}
	})
}
