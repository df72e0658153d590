package smallzstd

import "math/bits"

const (
	maxSymbolCount                 = 64
	minAccuracyLog, maxAccuracyLog = 5, 9
	// lowProbability is the count of a symbol that has one state, but less than that state's probability.
	lowProbability = -1
)

// distribution holds the number of states of each symbol of a Finite State Entropy code (RFC 8878, section 4.1).
// The absolute values of counts sum to 1<<accuracyLog.
type distribution struct {
	accuracyLog int
	counts      []int
}

var predefinedTables = [fieldCount]fseTable{
	offsetField: newFSETable(distribution{5, []int{
		1, 1, 1, 1, 1, 1, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1,
	}}),
	matchLengthField: newFSETable(distribution{6, []int{
		1, 4, 3, 2, 2, 2, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1,
		1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1, -1, -1,
	}}),
	literalLengthField: newFSETable(distribution{6, []int{
		4, 3, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 1, 1, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 3, 2, 1, 1, 1, 1, 1, -1, -1, -1, -1,
	}}),
}

// readDistribution reads a table description, and reports whether it is within the limits of an fseTable.
func readDistribution(r *bitReader) (d distribution, isValid bool) {
	d.accuracyLog = minAccuracyLog + r.readBits(4)
	remainingStates := 1 << d.accuracyLog
	for remainingStates > 0 && len(d.counts) <= maxSymbolCount {
		// A field is a count plus one. It has bitCount bits if it is below shortLimit, and otherwise one more.
		bitCount := bits.Len(uint(remainingStates+1)) - 1
		shortLimit := 2<<bitCount - 2 - remainingStates
		field := r.readBits(bitCount)
		if field >= shortLimit {
			field += r.readBits(1) * (1<<bitCount - shortLimit)
		}
		count := field - 1
		d.counts = append(d.counts, count)
		remainingStates -= max(count, -count)
		for zeroCount := 3; count == 0 && zeroCount == 3; {
			zeroCount = r.readBits(2)
			d.counts = append(d.counts, make([]int, zeroCount)...)
		}
	}
	r.skipToByte()
	return d, d.accuracyLog <= maxAccuracyLog && len(d.counts) <= maxSymbolCount
}

// fseTable encodes with a distribution. A state lies between 1<<accuracyLog and twice that. To encode a symbol with
// count states, the encoder writes low bits of the state until the rest lies between count and twice that. The rest
// then selects one of the symbol's states.
type fseTable struct {
	accuracyLog uint32
	// coveredSymbols has a bit for each symbol that has a state.
	coveredSymbols uint64
	transforms     [maxSymbolCount]symbolTransform
	// states holds each symbol's states in ascending order.
	states [1 << maxAccuracyLog]uint16
}

type symbolTransform struct {
	// The upper half of a state plus bitCountBias is the number of bits to write.
	bitCountBias uint32
	// firstIndex is the index of the symbol's first state, and count the number of its states.
	firstIndex, count uint16
}

func newFSETable(d distribution) fseTable {
	t := fseTable{accuracyLog: uint32(d.accuracyLog)}
	firstIndex := 0
	nextIndexes := make([]int, len(d.counts))
	for symbol, count := range d.counts {
		count = max(count, -count)
		if count == 0 {
			continue
		}
		maxBitCount := d.accuracyLog + 1 - bits.Len(uint(count))
		t.transforms[symbol] = symbolTransform{
			uint32(maxBitCount<<16 - count<<maxBitCount), uint16(firstIndex), uint16(count),
		}
		t.coveredSymbols |= 1 << symbol
		nextIndexes[symbol] = firstIndex
		firstIndex += count
	}
	for position, symbol := range spreadSymbols(d) {
		t.states[nextIndexes[symbol]] = uint16(1<<d.accuracyLog + position)
		nextIndexes[symbol]++
	}
	return t
}

// spreadSymbols returns the symbol of each state, in the order that the format prescribes.
func spreadSymbols(d distribution) []int {
	stateCount := 1 << d.accuracyLog
	symbols := make([]int, stateCount)
	spreadCount := stateCount
	for symbol, count := range d.counts {
		if count == lowProbability {
			spreadCount--
			symbols[spreadCount] = symbol
		}
	}
	position, step := 0, stateCount/2+stateCount/8+3
	for symbol, count := range d.counts {
		for range count {
			symbols[position] = symbol
			position = (position + step) % stateCount
			for position >= spreadCount {
				position = (position + step) % stateCount
			}
		}
	}
	return symbols
}

func (t *fseTable) getInitialState(symbol uint8) uint32 {
	return uint32(t.states[t.transforms[symbol].firstIndex])
}

// encodeSymbol returns how many low bits of state to write, and the next state.
func (t *fseTable) encodeSymbol(state uint32, symbol uint8) (bitCount, nextState uint32) {
	transform := &t.transforms[symbol%maxSymbolCount]
	bitCount = (state + transform.bitCountBias) >> 16
	index := uint32(transform.firstIndex) + state>>(bitCount&31) - uint32(transform.count)
	return bitCount, uint32(t.states[index%uint32(len(t.states))])
}
