package document

import (
	"encoding/binary"
	"math/bits"
)

// Most strings of a document are short, so a call of bytes.IndexByte for each costs more than a test of eight bytes at a time.

const (
	wordBytes = 8
	// lowBits and highBits have that bit of each byte of a word.
	lowBits, highBits uint64 = 0x0101010101010101, 0x8080808080808080
	// caseBit turns '[', '\\' and ']' into '{', '|' and '}', and a letter into lowercase.
	caseBit = 0x20
)

// markBytes returns the high bit of each byte of word that is from first to last, which are ASCII.
func markBytes(word, first, last uint64) uint64 {
	low := word &^ highBits
	return (low + (0x80-first)*lowBits) &^ (low + (0x7f-last)*lowBits) &^ word & highBits
}

// skipContainer returns the offset after the array or object that begins at start.
func skipContainer(text []byte, start int) int {
	// quoteCount omits the escaped quotes, so it is odd within a string.
	for offset, depth, quoteCount := start, 0, 0; ; offset++ {
		for ; offset+wordBytes <= len(text); offset += wordBytes {
			word := binary.LittleEndian.Uint64(text[offset:])
			special := markBytes(word|caseBit*lowBits, '{', '}')
			quoteCount += bits.OnesCount64(markBytes(word, '"', '"') & (special - 1) &^ special)
			if special != 0 {
				offset += bits.TrailingZeros64(special) / 8
				break
			}
		}
		switch character := text[offset]; {
		case character == '"':
			quoteCount++
		case character == '\\':
			offset++
		case quoteCount%2 == 1:
		case character|caseBit == '{':
			depth++
		case character|caseBit == '}':
			if depth--; depth == 0 {
				return offset + 1
			}
		}
	}
}

// findQuote returns the offset of the first quote within two words from start, or -1. It may miss one near the end of text.
func findQuote(text []byte, start int) int {
	for offset := start; offset < start+2*wordBytes && offset+wordBytes <= len(text); offset += wordBytes {
		if quotes := markBytes(binary.LittleEndian.Uint64(text[offset:]), '"', '"'); quotes != 0 {
			return offset + bits.TrailingZeros64(quotes)/8
		}
	}
	return -1
}
