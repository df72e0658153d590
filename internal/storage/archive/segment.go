package archive

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/codec/logentry"
)

// Segment is a run of applied frames, with what a store has decided about their entries. Those decisions rest on later
// frames, intents and tombstones, so the frames alone do not tell which writes had an effect.
type Segment struct {
	ClusterID string
	// After is the position before the first frame.
	After api.Position
	// CatalogVersion names a Catalog that is at least as recent as the one under which the last frame was logged.
	CatalogVersion uint64
	// Frames are consecutive. A stored segment has at least one.
	Frames []logentry.Frame
	// Aborted holds the ascending indexes of the entries that were aborted or suspended.
	Aborted []uint64
	// Superseded maps the index of a merged or resumed entry to the offsets of its writes that had no effect.
	Superseded map[uint64][]uint32
}

// GetLast returns the end of the last frame, or After if there is none.
func (s *Segment) GetLast() api.Position {
	if len(s.Frames) == 0 {
		return s.After
	}
	return s.Frames[len(s.Frames)-1].Last()
}

// GetLastTime returns the time of the last frame, which must exist.
func (s *Segment) GetLastTime() time.Time {
	return time.UnixMilli(s.Frames[len(s.Frames)-1].UnixMillis).UTC()
}

// ListAborted answers as the store did, for indexes of the segment. It never fails.
func (s *Segment) ListAborted(firstIndex, lastIndex uint64) ([]uint64, error) {
	start, _ := slices.BinarySearch(s.Aborted, firstIndex)
	end, _ := slices.BinarySearch(s.Aborted, lastIndex+1)
	return s.Aborted[start:end], nil
}

// ListSuperseded answers as the store did, for an index of the segment. It never fails.
func (s *Segment) ListSuperseded(index uint64) ([]uint32, error) { return s.Superseded[index], nil }

// GetFrameBytes returns the size of the frames.
func (s *Segment) GetFrameBytes() (size int) {
	for i := range s.Frames {
		size += len(s.Frames[i].Data)
	}
	return size
}

// appendSegment adds next, which starts at s.GetLast.
func (s *Segment) appendSegment(next *Segment) {
	s.Frames = append(s.Frames, next.Frames...)
	s.Aborted = append(s.Aborted, next.Aborted...)
	maps.Copy(s.Superseded, next.Superseded)
}

func newSegment(clusterID string, after api.Position) *Segment {
	return &Segment{ClusterID: clusterID, After: after, Superseded: map[uint64][]uint32{}}
}

// typicalHeaderBytes is reserved for the fields before the frames.
const typicalHeaderBytes = 1 << 10

func (s *Segment) encodeObject() []byte {
	return finishObject(s.appendTo(beginObject(typicalHeaderBytes + s.GetFrameBytes())))
}

func (s *Segment) appendTo(buffer []byte) []byte {
	buffer = wire.AppendBytes(buffer, s.ClusterID)
	buffer = wire.AppendPosition(buffer, s.After)
	buffer = wire.AppendUint(buffer, s.CatalogVersion)
	buffer = wire.AppendList(buffer, s.Aborted)
	copyIndexes := slices.Sorted(maps.Keys(s.Superseded))
	buffer = wire.AppendList(buffer, copyIndexes)
	for _, index := range copyIndexes {
		buffer = wire.AppendList(buffer, s.Superseded[index])
	}
	for i := range s.Frames {
		buffer = append(buffer, s.Frames[i].Data...)
	}
	return buffer
}

// decodeSegment reads the rest of reader. The frames alias its data.
func decodeSegment(reader *wire.Reader) (s *Segment, err error) {
	s = newSegment(string(reader.Bytes()), reader.Position())
	s.CatalogVersion = reader.Uint()
	s.Aborted = wire.ReadList[uint64](reader)
	for _, index := range wire.ReadList[uint64](reader) {
		s.Superseded[index] = wire.ReadList[uint32](reader)
	}
	s.Frames, err = logentry.ParseFrames(reader.Rest())
	if err := cmp.Or(reader.Err(), err); err != nil {
		return nil, err
	}
	last := s.After
	for _, frame := range s.Frames {
		if frame.FirstIndex != last.Index+1 || frame.Epoch < last.Epoch {
			return nil, fmt.Errorf("its frame at %d:%d does not continue from %v", frame.Epoch, frame.FirstIndex, last)
		}
		last = frame.Last()
	}
	return s, nil
}
