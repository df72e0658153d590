// Package smallzstd writes standard Zstandard frames (RFC 8878) of small inputs with a dictionary. It has no decoder.
//
// A general encoder has costs that do not shrink with the input: it restores a hash table of 256 KiB, which evicts
// the core's cache, and it builds four entropy tables to compare them with the dictionary's. For 1 KB that is more
// than half of its time. This encoder has a hash table of 8 KiB, and uses the dictionary's entropy tables whenever
// they can represent the input. A frame has one block:
//
//	magic  descriptor  dictionary_id  content_size  block_header  literals_section  sequences_section
//
// See journal/small-value-encoder.md.
package smallzstd

import (
	"encoding/binary"
	"math"

	"github.com/klauspost/compress/huff0"
)

// MaxInputBytes is the highest size that a literals header of four bytes can hold.
const MaxInputBytes = 1<<14 - 1

const (
	frameMagic        = 0xfd2fb528
	singleSegmentFlag = 1 << 5
	// twoByteSizeFlag selects a content size of two bytes, which counts from twoByteSizeBase.
	twoByteSizeFlag, twoByteSizeBase = 1 << 6, 256
	blockHeaderBytes                 = 3
	lastCompressedBlock              = 1 | 2<<1

	// Types of a literals section. Treeless literals use the dictionary's Huffman table.
	rawLiterals, compressedLiterals, treelessLiterals = 0, 2, 3
	// maxSingleStreamBytes is the highest size of literals in one Huffman stream.
	maxSingleStreamBytes = 1<<10 - 1
	// Literals are taken as random if their first randomSampleBytes have minRandomSymbolCount different values.
	// Random bytes have 101 on average, Base64 has 56, and UTF-8 text has up to about 70.
	randomSampleBytes, minRandomSymbolCount = 128, 92
)

// Encoder compresses with one Dictionary. It is not safe for concurrent use.
type Encoder struct {
	matcher
	dictionary *Dictionary
	huffman    huff0.Scratch
	// hasDictionaryTable says that the table that huffman would reuse is the dictionary's.
	hasDictionaryTable bool
}

// NewEncoder returns an Encoder for dictionary.
func NewEncoder(dictionary *Dictionary) *Encoder {
	e := &Encoder{matcher: newMatcher(&dictionary.history), dictionary: dictionary}
	e.huffman.Reuse = huff0.ReusePolicyPrefer
	e.huffman.WantLogLess = 4 // A table must save a sixteenth.
	return e
}

// AppendFrame appends the frame of input, which has at most MaxInputBytes, to output.
// It returns output unchanged and false if the frame would not be shorter than input.
func (e *Encoder) AppendFrame(output, input []byte) (extended []byte, isShorter bool) {
	e.findSequences(input)
	extended = appendFrameHeader(output, e.dictionary.id, len(input))
	headerOffset := len(extended)
	extended = append(extended, make([]byte, blockHeaderBytes)...)
	extended = e.appendLiterals(extended)
	extended = appendSequences(extended, e.sequences, &e.dictionary.tables)
	if len(extended)-len(output) >= len(input) {
		return extended[:len(output)], false
	}
	blockBytes := len(extended) - headerOffset - blockHeaderBytes
	appendLittleEndian(extended[:headerOffset], uint32(lastCompressedBlock|blockBytes<<3), blockHeaderBytes)
	return extended, true
}

func appendFrameHeader(output []byte, dictionaryID uint32, contentBytes int) []byte {
	descriptor, idBytes := byte(singleSegmentFlag|1), 1
	switch {
	case dictionaryID > math.MaxUint16:
		descriptor = singleSegmentFlag | 3
		idBytes = 4
	case dictionaryID > math.MaxUint8:
		descriptor = singleSegmentFlag | 2
		idBytes = 2
	}
	sizeBytes := 1
	if contentBytes >= twoByteSizeBase {
		descriptor |= twoByteSizeFlag
		contentBytes -= twoByteSizeBase
		sizeBytes = 2
	}
	output = append(binary.LittleEndian.AppendUint32(output, frameMagic), descriptor)
	output = appendLittleEndian(output, dictionaryID, idBytes)
	return appendLittleEndian(output, uint32(contentBytes), sizeBytes)
}

func (e *Encoder) appendLiterals(output []byte) []byte {
	literalCount := uint32(len(e.literals))
	compressed, sectionType := e.compressLiterals()
	compressedBytes := uint32(len(compressed))
	switch {
	case sectionType == rawLiterals && literalCount < 1<<5:
		output = appendLittleEndian(output, sectionType|literalCount<<3, 1)
	case sectionType == rawLiterals && literalCount < 1<<12:
		output = appendLittleEndian(output, sectionType|1<<2|literalCount<<4, 2)
	case sectionType == rawLiterals:
		output = appendLittleEndian(output, sectionType|3<<2|literalCount<<4, 3)
	case literalCount <= maxSingleStreamBytes:
		output = appendLittleEndian(output, sectionType|literalCount<<4|compressedBytes<<14, 3)
	default:
		output = appendLittleEndian(output, sectionType|2<<2|literalCount<<4|compressedBytes<<18, 4)
	}
	return append(output, compressed...)
}

// compressLiterals builds a Huffman table only if the dictionary's lacks a symbol or gains nothing.
func (e *Encoder) compressLiterals() (section []byte, sectionType uint32) {
	if looksRandom(e.literals) {
		return e.literals, rawLiterals
	}
	if !e.hasDictionaryTable {
		e.huffman.TransferCTable(e.dictionary.literalTable)
	}
	compress := huff0.Compress1X
	if len(e.literals) > maxSingleStreamBytes {
		compress = huff0.Compress4X
	}
	section, isReused, err := compress(e.literals, &e.huffman)
	e.hasDictionaryTable = isReused
	switch {
	case err != nil: // Huffman coding does not make the literals shorter.
		return e.literals, rawLiterals
	case isReused:
		return section, treelessLiterals
	default:
		return section, compressedLiterals
	}
}

// looksRandom samples the whole of literals, so that a binary header does not speak for the text behind it.
func looksRandom(literals []byte) bool {
	stride := len(literals) / randomSampleBytes
	if stride == 0 {
		return false
	}
	var isSeen [256]uint8
	repeatCount := 0
	for i := range randomSampleBytes {
		symbol := literals[i*stride]
		repeatCount += int(isSeen[symbol])
		isSeen[symbol] = 1
	}
	return randomSampleBytes-repeatCount >= minRandomSymbolCount
}
