package respserver

import "sync"

const readAheadBytes = 16 << 10

var readAheadPool = sync.Pool{New: func() any { return new([readAheadBytes]byte) }}

// readAhead merges the reads of input that has accumulated in a socket. TLS reads little more than one record at a
// time, and under overload that system call would be half of the cost of a refusal. Unlike a bufio.Reader, it has a
// buffer only while that holds input.
type readAhead struct {
	buffer *[readAheadBytes]byte
	unread []byte
}

// fill reads from descriptor, unless there is unread input, or a read of readBytes is large enough by itself.
func (r *readAhead) fill(descriptor, readBytes int) error {
	if len(r.unread) > 0 || readBytes >= readAheadBytes/4 {
		return nil
	}
	buffer := readAheadPool.Get().(*[readAheadBytes]byte)
	count, err := readDescriptor(descriptor, buffer[:])
	if err != nil {
		readAheadPool.Put(buffer)
		return err
	}
	*r = readAhead{buffer: buffer, unread: buffer[:count]}
	return nil
}

// take moves unread input to destination, and returns its size.
func (r *readAhead) take(destination []byte) int {
	count := copy(destination, r.unread)
	if r.unread = r.unread[count:]; len(r.unread) == 0 {
		readAheadPool.Put(r.buffer)
		*r = readAhead{}
	}
	return count
}
