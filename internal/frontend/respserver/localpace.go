package respserver

import (
	"time"

	"github.com/tervola/quorate/internal/frontend/service"
)

// A forwarded command makes its reader wait, for the gateway's next batch or for room in the pipeline. One that the
// reader answers itself, such as PING or an error, does not. Thousands of readers with such input would all stay
// runnable, and each other goroutine would wait for a time slice of every one. So they take turns, at their user's pace.

const (
	// localCommandBytes is the input that costs as much as a command that the reader answers itself.
	localCommandBytes = 256
	// freeLocalBytes covers a library's handshake. A turn covers localTurnBytes.
	freeLocalBytes, localTurnBytes = 16 * localCommandBytes, 128 * localCommandBytes
)

// paceLocalCommand follows a command of byteCount bytes that was not forwarded. It fails only if the connection has
// ended.
func (d *dispatcher) paceLocalCommand(byteCount int) error {
	c := d.connection
	c.localBytes += localCommandBytes + min(byteCount, localTurnBytes) // inputPacer charges for the larger ones.
	if c.localBytes <= freeLocalBytes {
		return nil
	}
	d.prepareToBlock()
	release, err := c.server.inputQueues.local.Acquire(c.context, c.accepted.GetOwner())
	if err == nil {
		c.localBytes -= localTurnBytes
		time.AfterFunc(service.GetSlotTime(localTurnBytes, userInputSlotCount), release)
	}
	return err
}
