package logentry

import (
	"encoding/binary"
	"hash/crc32"
)

// CorrectFrames repairs a concatenation of frames in which one byte is wrong, and reports whether it did.
// isValid tests data against a stronger checksum than the frames' own. Without success data is unchanged.
func CorrectFrames(data []byte, isValid func() bool) bool {
	for {
		frame, err := ParseFrame(data)
		if err != nil {
			break
		}
		data = data[len(frame.Data):]
	}
	if len(data) < prefixBytes {
		return false
	}
	return correctBody(data, isValid) || CorrectByte(data[:prefixBytes], isValid)
}

// correctBody locates a wrong byte in the checksummed part of the frame at the start of data.
//
// A CRC is linear, so the difference between the stored and the computed checksum is the CRC register's
// response to the error alone. Running the register backwards by one byte at a time leaves a value below 256
// when it reaches the wrong byte, and that value is the error. This takes one pass instead of one per candidate.
func correctBody(data []byte, isValid func() bool) bool {
	size := int(binary.LittleEndian.Uint32(data))
	if size <= prefixBytes || size > len(data) {
		return false
	}
	register := binary.LittleEndian.Uint32(data[4:]) ^ crc32.Checksum(data[prefixBytes:size], checksumTable)
	for offset := size - 1; offset >= prefixBytes && register != 0; offset-- {
		for range 8 {
			carry := register >> 31
			register = (register^carry*crc32.Castagnoli)<<1 | carry
		}
		if register < 256 && tryMask(&data[offset], byte(register), isValid) {
			return true
		}
	}
	return false
}

// CorrectByte tries every value of each byte of data until isValid holds, and reports whether it does.
func CorrectByte(data []byte, isValid func() bool) bool {
	for offset := range data {
		for mask := 1; mask < 256; mask++ {
			if tryMask(&data[offset], byte(mask), isValid) {
				return true
			}
		}
	}
	return false
}

func tryMask(target *byte, mask byte, isValid func() bool) bool {
	*target ^= mask
	if isValid() {
		return true
	}
	*target ^= mask
	return false
}
