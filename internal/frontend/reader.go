package frontend

import (
	"sync"
	"sync/atomic"

	"github.com/tervola/quorate/internal/api"
)

const (
	idleBufferBytes   = 2 << 10
	pooledBufferBytes = 128 << 10
	// inputBudgetBytes bounds the sum of the read buffers above pooledBufferBytes.
	inputBudgetBytes = 512 << 20
)

var errInputOverload = api.Errorf(api.CodeRefused, "overload: this node is receiving more than %d bytes of large commands", inputBudgetBytes)

var bufferPool = sync.Pool{New: func() any { return new([pooledBufferBytes]byte) }}

// readBuffer holds a connection's unparsed input. It is larger than idle only within a command.
type readBuffer struct {
	data        []byte
	idle        []byte
	serverBytes *atomic.Int64
}

// readCommands is the reader: it runs commands until the input ends.
func (c *connection) readCommands() error {
	idle := make([]byte, 0, idleBufferBytes)
	buffer := readBuffer{data: idle, idle: idle, serverBytes: &c.server.inputBytes}
	defer buffer.replaceData(nil)
	for {
		c.setReadTimeout(buffer.isLarge() || c.needsAuthentication())
		count, readErr := c.stream.Read(buffer.data[len(buffer.data):cap(buffer.data)])
		buffer.data = buffer.data[:len(buffer.data)+count]
		filled := len(buffer.data) == cap(buffer.data)
		consumed, err := c.dispatchInput(buffer.data)
		if err != nil {
			return err
		}
		if readErr != nil {
			return readErr
		}
		if consumed > 0 && buffer.isLarge() {
			c.setReadTimeout(false)
		}
		if !buffer.advance(consumed, filled) {
			return c.rejectInput(errInputOverload)
		}
	}
}

func (b *readBuffer) isLarge() bool { return cap(b.data) > pooledBufferBytes }

// advance drops the consumed prefix and makes room for the next read. It fails if the budget is full.
func (b *readBuffer) advance(consumed int, filled bool) bool {
	remainder := b.data[consumed:]
	switch {
	case len(remainder) == 0:
		b.replaceData(b.idle)
	case filled && cap(b.data) == idleBufferBytes:
		b.replaceData(append(bufferPool.Get().(*[pooledBufferBytes]byte)[:0], remainder...))
	case len(remainder) == cap(b.data):
		if b.serverBytes.Load() > inputBudgetBytes {
			return false
		}
		b.replaceData(append(make([]byte, 0, 3*len(remainder)), remainder...))
	case consumed > 0:
		b.data = append(b.data[:0], remainder...)
	}
	return true
}

func (b *readBuffer) replaceData(data []byte) {
	if b.isLarge() {
		b.serverBytes.Add(-int64(cap(b.data)))
	} else if cap(b.data) == pooledBufferBytes {
		bufferPool.Put((*[pooledBufferBytes]byte)(b.data[:pooledBufferBytes]))
	}
	if b.data = data; b.isLarge() {
		b.serverBytes.Add(int64(cap(b.data)))
	}
}
