package valuelog

import (
	"encoding/binary"
	"slices"
	"unsafe"
)

// entriesPerRun bounds the entries that a lookup decodes.
const entriesPerRun = 32

// packedEntries holds a file's entries in about 3.4 bytes each. For each block, steps has two varints: its size, and the
// distance from its first ID to that of the next block of its run, or 0.
type packedEntries struct {
	runs  []entryRun
	steps []byte
}

// entryRun locates the first block of a run, and its steps.
type entryRun struct{ idOffset, startOffset, stepsOffset uint32 }

func packEntries(index blockIndex) (packed packedEntries) {
	packed.runs = make([]entryRun, 0, (len(index)+entriesPerRun-1)/entriesPerRun)
	startOffset, steps := uint32(0), make([]byte, 0, 3*len(index))
	for run := range slices.Chunk(index, entriesPerRun) {
		packed.runs = append(packed.runs, entryRun{run[0].idOffset, startOffset, uint32(len(steps))})
		for i, entry := range run {
			steps = binary.AppendUvarint(steps, uint64(entry.endOffset-startOffset))
			steps = binary.AppendUvarint(steps, uint64(run[min(i+1, len(run)-1)].idOffset-entry.idOffset))
			startOffset = entry.endOffset
		}
	}
	packed.steps = slices.Clone(steps)
	return packed
}

func (p *packedEntries) getSize() int64 {
	return int64(len(p.runs)*int(unsafe.Sizeof(entryRun{})) + len(p.steps))
}

// locateRecord returns the last block of f whose first ID is at most id.
func (p *packedEntries) locateRecord(f *fileInfo, id uint64) (location blockLocation, isFound bool) {
	runCount := countAtOrBelow(p.runs, uint32(id-f.first), func(r entryRun) uint32 { return r.idOffset })
	if runCount == 0 {
		return location, false
	}
	run := p.runs[runCount-1]
	location = blockLocation{firstID: f.first + uint64(run.idOffset), start: int64(run.startOffset)}
	for steps := p.steps[run.stepsOffset:]; ; {
		size, sizeBytes := binary.Uvarint(steps)
		idStep, stepBytes := binary.Uvarint(steps[sizeBytes:])
		if location.end = location.start + int64(size); idStep == 0 || location.firstID+idStep > id {
			return location, true
		}
		location.firstID, location.start, steps = location.firstID+idStep, location.end, steps[sizeBytes+stepBytes:]
	}
}
