package smallzstd

import (
	"encoding/binary"
	"math/bits"
)

const (
	hashBits = 12
	// hashedBytes is the shortest match that the hash table finds. A shorter one costs more than its literals,
	// unless it repeats the previous offset.
	hashedBytes   = 6
	minMatchBytes = 4
	wordBytes     = 8
	// The previous offset is tried repeatLookahead bytes ahead, because it costs fewer bits than another match that
	// starts a little earlier by chance.
	repeatLookahead = 2
	// After each 1<<skipShift bytes without a match, the search advances by one byte more.
	skipShift = 5
	// An offset value of repeatValue, after at least one literal, repeats the previous offset.
	// Any offset can be written as itself plus offsetBias.
	repeatValue, offsetBias = 1, 3
)

// history is what precedes each input. It is immutable.
type history struct {
	content []byte
	// positions maps a hash to the last position in content that has it.
	positions [1 << hashBits]uint16
}

func (h *history) setContent(content []byte) {
	h.content = content
	for position := 0; position+wordBytes <= len(content); position++ {
		h.positions[hashWord(loadWord(content, position))] = uint16(position)
	}
}

// matcher splits an input into literals and matches, greedily.
type matcher struct {
	history *history
	// window is history's content, followed by the input. positions maps a hash to its last offset in window.
	window    []byte
	positions [1 << hashBits]uint16
	// literals and sequences are the result of findSequences.
	literals  []byte
	sequences []sequence
}

func newMatcher(h *history) matcher {
	return matcher{history: h, window: append([]byte(nil), h.content...)}
}

// loadWord gives the slice a constant capacity, which spares the compiler a guard against an empty one.
func loadWord(data []byte, position int) uint64 {
	return binary.LittleEndian.Uint64(data[position : position+wordBytes : position+wordBytes])
}

func loadPrefix(data []byte, position int) uint32 {
	return binary.LittleEndian.Uint32(data[position : position+minMatchBytes : position+minMatchBytes])
}

func hashWord(word uint64) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	return word << (64 - 8*hashedBytes) * multiplier >> (64 - hashBits)
}

func (m *matcher) findSequences(input []byte) {
	literalStart := len(m.history.content)
	window := append(m.window[:literalStart], input...)
	m.positions = m.history.positions
	literals, sequences := m.literals[:0], m.sequences[:0]
	// previousOffset is 0 until the first match: the dictionary's initial offsets are not used.
	previousOffset := 0
	for {
		position, offset := m.findMatch(window, literalStart, previousOffset)
		if offset == 0 {
			break
		}
		end := extendMatch(window, position+minMatchBytes, offset)
		for position > literalStart && position > offset && window[position-1] == window[position-1-offset] {
			position--
		}
		offsetValue := offset + offsetBias
		if offset == previousOffset && position > literalStart {
			offsetValue = repeatValue
		}
		literals = append(literals, window[literalStart:position]...)
		sequences = append(sequences, newSequence(position-literalStart, offsetValue, end-position))
		// The hash table then prefers this occurrence, whose offset is shorter than that of its source.
		if position+wordBytes <= len(window) {
			m.positions[hashWord(loadWord(window, position))] = uint16(position)
		}
		literalStart = end
		previousOffset = offset
	}
	m.window = window
	m.literals = append(literals, window[literalStart:]...)
	m.sequences = sequences
}

// findMatch returns an early position from start whose minMatchBytes also occur offset bytes earlier.
// If there is none, offset is 0.
func (m *matcher) findMatch(window []byte, start, previousOffset int) (position, offset int) {
	for position = start; position+wordBytes <= len(window); position += 1 + (position-start)>>skipShift {
		word := loadWord(window, position)
		entry := &m.positions[hashWord(word)]
		source := int(*entry)
		*entry = uint16(position)
		repeatPosition := position + repeatLookahead
		if previousOffset > 0 && loadPrefix(window, repeatPosition-previousOffset) == uint32(word>>(8*repeatLookahead)) {
			return repeatPosition, previousOffset
		}
		if loadPrefix(window, source) == uint32(word) {
			return position, position - source
		}
	}
	return position, 0
}

// extendMatch returns the first position from end at which window differs from itself offset bytes earlier.
func extendMatch(window []byte, end, offset int) int {
	for ; end+wordBytes <= len(window); end += wordBytes {
		if difference := loadWord(window, end) ^ loadWord(window, end-offset); difference != 0 {
			return end + bits.TrailingZeros64(difference)/8
		}
	}
	for end < len(window) && window[end] == window[end-offset] {
		end++
	}
	return end
}
