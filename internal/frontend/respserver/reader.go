package respserver

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/service"
)

const (
	idleBufferBytes   = 2 << 10
	pooledBufferBytes = 128 << 10
	// DefaultReadBufferBytes is the default of Config.ReadBufferBytes.
	DefaultReadBufferBytes = 512 * pooledBufferBytes
	// revokedInputTimeout is the time that a reader has to drop a revoked buffer and say why.
	revokedInputTimeout = 100 * time.Millisecond
)

var bufferPool = sync.Pool{New: func() any { return new([pooledBufferBytes]byte) }}

// readBuffer holds a connection's unparsed input. It is larger than idle only within a command.
type readBuffer struct {
	data       []byte
	idle       []byte
	connection *connection
	// hold is created by the first incomplete command that outgrows idle. Its age counts from the command's start.
	hold *fairshare.Hold
	// isDropped says that readCommands has returned.
	isDropped *atomic.Bool
	// isCounted says that data is in Server.pooledBufferCount.
	isCounted bool
	// pacer counts the bytes of a large buffer.
	pacer inputPacer
}

// runReader runs commands until the connection ends, or is left to the poller.
func (c *connection) runReader() {
	err := c.readCommands()
	if err == nil {
		return
	}
	c.leavePoller()
	if errors.Is(err, interruptedError{}) {
		c.exportConnection()
	} else {
		c.finish(err)
	}
}

// readCommands returns nil if the poller is to read the connection from now on.
func (c *connection) readCommands() (err error) {
	buffer := readBuffer{connection: c}
	defer func() {
		wasRevoked := !buffer.drop()
		if wasRevoked || errors.Is(err, service.ErrInputOverload) {
			err = c.rejectInput(service.ErrInputOverload)
		}
	}()
	if c.worker != nil {
		buffer.usePooledBuffer(nil)
	} else {
		buffer.useIdleBuffer()
	}
	for polledBytes := 0; ; {
		if c.worker == nil {
			c.setReadTimeout(buffer.isLarge() || c.needsAuthentication())
		}
		previousBytes := len(buffer.data)
		readErr := c.fillBuffer(&buffer, readFirst)
		if readErr == nil && buffer.isLarge() {
			readErr = buffer.pacer.paceRead(c.context, c, len(buffer.data)-previousBytes)
		}
		if readErr == nil && len(buffer.data) == idleBufferBytes {
			readErr = c.extendIdleRead(&buffer)
		}
		filled := len(buffer.data) == cap(buffer.data)
		if errors.Is(readErr, io.EOF) {
			c.socket.hasInputEnded = true
		}
		consumed, err := c.dispatchInput(buffer.data)
		if err = cmp.Or(err, readErr); err != nil {
			if errors.Is(err, interruptedError{}) {
				c.socket.prefix = slices.Concat(buffer.data[consumed:], c.socket.prefix)
			}
			return err
		}
		c.classifyRead(consumed == len(buffer.data) && !filled)
		if !filled {
			c.localBytes = 0
			c.inputAge.advanceMark(&c.socket)
		}
		if c.worker == nil {
			polledBytes = 0
		}
		switch polledBytes += consumed; {
		case polledBytes > c.getMaxPolledBytes():
			c.readsBeforePolling = pollerReentryReads
		case c.worker != nil && filled && consumed > 0:
			buffer.data = append(buffer.data[:0], buffer.data[consumed:]...)
			continue
		case consumed == len(buffer.data) && !filled && buffer.releaseHold() && c.enterPoller():
			return nil
		}
		c.leavePoller()
		if consumed > 0 && buffer.isLarge() {
			c.setReadTimeout(false)
		}
		if !buffer.advance(consumed, filled) {
			return service.ErrInputOverload
		}
	}
}

// fillBuffer waits at most once. Unless it fills the buffer, it has emptied the socket, and TLS holds no complete record.
func (c *connection) fillBuffer(buffer *readBuffer, mode readMode) error {
	c.socket.readMode = mode
	for len(buffer.data) < cap(buffer.data) {
		count, err := c.stream.Read(buffer.data[len(buffer.data):cap(buffer.data)])
		buffer.data = buffer.data[:len(buffer.data)+count]
		if errors.Is(err, syscall.EAGAIN) {
			break
		}
		if err != nil {
			return err
		}
		c.socket.readMode = max(c.socket.readMode, readMore)
	}
	return nil
}

// extendIdleRead adds the input that did not fit the idle buffer, without waiting. The first commands would otherwise
// leave in a batch of their own, and the others wait for the next one.
func (c *connection) extendIdleRead(buffer *readBuffer) error {
	if cap(buffer.data) != idleBufferBytes || c.needsAuthentication() {
		return nil
	}
	buffer.usePooledBuffer(buffer.data)
	return c.fillBuffer(buffer, readMore)
}

func (b *readBuffer) useIdleBuffer() {
	if b.idle == nil {
		b.idle = make([]byte, 0, idleBufferBytes)
	}
	b.replaceData(b.idle)
}

func (c *Config) getMaxPooledBufferCount() int64 {
	return cmp.Or(c.ReadBufferBytes, DefaultReadBufferBytes) / pooledBufferBytes
}

// usePooledBuffer gives even a router a full buffer for input that has accumulated in an overload. Each buffer of input
// costs a write of its refusals, which takes as long as refusing ten requests.
func (b *readBuffer) usePooledBuffer(contents []byte) {
	s := b.connection.server
	prefersSmallBuffer := s.config.HasLittleMemory && b.connection.inputDelay < polledReadInterval
	if prefersSmallBuffer || s.pooledBufferCount.Load() >= s.config.getMaxPooledBufferCount() {
		b.replaceData(append(routerBufferPool.Get().(*[routerBufferBytes]byte)[:0], contents...))
		return
	}
	b.replaceData(append(bufferPool.Get().(*[pooledBufferBytes]byte)[:0], contents...))
	s.pooledBufferCount.Add(1)
	b.isCounted = true
}

func (b *readBuffer) isLarge() bool { return cap(b.data) > pooledBufferBytes }

// advance drops the consumed prefix and makes room for the next read. It fails if the budget is full.
func (b *readBuffer) advance(consumed int, filled bool) bool {
	remainder := b.data[consumed:]
	if consumed > 0 && !b.releaseHold() {
		return false
	}
	switch {
	case len(remainder) == 0:
		b.useIdleBuffer()
	case filled && cap(b.data) == idleBufferBytes:
		b.usePooledBuffer(remainder)
	case len(remainder) == cap(b.data):
		if !b.growBuffer() {
			return false
		}
	case consumed > 0:
		b.data = append(b.data[:0], remainder...)
	}
	return cap(b.data) == idleBufferBytes || b.reserveBytes(cap(b.data))
}

// growBuffer makes room for the whole of an argument at once. It first waits for its pace, in the smaller buffer.
func (b *readBuffer) growBuffer() bool {
	c := b.connection
	missingBytes := c.parser.CountMissingBytes(b.data)
	size := max(3*len(b.data), len(b.data)+missingBytes+idleBufferBytes)
	if size <= pooledBufferBytes {
		missingBytes = 0 // Only a large buffer's reads are paced.
	}
	isFirstGrowth := cap(b.data) == routerBufferBytes || cap(b.data) == pooledBufferBytes
	if b.pacer.paceGrowth(c, missingBytes, isFirstGrowth) != nil || !b.reserveBytes(size) {
		return false
	}
	b.replaceData(append(make([]byte, 0, size), b.data...))
	return true
}

func (b *readBuffer) reserveBytes(size int) bool {
	c := b.connection
	if b.hold == nil {
		isDropped := new(atomic.Bool)
		b.isDropped = isDropped
		b.hold = &fairshare.Hold{Pool: &c.service.InputPool, Revoke: func() {
			c.socket.stopReading()
			time.Sleep(revokedInputTimeout)
			if !isDropped.Load() {
				c.abort() // The reader is waiting for earlier commands.
			}
		}}
	}
	return b.hold.Resize(c.accepted.GetOwner(), size)
}

// releaseHold returns false if the hold was revoked.
func (b *readBuffer) releaseHold() bool { return b.hold == nil || b.hold.Release() }

// drop frees the buffer, and reports whether its hold was never revoked.
func (b *readBuffer) drop() bool {
	b.replaceData(nil)
	if b.hold == nil {
		return true
	}
	b.isDropped.Store(true)
	return b.hold.Release()
}

func (b *readBuffer) replaceData(data []byte) {
	if b.isCounted {
		b.isCounted = false
		b.connection.server.pooledBufferCount.Add(-1)
	}
	if cap(b.data) == pooledBufferBytes {
		bufferPool.Put((*[pooledBufferBytes]byte)(b.data[:pooledBufferBytes]))
	} else if cap(b.data) == routerBufferBytes {
		routerBufferPool.Put((*[routerBufferBytes]byte)(b.data[:routerBufferBytes]))
	}
	b.data = data
}
