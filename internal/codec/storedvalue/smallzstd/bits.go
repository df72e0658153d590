package smallzstd

import "encoding/binary"

// bitWriter appends fields to a slice, lowest bit first. At most 56 bits may be added between calls of flushBytes.
// Its methods take and return values, so that the compiler keeps it in registers.
type bitWriter struct {
	pending      uint64
	pendingCount uint32
}

// addBits adds the lowest bitCount bits of field.
func (w bitWriter) addBits(field, bitCount uint32) bitWriter {
	masked := uint64(field) & (1<<(bitCount&63) - 1)
	return bitWriter{w.pending | masked<<(w.pendingCount&63), w.pendingCount + bitCount}
}

// flushBytes moves the complete bytes to output.
func (w bitWriter) flushBytes(output []byte) (bitWriter, []byte) {
	end := len(output) + int(w.pendingCount/8)
	output = binary.LittleEndian.AppendUint64(output, w.pending)[:end]
	return bitWriter{w.pending >> (w.pendingCount & 56), w.pendingCount % 8}, output
}

// flushAll moves all bits to output, and fills the last byte with zeros.
func (w bitWriter) flushAll(output []byte) []byte {
	return binary.LittleEndian.AppendUint64(output, w.pending)[:len(output)+int(w.pendingCount+7)/8]
}

// bitReader reads fields, lowest bit first. Beyond the end of data it reads zeros.
type bitReader struct {
	data      []byte
	bitOffset int
}

func (r *bitReader) readBits(bitCount int) (field int) {
	for i := range bitCount {
		if index := r.bitOffset / 8; index < len(r.data) {
			field |= int(r.data[index]>>(r.bitOffset%8)&1) << i
		}
		r.bitOffset++
	}
	return field
}

// skipToByte continues at the start of a byte.
func (r *bitReader) skipToByte() { r.bitOffset = (r.bitOffset + 7) &^ 7 }

func appendLittleEndian(output []byte, field uint32, byteCount int) []byte {
	for i := range byteCount {
		output = append(output, byte(field>>(8*i)))
	}
	return output
}
