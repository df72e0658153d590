package httpapi

import (
	"context"
	"io"
	"time"

	"github.com/tervola/quorate/internal/flow/fairshare"
)

// Receiving at the speed of loopback takes more than a core, even if every body is then refused. So beyond its first
// unpacedBytes, a body takes a turn for each turnBytes. All bodies together get one turn per turnInterval.
const (
	unpacedBytes = 2 << 20
	turnBytes    = 1 << 20
	turnInterval = 5 * time.Millisecond
)

// pacedBody holds no turn while it waits for the client.
type pacedBody struct {
	source         io.Reader
	ctx            context.Context
	owner          fairshare.Owner
	turns          *fairshare.Queue
	remainingBytes int
}

// Read implements io.Reader.
func (b *pacedBody) Read(buffer []byte) (int, error) {
	if b.remainingBytes == 0 {
		release, err := b.turns.Acquire(b.ctx, b.owner)
		if err != nil {
			return 0, err
		}
		release()
		b.remainingBytes = turnBytes
	}
	count, err := b.source.Read(buffer[:min(len(buffer), b.remainingBytes)])
	b.remainingBytes -= count
	return count, err
}
