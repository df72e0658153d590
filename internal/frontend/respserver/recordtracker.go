package respserver

import "encoding/binary"

// recordHeaderBytes covers the type, the version and the length of a TLS record.
const recordHeaderBytes = 5

// recordTracker follows the boundaries of incoming TLS records, because crypto/tls does not tell whether it holds an
// incomplete one.
type recordTracker struct {
	header           [recordHeaderBytes]byte
	headerBytes      uint8
	missingBodyBytes uint16
}

// observeInput must get all bytes of the connection, in order.
func (t *recordTracker) observeInput(input []byte) {
	for len(input) > 0 {
		if count := min(int(t.missingBodyBytes), len(input)); count > 0 {
			t.missingBodyBytes -= uint16(count)
			input = input[count:]
			continue
		}
		count := copy(t.header[t.headerBytes:], input)
		input = input[count:]
		if t.headerBytes += uint8(count); t.headerBytes == recordHeaderBytes {
			t.headerBytes, t.missingBodyBytes = 0, binary.BigEndian.Uint16(t.header[recordHeaderBytes-2:])
		}
	}
}

func (t *recordTracker) isInsideRecord() bool { return t.headerBytes > 0 || t.missingBodyBytes > 0 }
