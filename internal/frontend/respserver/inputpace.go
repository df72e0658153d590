package respserver

import (
	"runtime"
	"time"
)

// The commit path slows the large commands that reach it. One that is refused, or never completed, meets no such limit,
// and could be sent again as fast as a socket carries it. So each user's input of large commands is paced.

const (
	// bulkBytesPerCoreSecond is each user's pace for large commands, and for large pages that wait for each other. It
	// takes about a tenth of a router's cores.
	bulkBytesPerCoreSecond = 32 << 20
	// A user's slots let a single command be read without a pause.
	inputSlotCount, userInputSlotCount = 16, 4
	minPacedInputBytes                 = 256 << 10
)

// getSlotTime returns how long byteCount bytes occupy one of a user's slotCount slots, at bulkBytesPerCoreSecond.
func getSlotTime(byteCount, slotCount int) time.Duration {
	bytesPerSecond := bulkBytesPerCoreSecond * runtime.GOMAXPROCS(0)
	return time.Duration(byteCount*slotCount) * time.Second / time.Duration(bytesPerSecond)
}

// paceInput follows a read of byteCount bytes into a large buffer. It fails only if the connection has ended.
func (b *readBuffer) paceInput(byteCount int) error {
	b.unpacedBytes += byteCount
	if b.unpacedBytes < minPacedInputBytes {
		return nil
	}
	c := b.connection
	c.inputAge.noteBlock()
	release, err := c.server.inputQueue.Acquire(c.accepted.Context, c.accepted.GetOwner())
	if err != nil {
		return err
	}
	time.AfterFunc(getSlotTime(b.unpacedBytes, userInputSlotCount), release)
	b.unpacedBytes = 0
	return nil
}
