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

// Survey describes what is intact of a closed log, and can repair it.
type Survey struct {
	storage.LogSurvey
	// source reads the intact parts. Its segments are set for one run at a time.
	source *Log
	// pieces holds the parts of files that form each element of Runs.
	pieces [][]piece
	// segmentPaths is ascending, and omits intact spares.
	segmentPaths []string
	lastSequence uint64
	// damagedOrphans holds the paths of the orphan logs that have lost frames.
	damagedOrphans []string
}

// piece is a range of consecutive valid records of one file. Its first index point is where it starts.
type piece struct {
	*segment
	frames storage.LogRun
	// syncedBytes is the appendOffset of its last record.
	syncedBytes int64
	// isCut says that a truncation of the file has removed what followed.
	isCut bool
}

func (p *piece) startsFile() bool { return p.points[0].offset == blockBytes }

// SurveyLog reads every record of the log at path. It corrects what it can, and changes nothing else.
func SurveyLog(path string, options Options) (*Survey, error) {
	s := &Survey{source: newLog(path, options)}
	files, err := s.source.directory.listFiles()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := s.surveySegments(slices.Sorted(slices.Values(files[segmentExtension]))); err != nil {
		return nil, err
	}
	return s, s.surveyOrphans(slices.Sorted(slices.Values(files[orphanExtension])))
}

// surveySegments follows the chain back from the newest file. Beyond a break it assumes that the next older
// file is a predecessor. If that one had been truncated away, its frames are still those of a real log.
func (s *Survey) surveySegments(sequences []uint64) error {
	d := s.source.directory
	s.lastSequence = slices.Max(append(sequences, 0))
	var successor *segment
	var chain []piece
	for _, sequence := range slices.Backward(sequences) {
		pieces, isDamaged, err := d.surveySegment(sequence, successor)
		if err != nil {
			return err
		}
		switch {
		case successor != nil:
		case len(pieces) > 0:
			s.IsEndLost = s.IsEndLost || pieces[len(pieces)-1].isCut
		case isDamaged && sequence != s.lastSequence:
			// The newest file without records is taken for the spare. The disk stamp notices a wrong guess.
			s.IsEndLost = true
		}
		if isDamaged || len(pieces) > 0 {
			s.segmentPaths = slices.Insert(s.segmentPaths, 0, d.getPath(sequence, segmentExtension))
		}
		if len(pieces) > 0 {
			chain, successor = slices.Concat(pieces, chain), pieces[0].segment
		}
	}
	for _, next := range chain {
		s.addPiece(next)
	}
	return nil
}

// surveySegment returns the pieces of one file that belong to the log. successor is the oldest piece so far, or nil.
// isDamaged matters only without pieces: it is false for an intact spare, and for a released file.
func (d *directory) surveySegment(sequence uint64, successor *segment) (pieces []piece, isDamaged bool, err error) {
	file, isStarted, err := d.loadSegment(sequence, segmentExtension)
	switch {
	case errors.Is(err, storage.ErrCorrupt):
		return nil, true, nil
	case err != nil || successor != nil && sequence > successor.previousSequence:
		return nil, false, err
	}
	var end *api.Position
	if successor != nil && sequence == successor.previousSequence && successor.points[0].offset == blockBytes {
		end = &successor.base
	}
	pieces, err = d.listPieces(file, end)
	if successor == nil && len(pieces) > 0 {
		pieces = dropTornPieces(pieces)
	}
	return pieces, isStarted || successor != nil || file.fileBytes < file.allocatedBytes, err
}

// dropTornPieces omits the tail's last pieces if they are the rest of a torn write, as recoverTail does.
func dropTornPieces(pieces []piece) []piece {
	syncedBytes := pieces[len(pieces)-1].syncedBytes
	end := int64(blockBytes)
	for offset, p := range pieces {
		if p.points[0].offset > end && end >= syncedBytes {
			return pieces[:offset]
		}
		end = p.end
	}
	return pieces
}

// addPiece appends next to the last run if it continues it, and otherwise starts a run.
func (s *Survey) addPiece(next piece) {
	last := len(s.Runs) - 1
	if last < 0 || !next.startsFile() || s.Runs[last].GetLast() != next.base {
		s.Runs, s.pieces = append(s.Runs, next.frames), append(s.pieces, []piece{next})
		return
	}
	run := &s.Runs[last]
	for _, end := range next.frames.EpochEnds {
		run.AddFrame(&logentry.Header{Epoch: end.Epoch, LastIndex: end.Index, CommitIndex: next.frames.CommitIndex})
	}
	s.pieces[last] = append(s.pieces[last], next)
}

// listPieces returns the valid records of file, up to the position end if that is not nil.
func (d *directory) listPieces(file *segment, end *api.Position) (pieces []piece, err error) {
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
			if followsRecord && len(pieces) > 0 {
				pieces[len(pieces)-1].isCut = file.isCutAt(offset, &header)
			}
			followsRecord, offset = false, offset+blockBytes
			continue
		}
		if err != nil {
			return nil, err
		}
		if len(pieces) == 0 || !followsRecord {
			pieces = append(pieces, newPiece(file, &header, offset))
		}
		current := &pieces[len(pieces)-1]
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
		followsRecord, offset = true, current.end
	}
	return pieces, nil
}

func newPiece(file *segment, first *recordHeader, offset int64) piece {
	p := piece{segment: new(*file), frames: storage.LogRun{Base: first.before}}
	p.base, p.last, p.end, p.previousSequence = first.before, first.before, offset, first.previousSequence
	if offset == blockBytes && first.previousSequence == 0 {
		p.frames.CommitIndex = first.before.Index // A log begins at a position that was applied.
	}
	return p
}

func (s *Survey) surveyOrphans(sequences []uint64) error {
	l := s.source
	for _, sequence := range sequences {
		l.lastOrphanSequence = sequence
		file, _, err := l.directory.loadSegment(sequence, orphanExtension)
		var pieces []piece
		if err == nil {
			pieces, err = l.directory.listPieces(file, nil)
		}
		if err != nil && !errors.Is(err, storage.ErrCorrupt) {
			return err
		}
		hasPrefix := len(pieces) > 0 && pieces[0].startsFile()
		if hasPrefix {
			l.orphans[pieces[0].last.Epoch] = pieces[0].segment
		}
		if !hasPrefix || pieces[0].last != file.last {
			s.AreOrphansLost = true
			s.damagedOrphans = append(s.damagedOrphans, l.directory.getPath(sequence, orphanExtension))
		}
	}
	for _, epoch := range slices.Sorted(maps.Keys(l.orphans)) {
		s.Orphans = append(s.Orphans, l.orphans[epoch].last)
	}
	return nil
}
