package logentry

import "github.com/tervola/quorate/internal/api"

// CutUnapplied returns the prefix of a log's frames that a store at appliedIndex has applied. During a rebuild the
// store may be ahead of a log that is not yet reset, so a frame must also be in the history.
func CutUnapplied(frames []Frame, appliedIndex uint64, isInHistory func(api.Position) bool) []Frame {
	for i := range frames {
		if frames[i].LastIndex > appliedIndex || !isInHistory(frames[i].Last()) {
			return frames[:i]
		}
	}
	return frames
}

// CutAfter returns a frame with the entries up to lastIndex, which must be one of f's.
func (f *Frame) CutAfter(lastIndex uint64) (Frame, error) {
	entries, err := f.DecodeEntries()
	if err != nil {
		return Frame{}, err
	}
	kept := make([]*Entry, lastIndex-f.FirstIndex+1)
	for i := range kept {
		kept[i] = &entries[i]
	}
	return EncodeFrame(f.Header, kept, CompressionNone), nil
}
