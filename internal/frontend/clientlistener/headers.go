package clientlistener

import (
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/flow/fairshare"
)

// net/http builds a map of a request's header while that arrives, and 16 KiB of short fields take over 300 KiB. So a
// connection is charged for its input before the parser gets it, until the header turns out to have few fields. While the
// pool is full, a read waits, and closes the oldest connection of the largest client once that has had minHeaderAge.
const (
	// headerFactor is the memory for each byte of the shortest distinct fields, and fieldBytes that for each field.
	headerFactor, fieldBytes = 24, 128
	// httpConnectionBytes covers that much.
	freeHeaderBytes, freeFieldCount = 512, 64
	// maxHeaderReadBytes is what net/http reads before it rejects a header.
	maxHeaderReadBytes = 20 << 10
	// minHeaderAge also bounds the rate at which a flood makes garbage.
	minHeaderAge = 500 * time.Millisecond
	// A read retries at headerRetryInterval, for up to headerWaitTimeout.
	headerRetryInterval, headerWaitTimeout = 50 * time.Millisecond, 5 * time.Second
)

// crypto/tls buffers a handshake message of up to 256 KiB at any time. net/http needs the *tls.Conn itself, so package
// tlsinput cannot limit that. Input that has not reached the server as a header or a body is charged to the same pool.
const (
	// maxTLSReadBytes bounds the read-ahead. freePendingBytes is that and one record.
	maxTLSReadBytes, freePendingBytes = 20 << 10, 40 << 10
	// The buffer of the longest message, with the framing of its records, grows to pendingFactor times its size.
	maxPendingBytes, pendingFactor = 300 << 10, 3
)

var errHeaderOverload = errors.New("too many connections have sent a long HTTP header or TLS handshake message")

// headerCharge is safe for concurrent use, because net/http also reads during a request.
type headerCharge struct {
	mutex sync.Mutex
	// hold is nil unless the connection serves HTTP.
	hold *fairshare.Hold
	// isExpected says that the input is a header, of which readBytes have reached the parser.
	isExpected, isCharged, isClosed bool
	readBytes                       int
	records                         recordCounter
	// acceptedBytes is the charge for an accepted header. pendingBytes of TLS have arrived since the server's last progress.
	acceptedBytes, pendingBytes int
}

// ExpectHeader says that the next input is the header of an HTTP request, and ends the charge for the previous one.
func (c *Conn) ExpectHeader() { c.setHeaderState(true, 0) }

// AcceptHeader ends ExpectHeader, and reports whether a header of fieldCount fields may stay in memory.
func (c *Conn) AcceptHeader(fieldCount int) bool {
	return c.setHeaderState(false, max(fieldCount-freeFieldCount, 0)*fieldBytes)
}

// RecordBodyProgress says that the handler has received a part of the request's body.
func (c *Conn) RecordBodyProgress() {
	c.header.mutex.Lock()
	defer c.header.mutex.Unlock()
	if c.header.pendingBytes > freePendingBytes {
		c.chargeHeader(c.header.acceptedBytes)
	}
	c.header.pendingBytes = 0
}

func (c *Conn) setHeaderState(isExpected bool, byteCount int) bool {
	c.header.mutex.Lock()
	defer c.header.mutex.Unlock()
	c.header.isExpected, c.header.readBytes = isExpected, 0
	c.header.acceptedBytes, c.header.pendingBytes = byteCount, 0
	return c.chargeHeader(byteCount)
}

// chargeHeader requires header.mutex.
func (c *Conn) chargeHeader(byteCount int) bool {
	h := &c.header
	if h.hold == nil || h.isClosed || (byteCount == 0 && !h.isCharged) {
		return true
	}
	isGranted := h.hold.TryResize(c.GetOwner(), byteCount)
	h.isCharged = byteCount > 0 || !isGranted
	return isGranted
}

func (c *Conn) releaseHeader() {
	c.header.mutex.Lock()
	defer c.header.mutex.Unlock()
	c.chargeHeader(0)
	c.header.isClosed = true
}

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (int, error) {
	if c.header.hold != nil && c.limits.isTLS {
		buffer = buffer[:min(len(buffer), maxTLSReadBytes)]
	}
	count, err := c.Socket.Read(buffer)
	if c.header.hold == nil || count == 0 {
		return count, err
	}
	for input, remaining := buffer[:count], headerWaitTimeout; !c.chargeInput(input); input, remaining = nil, remaining-headerRetryInterval {
		if remaining <= 0 || !sleep.For(c.Context, headerRetryInterval) {
			_ = c.Socket.Close() // The input is lost, so no further read may succeed.
			return 0, errHeaderOverload
		}
	}
	return count, err
}

// chargeInput counts input, and reports whether the parser may have all that has been counted.
func (c *Conn) chargeInput(input []byte) bool {
	h := &c.header
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if c.limits.isTLS {
		h.readBytes += h.records.countDataBytes(input)
		h.pendingBytes += len(input)
	} else {
		h.readBytes += len(input)
	}
	byteCount := 0
	if h.isExpected {
		byteCount = max(min(h.readBytes, maxHeaderReadBytes)-freeHeaderBytes, 0) * headerFactor
	}
	if h.pendingBytes > freePendingBytes {
		byteCount += min(h.pendingBytes, maxPendingBytes) * pendingFactor
	}
	return byteCount == 0 || c.chargeHeader(h.acceptedBytes+byteCount)
}

// recordCounter follows the framing of TLS. The parser gets nothing of a record before all of it has arrived.
type recordCounter struct {
	// header has the type, the version and the length of the current record, of which readBytes have arrived.
	header    [5]byte
	readBytes int
}

const applicationDataType = 23

// countDataBytes returns the size of the records of application data that end in input.
func (r *recordCounter) countDataBytes(input []byte) (dataBytes int) {
	for len(input) > 0 {
		count := 0
		if r.readBytes < len(r.header) {
			count = copy(r.header[r.readBytes:], input)
		}
		if r.readBytes, input = r.readBytes+count, input[count:]; r.readBytes < len(r.header) {
			break
		}
		length := int(binary.BigEndian.Uint16(r.header[3:]))
		count = min(len(r.header)+length-r.readBytes, len(input))
		if r.readBytes, input = r.readBytes+count, input[count:]; r.readBytes == len(r.header)+length {
			if r.readBytes = 0; r.header[0] == applicationDataType {
				dataBytes += length
			}
		}
	}
	return dataBytes
}
