package clientlistener

import "sync"

const (
	// minRequestBufferBytes holds the request of a usual health check.
	minRequestBufferBytes = 256
	// SmallRequestBytes is what a connection may deliver to a RequestGate before that allocates for the largest request.
	SmallRequestBytes = 2 << 10
)

// requestBuffers holds a *[]byte for each step of growRequestBuffer. Clients that never complete a request replace each
// other thousands of times a second, and their garbage would keep the collector scanning all of their stacks.
var requestBuffers [3]sync.Pool

func getRequestBufferPool(size int) *sync.Pool {
	switch size {
	case minRequestBufferBytes:
		return &requestBuffers[0]
	case SmallRequestBytes + 1:
		return &requestBuffers[1]
	default:
		return &requestBuffers[2]
	}
}

// growRequestBuffer recycles data. Its last step follows the first byte beyond SmallRequestBytes.
func growRequestBuffer(data []byte, maxBytes int) []byte {
	size := maxBytes
	if len(data) < minRequestBufferBytes {
		size = minRequestBufferBytes
	} else if len(data) <= SmallRequestBytes {
		size = SmallRequestBytes + 1
	}
	defer recycleRequestBuffer(data)
	if recycled, exists := getRequestBufferPool(size).Get().(*[]byte); exists && cap(*recycled) == size {
		return append((*recycled)[:0], data...)
	}
	return append(make([]byte, 0, size), data...)
}

func recycleRequestBuffer(data []byte) {
	if cap(data) > 0 {
		getRequestBufferPool(cap(data)).Put(&data)
	}
}
