package eventloop

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/host"
)

// runAfterPromptWrite makes call in a borrowed pass, as if the last write had been prompt.
func runAfterPromptWrite(t *testing.T, loop *Loop, call func()) {
	waitUntilIdle(t, loop)
	loop.isLogPrompt.Store(true)
	loop.PostAndRun(call)
}

func TestStalledLogWriteBlocksNeitherItsCallerNorTheLoop(t *testing.T) {
	loop := newTestLoop(t, Config{})
	loop.Start(&testMachine{})
	started, resume, order := make(chan struct{}), make(chan struct{}), make(chan string, 2)
	runAfterPromptWrite(t, loop, func() {
		loop.Run(host.QueueLog, func() {
			close(started)
			<-resume
		}, func() { order <- "stalled" })
	})
	<-started
	runAfterPromptWrite(t, loop, func() { loop.Run(host.QueueLog, func() {}, func() { order <- "later" }) })
	close(resume)
	require.Equal(t, []string{"stalled", "later"}, []string{<-order, <-order})
}

func TestQueuedLogWriteStartsWhileItsOwnerContinues(t *testing.T) {
	loop := newTestLoop(t, Config{})
	loop.Start(&testMachine{})
	written, finished := make(chan struct{}), make(chan struct{})
	runAfterPromptWrite(t, loop, func() {
		loop.Run(host.QueueLog, func() { close(written) }, nil)
		loop.Post(func() {
			<-written
			close(finished)
		})
	})
	<-finished
}

func TestEveryLogWriteStartsWithoutAnotherEvent(t *testing.T) {
	loop := newTestLoop(t, Config{})
	loop.Start(&testMachine{})
	const writeCount = 5000
	writtenCount, finished := 0, make(chan struct{}, 1)
	for range writeCount {
		loop.PostAndRun(func() { loop.Run(host.QueueLog, func() { writtenCount++ }, func() { finished <- struct{}{} }) })
		<-finished
	}
	require.Equal(t, writeCount, writtenCount)
}
