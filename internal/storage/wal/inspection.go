package wal

import (
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage"
)

// Inspection describes what is intact of a closed log, and can repair it.
type Inspection struct {
	storage.LogInspection
	// source reads the intact parts. Its segments are set for one run at a time.
	source *Log
	// recordRanges holds the parts of files that form each element of Runs.
	recordRanges [][]recordRange
	// segmentPaths is ascending, and omits intact spares.
	segmentPaths []string
	lastSequence uint64
	// orphanRanges holds the intact parts of each epoch's orphan log.
	orphanRanges map[uint64][]recordRange
	// damagedOrphans holds the paths of the orphan logs that have lost frames.
	damagedOrphans []string
}

// recordRange is a range of consecutive valid records of one file. Its first index point is where it starts.
type recordRange struct {
	*segment
	frames storage.LogRun
	// syncedBytes is the appendOffset of its last record.
	syncedBytes int64
	// isCut says that a truncation of the file has removed what followed.
	isCut bool
}

func (p *recordRange) startsFile() bool { return p.points[0].offset == blockBytes }

// InspectLog reads every record of the log at path. It corrects what it can, and changes nothing else.
func InspectLog(path string, options Options) (*Inspection, error) {
	s := &Inspection{source: newLog(path, options), orphanRanges: map[uint64][]recordRange{}}
	files, err := s.source.directory.listFiles()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := s.inspectSegments(slices.Sorted(slices.Values(files[segmentExtension]))); err != nil {
		return nil, err
	}
	return s, s.inspectOrphans(slices.Sorted(slices.Values(files[orphanExtension])))
}

// ReadRun is storage.Log.Read for the element of Runs at offset. It is not safe for concurrent use.
func (s *Inspection) ReadRun(offset int, index uint64, maxBytes int) ([]logentry.Frame, error) {
	s.selectRun(offset)
	return s.source.Read(index, maxBytes)
}

// inspectSegments follows the chain back from the newest file. Beyond a break it assumes that the next older
// file is a predecessor. If that one had been truncated away, its frames are still those of a real log.
func (s *Inspection) inspectSegments(sequences []uint64) error {
	d := s.source.directory
	s.lastSequence = slices.Max(append(sequences, 0))
	var successor *segment
	var chain []recordRange
	for _, sequence := range slices.Backward(sequences) {
		recordRanges, isDamaged, err := d.inspectSegment(sequence, successor)
		if err != nil {
			return err
		}
		switch {
		case successor != nil:
		case len(recordRanges) > 0:
			s.IsEndLost = s.IsEndLost || recordRanges[len(recordRanges)-1].isCut
		case isDamaged && sequence != s.lastSequence:
			// The newest file without records is taken for the spare. The disk stamp notices a wrong guess.
			s.IsEndLost = true
		}
		if isDamaged || len(recordRanges) > 0 {
			s.segmentPaths = slices.Insert(s.segmentPaths, 0, d.getPath(sequence, segmentExtension))
		}
		if len(recordRanges) > 0 {
			chain = slices.Concat(recordRanges, chain)
			successor = recordRanges[0].segment
		}
	}
	for _, next := range chain {
		s.addRecordRange(next)
	}
	return nil
}

// inspectSegment returns the ranges of one file that belong to the log. successor is the oldest range so far, or nil.
// isDamaged matters only without ranges: it is false for an intact spare, and for a released file.
func (d *directory) inspectSegment(
	sequence uint64, successor *segment,
) (recordRanges []recordRange, isDamaged bool, err error) {
	file, isStarted, err := d.loadSegment(sequence, segmentExtension)
	switch {
	case errors.Is(err, storage.ErrCorrupt):
		return nil, true, nil
	case err != nil || (successor != nil && sequence > successor.previousSequence):
		return nil, false, err
	}
	var end *api.Position
	if successor != nil && sequence == successor.previousSequence && successor.points[0].offset == blockBytes {
		end = &successor.base
	}
	recordRanges, err = d.listRecordRanges(file, end)
	if successor == nil && len(recordRanges) > 0 {
		recordRanges = dropTornRecordRanges(recordRanges)
	}
	return recordRanges, isStarted || successor != nil || file.fileBytes < file.allocatedBytes, err
}

// dropTornRecordRanges omits the tail's last ranges if they are the rest of a torn write, as recoverTail does.
func dropTornRecordRanges(recordRanges []recordRange) []recordRange {
	syncedBytes := recordRanges[len(recordRanges)-1].syncedBytes
	end := int64(blockBytes)
	for offset, p := range recordRanges {
		if p.points[0].offset > end && end >= syncedBytes {
			return recordRanges[:offset]
		}
		end = p.end
	}
	return recordRanges
}

// addRecordRange appends next to the last run if it continues it, and otherwise starts a run.
func (s *Inspection) addRecordRange(next recordRange) {
	last := len(s.Runs) - 1
	if last < 0 || !next.startsFile() || s.Runs[last].GetLast() != next.base {
		s.Runs = append(s.Runs, next.frames)
		s.recordRanges = append(s.recordRanges, []recordRange{next})
		return
	}
	run := &s.Runs[last]
	for _, end := range next.frames.EpochEnds {
		run.AddFrame(&logentry.Header{Epoch: end.Epoch, LastIndex: end.Index, CommitIndex: next.frames.CommitIndex})
	}
	s.recordRanges[last] = append(s.recordRanges[last], next)
}

// listRecordRanges returns the valid records of file, up to the position end if that is not nil.
func (d *directory) listRecordRanges(file *segment, end *api.Position) (recordRanges []recordRange, err error) {
	reader, err := d.openReader(file.path, file.fileBytes)
	if err != nil {
		return nil, err
	}
	defer reader.close()
	followsRecord := true
	for offset := int64(blockBytes); offset < file.fileBytes || followsRecord; {
		frames, header, err := reader.readRecord(file, offset)
		if followsRecord && errors.Is(err, storage.ErrCorrupt) {
			frames, header, err = d.readCorrectedRecord(reader, file, offset)
		}
		if errors.Is(err, storage.ErrCorrupt) {
			if followsRecord && len(recordRanges) > 0 {
				recordRanges[len(recordRanges)-1].isCut = file.isCutAt(offset, &header)
			}
			followsRecord = false
			offset = offset + blockBytes
			continue
		}
		if err != nil {
			return nil, err
		}
		if len(recordRanges) == 0 || !followsRecord {
			recordRanges = append(recordRanges, newRecordRange(file, &header, offset))
		}
		current := &recordRanges[len(recordRanges)-1]
		current.syncedBytes = header.appendOffset
		if end != nil {
			frames = slices.DeleteFunc(frames, func(frame logentry.Frame) bool { return frame.LastIndex > end.Index })
		}
		for i := range frames {
			current.frames.AddFrame(&frames[i].Header)
		}
		current.recordAppend(frames, header.getPaddedBytes(), indexPoint{current.last.Index, offset})
		if end != nil && current.last.Index >= end.Index {
			break
		}
		followsRecord = true
		offset = current.end
	}
	return recordRanges, nil
}

func newRecordRange(file *segment, first *recordHeader, offset int64) recordRange {
	p := recordRange{segment: new(*file), frames: storage.LogRun{Base: first.before}}
	p.base = first.before
	p.last = first.before
	p.end = offset
	p.previousSequence = first.previousSequence
	if offset == blockBytes && first.previousSequence == 0 {
		p.frames.CommitIndex = first.before.Index // A log begins at a position that was applied.
	}
	return p
}

func (s *Inspection) inspectOrphans(sequences []uint64) error {
	l := s.source
	for _, sequence := range sequences {
		l.lastOrphanSequence = sequence
		file, _, err := l.directory.loadSegment(sequence, orphanExtension)
		var recordRanges []recordRange
		if err == nil {
			recordRanges, err = l.directory.listRecordRanges(file, nil)
		}
		if err != nil && !errors.Is(err, storage.ErrCorrupt) {
			return err
		}
		var last api.Position
		if len(recordRanges) > 0 {
			lastRange := recordRanges[len(recordRanges)-1]
			last = lastRange.last
			l.orphans[last.Epoch] = lastRange.segment
			s.orphanRanges[last.Epoch] = recordRanges
		}
		if len(recordRanges) != 1 || !recordRanges[0].startsFile() || last != file.last {
			s.AreOrphansLost = true
			s.damagedOrphans = append(s.damagedOrphans, l.directory.getPath(sequence, orphanExtension))
		}
	}
	for _, epoch := range slices.Sorted(maps.Keys(l.orphans)) {
		s.Orphans = append(s.Orphans, l.orphans[epoch].last)
	}
	return nil
}
