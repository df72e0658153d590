package document

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"
	"unicode/utf8"
)

// A plainScanner accepts most valid documents in a third of the time of package jsontext. It rejects nothing: for any text that
// it does not accept, jsontext decides and names the error. See journal/leader-reads.md.

// plainScanner accepts JSON without an escape in a name or of a surrogate, whose names have different hashes and fit nameHashes.
// Each method takes the offset of a token, and returns the offset after it, or -1.
type plainScanner struct {
	text []byte
	// nameHashes has the names so far of the open objects.
	nameHashes [64]uint64
}

// findPlainValue returns nil unless a plainScanner accepts text.
func findPlainValue(text []byte) Value {
	scanner, start := plainScanner{text: text}, skipSpace(text, 0)
	if end := scanner.scanValue(start, 0, 0); end >= 0 && skipSpace(text, end) == len(text) {
		return text[start:end:end]
	}
	return nil
}

// getByte returns 0, which is in no token, beyond the end of the text.
func (s *plainScanner) getByte(offset int) byte {
	if uint(offset) < uint(len(s.text)) {
		return s.text[offset]
	}
	return 0
}

// findToken returns the first byte from offset on that is no white space, and its offset.
func (s *plainScanner) findToken(offset int) (first byte, start int) {
	for first = s.getByte(offset); first <= ' ' && isSpace(first); first = s.getByte(offset) {
		offset++
	}
	return first, offset
}

// scanValue is within depth containers, whose objects have nameCount names.
func (s *plainScanner) scanValue(start, depth, nameCount int) (end int) {
	switch first := s.getByte(start); first {
	case '"':
		return s.scanString(start, true)
	case '{', '[':
		if depth == MaxDepth {
			return -1
		}
		return s.scanContainer(start, first == '{', depth+1, nameCount)
	case 't':
		return s.scanLiteral(start, "true")
	case 'f':
		return s.scanLiteral(start, "false")
	case 'n':
		return s.scanLiteral(start, "null")
	default:
		return s.scanNumber(start)
	}
}

func (s *plainScanner) scanContainer(start int, isObject bool, depth, nameCount int) (end int) {
	const bracketDistance = '}' - '{' // And ']' - '['.
	closingBracket, firstName := s.text[start]+bracketDistance, nameCount
	next, offset := s.findToken(start + 1)
	if next == closingBracket {
		return offset + 1
	}
	for {
		if isObject {
			if next != '"' || nameCount == len(s.nameHashes) {
				return -1
			}
			if end = s.scanString(offset, false); end < 0 {
				return -1
			}
			hash := hashName(s.text[offset:end])
			if next, offset = s.findToken(end); next != ':' || slices.Contains(s.nameHashes[firstName:nameCount], hash) {
				return -1
			}
			s.nameHashes[nameCount] = hash
			nameCount++
			_, offset = s.findToken(offset + 1)
		}
		if end = s.scanValue(offset, depth, nameCount); end < 0 {
			return -1
		}
		if next, offset = s.findToken(end); next == closingBracket {
			return offset + 1
		} else if next != ',' {
			return -1
		}
		next, offset = s.findToken(offset + 1)
	}
}

// hashName reads up to 16 bytes of a quoted name.
func hashName(name []byte) uint64 {
	if len(name) >= wordBytes {
		return binary.LittleEndian.Uint64(name)*0x9e3779b97f4a7c15 + binary.LittleEndian.Uint64(name[len(name)-wordBytes:]) + uint64(len(name))
	}
	var hash uint64
	for _, character := range name {
		hash = hash<<8 | uint64(character)
	}
	return hash
}

func (s *plainScanner) scanString(start int, allowsEscapes bool) (end int) {
	for offset := start + 1; ; {
		for ; offset+wordBytes <= len(s.text); offset += wordBytes {
			word := binary.LittleEndian.Uint64(s.text[offset:])
			// A borrow can mark further bytes, but only after the first.
			quotes, backslashes := word^'"'*lowBits, word^'\\'*lowBits
			if special := ((quotes - lowBits) | (backslashes - lowBits) | (word - ' '*lowBits) | word) & highBits; special != 0 {
				offset += bits.TrailingZeros64(special) / 8
				break
			}
		}
		length := 1
		switch character := s.getByte(offset); {
		case character == '"':
			return offset + 1
		case character == '\\' && allowsEscapes:
			length = s.measureEscape(offset)
		case character == '\\' || character < ' ':
			return -1
		case character >= utf8.RuneSelf:
			if _, length = utf8.DecodeRune(s.text[offset:]); length == 1 {
				return -1
			}
		}
		if offset += length; length == 0 {
			return -1
		}
	}
}

// measureEscape returns 0 unless it accepts the escape at start.
func (s *plainScanner) measureEscape(start int) (length int) {
	isIn := func(offset int, characters string) bool {
		return strings.IndexByte(characters, s.getByte(start+offset)) >= 0
	}
	if isIn(1, `"\/bfnrt`) {
		return len(`\n`)
	}
	const hexDigits = "0123456789abcdefABCDEF"
	if isIn(1, "u") && isIn(2, hexDigits) && !isIn(2, "dD") && isIn(3, hexDigits) && isIn(4, hexDigits) && isIn(5, hexDigits) {
		return len(`\u0000`)
	}
	return 0
}

func (s *plainScanner) scanLiteral(start int, literal string) (end int) {
	if end = start + len(literal); end > len(s.text) || string(s.text[start:end]) != literal {
		return -1
	}
	return end
}

func (s *plainScanner) scanNumber(start int) (end int) {
	if s.getByte(start) == '-' {
		start++
	}
	if end = start + 1; s.getByte(start) != '0' {
		end = s.scanDigits(start)
	}
	if s.getByte(end) == '.' {
		end = s.scanDigits(end + 1)
	}
	if s.getByte(end)|caseBit != 'e' {
		return end
	}
	if sign := s.getByte(end + 1); sign == '+' || sign == '-' {
		end++
	}
	return s.scanDigits(end + 1)
}

func (s *plainScanner) scanDigits(start int) (end int) {
	end = start
	for s.getByte(end)-'0' <= 9 {
		end++
	}
	if end == start {
		return -1
	}
	return end
}
