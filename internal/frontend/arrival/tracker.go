// Package arrival dates the input of clients' sockets, for RESP and HTTP, with and without TLS.
//
// The leader refuses a write that had arrived before another attempt of its request failed. So the arrival time of a
// write must not be too late, wherever the process is paused or throttled. It is one of two times:
//
//   - A time at which the kernel had not yet received the write's last byte. Each is taken before the system call that
//     proves it. A Monitor keeps it recent on an idle socket, and a Checkpoint on one that stays full.
//   - The kernel's time of the socket's last byte, if a Splitter proves that this byte belongs to the write. It is up to
//     GetMaxError too early. A server delays a failure's reply by as much, so that a prompt retry does not seem to
//     precede that failure.
//
// See journal/bugs/f219-throttled-router.md.
package arrival

import (
	"cmp"
	"errors"
	"io"
	"syscall"

	"github.com/tervola/quorate/internal/host"
)

// Tracker dates the input of one socket. Close is safe on any goroutine; the other methods belong to the reader.
type Tracker struct {
	watch watch
	// emptyAt precedes the bytes that have not been read, and arrivedAfter those of the last read with any.
	emptyAt, arrivedAfter host.Time
	readBytes             int64
	checkpoint            Checkpoint
}

// Initialize dates the input of descriptor, on which nothing has been sent yet, from the connection's establishment.
func (t *Tracker) Initialize(monitor *Monitor, descriptor int) {
	t.watch.monitor = monitor
	now := monitor.ReadClock()
	_, backlogWait, _ := measureAges(descriptor)
	t.Reset(now - backlogWait)
}

// Reset takes a time that precedes the unread input, from another process.
func (t *Tracker) Reset(emptyAt host.Time) { t.emptyAt, t.arrivedAfter = emptyAt, emptyAt }

// StartWatch adds the socket to the Monitor, until Close. A duplicate may replace descriptor meanwhile.
func (t *Tracker) StartWatch(descriptor int) {
	t.watch.monitor.addWatch(&t.watch, descriptor)
	t.MeasureEmptyTime(descriptor)
}

// Close ends the watch, if any.
func (t *Tracker) Close() {
	if t.watch.monitor != nil {
		t.watch.monitor.removeWatch(&t.watch)
	}
}

// Read calls read, which must not block, and returns the results of an io.Reader.
func (t *Tracker) Read(read func(int, []byte) (int, error), descriptor int, buffer []byte) (int, error) {
	t.applyWatch()
	startedAt := t.watch.monitor.ReadClock()
	count, err := read(descriptor, buffer)
	if count > 0 {
		t.arrivedAfter = t.emptyAt
		t.readBytes += int64(count)
	}
	if (err == nil && count < len(buffer)) || errors.Is(err, syscall.EAGAIN) {
		t.emptyAt = startedAt
	} else if err == nil {
		next := Checkpoint{Offset: t.readBytes + int64(CountUnreadBytes(descriptor)), ArrivedAfter: startedAt}
		if arrivedAfter, isReached := t.checkpoint.Advance(t.readBytes, next); isReached {
			t.emptyAt = max(t.emptyAt, arrivedAfter)
		}
	}
	if count == 0 && err == nil {
		err = io.EOF
	}
	return max(count, 0), err
}

// WaitAndRead blocks like the Read of a net.Conn, and calls read after each wait.
func WaitAndRead(raw syscall.RawConn, read func(descriptor int) (int, error)) (count int, err error) {
	waitErr := raw.Read(func(descriptor uintptr) bool {
		count, err = read(int(descriptor))
		return !errors.Is(err, syscall.EAGAIN)
	})
	return count, cmp.Or(waitErr, err)
}

func (t *Tracker) applyWatch() {
	if emptyAt := t.watch.getEmptyTime(); emptyAt != 0 {
		t.emptyAt = max(t.emptyAt, emptyAt)
	}
}

// GetLowerBound returns a time that precedes the bytes of the last Read with any. It also precedes each request that a
// parser or TLS completes before the next such Read, provided that they read only when they hold no complete one.
func (t *Tracker) GetLowerBound() host.Time { return t.arrivedAfter }

// MeasureEmptyTime returns a time that precedes the bytes that have not been read.
func (t *Tracker) MeasureEmptyTime(descriptor int) host.Time {
	t.applyWatch()
	if now := t.watch.monitor.ReadClock(); CountUnreadBytes(descriptor) == 0 {
		t.emptyAt = now
	}
	return t.emptyAt
}

// MeasureLastByteTime returns when the last byte arrived that has been read, or up to GetMaxError earlier. Once the
// kernel has a later one, it no longer knows that, and the result is GetLowerBound.
func (t *Tracker) MeasureLastByteTime(descriptor int) host.Time {
	now := t.watch.monitor.ReadClock()
	if age, _, isKnown := measureAges(descriptor); isKnown && CountUnreadBytes(descriptor) == 0 {
		return max(now-age, t.arrivedAfter)
	}
	return t.arrivedAfter
}

// Checkpoint says that the bytes of a stream from Offset on arrived after ArrivedAfter. It dates the input of a queue
// that is never empty. The zero value is no checkpoint.
type Checkpoint struct {
	Offset       int64
	ArrivedAfter host.Time
}

// Advance returns a time that precedes the bytes from readOffset on, if readOffset has reached c or next. Then next
// replaces c.
func (c *Checkpoint) Advance(readOffset int64, next Checkpoint) (arrivedAfter host.Time, isReached bool) {
	reached := *c
	if readOffset >= next.Offset {
		reached = next
	} else if readOffset < c.Offset {
		return 0, false
	}
	*c = next
	return reached.ArrivedAfter, reached != Checkpoint{}
}
