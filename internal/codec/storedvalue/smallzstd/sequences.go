package smallzstd

import "math/bits"

// The three fields of a sequence, in the order of their tables in a dictionary.
const (
	offsetField = iota
	matchLengthField
	literalLengthField
	fieldCount
)

const (
	matchLengthBias = 3
	// Compression modes of a field. In a frame's first block, repeatMode selects the dictionary's table.
	predefinedMode, repeatMode = 0, 3
)

// A field is written as an entropy-coded symbol, and extra bits that select a value in the symbol's range.
// These are the numbers of extra bits by symbol (RFC 8878, section 3.1.1.3.2.1.1).
var (
	literalLengthBits = [maxSymbolCount]uint8{16: 1, 1, 1, 1, 2, 2, 3, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16}
	matchLengthBits   = [maxSymbolCount]uint8{32: 1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16}

	shortLiteralLengthSymbols = listSymbols(&literalLengthBits, 64)
	shortMatchLengthSymbols   = listSymbols(&matchLengthBits, 128)
)

// listSymbols returns the symbols of the first valueCount values. Each later symbol covers a power of two.
func listSymbols(extraBits *[maxSymbolCount]uint8, valueCount int) (symbols []uint8) {
	for symbol := uint8(0); len(symbols) < valueCount; symbol++ {
		for range 1 << extraBits[symbol] {
			symbols = append(symbols, symbol)
		}
	}
	return symbols
}

func findLengthSymbol(shortSymbols []uint8, length int) uint8 {
	if length < len(shortSymbols) {
		return shortSymbols[length]
	}
	return shortSymbols[len(shortSymbols)-1] + uint8(bits.Len(uint(length))-bits.Len(uint(len(shortSymbols)-1)))
}

// sequence is a run of literals followed by a match. Each symbol's range starts at a multiple of its size, so the
// extra bits are the lowest bits of the value.
type sequence struct {
	values  [fieldCount]uint16
	symbols [fieldCount]uint8
}

func newSequence(literalLength, offsetValue, matchLength int) sequence {
	return sequence{
		values: [fieldCount]uint16{uint16(offsetValue), uint16(matchLength - matchLengthBias), uint16(literalLength)},
		symbols: [fieldCount]uint8{
			uint8(bits.Len(uint(offsetValue)) - 1),
			findLengthSymbol(shortMatchLengthSymbols, matchLength-matchLengthBias),
			findLengthSymbol(shortLiteralLengthSymbols, literalLength),
		},
	}
}

// selectTables returns the dictionary's table for each field whose symbols it covers, and otherwise the predefined one.
func selectTables(sequences []sequence, trained *[fieldCount]fseTable) (tables [fieldCount]*fseTable, modes byte) {
	var offsetSymbols, matchSymbols, literalSymbols uint64
	for i := range sequences {
		symbols := &sequences[i].symbols
		offsetSymbols |= 1 << (symbols[offsetField] % maxSymbolCount)
		matchSymbols |= 1 << (symbols[matchLengthField] % maxSymbolCount)
		literalSymbols |= 1 << (symbols[literalLengthField] % maxSymbolCount)
	}
	modeShifts := [fieldCount]int{literalLengthField: 6, offsetField: 4, matchLengthField: 2}
	for field, usedSymbols := range [fieldCount]uint64{offsetSymbols, matchSymbols, literalSymbols} {
		mode := byte(repeatMode)
		tables[field] = &trained[field]
		if usedSymbols&^trained[field].coveredSymbols != 0 {
			tables[field] = &predefinedTables[field]
			mode = predefinedMode
		}
		modes |= mode << modeShifts[field]
	}
	return tables, modes
}

// appendSequences appends a sequences section. A decoder reads its bits backwards, so the last sequence comes first.
func appendSequences(output []byte, sequences []sequence, trained *[fieldCount]fseTable) []byte {
	if len(sequences) >= 0x80 {
		output = append(output, 0x80|byte(len(sequences)>>8))
	}
	output = append(output, byte(len(sequences)))
	if len(sequences) == 0 {
		return output
	}
	tables, modes := selectTables(sequences, trained)
	output = append(output, modes)
	offsets, matches, literals := tables[offsetField], tables[matchLengthField], tables[literalLengthField]

	index := len(sequences) - 1
	s := &sequences[index]
	offsetState := offsets.getInitialState(s.symbols[offsetField])
	matchState := matches.getInitialState(s.symbols[matchLengthField])
	literalState := literals.getInitialState(s.symbols[literalLengthField])
	var w bitWriter
	for {
		w = w.addBits(uint32(s.values[literalLengthField]), uint32(literalLengthBits[s.symbols[literalLengthField]]))
		w = w.addBits(uint32(s.values[matchLengthField]), uint32(matchLengthBits[s.symbols[matchLengthField]]))
		w = w.addBits(uint32(s.values[offsetField]), uint32(s.symbols[offsetField]))
		w, output = w.flushBytes(output)
		if index == 0 {
			break
		}
		index--
		s = &sequences[index]
		offsetBits, nextOffsetState := offsets.encodeSymbol(offsetState, s.symbols[offsetField])
		matchBits, nextMatchState := matches.encodeSymbol(matchState, s.symbols[matchLengthField])
		literalBits, nextLiteralState := literals.encodeSymbol(literalState, s.symbols[literalLengthField])
		w = w.addBits(offsetState, offsetBits).addBits(matchState, matchBits).addBits(literalState, literalBits)
		w, output = w.flushBytes(output)
		offsetState = nextOffsetState
		matchState = nextMatchState
		literalState = nextLiteralState
	}
	w = w.addBits(matchState, matches.accuracyLog)
	w = w.addBits(offsetState, offsets.accuracyLog)
	w = w.addBits(literalState, literals.accuracyLog)
	return w.addBits(1, 1).flushAll(output)
}
