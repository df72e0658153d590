package eventloop

import (
	"encoding/binary"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

func TestOutputsKeepTheirOrderAcrossOwnersAndRunners(t *testing.T) {
	const posterCount, postCount = 4, 2000
	var sentNumbers []uint64 // Only the runner uses it until the last completion.
	send := func(_ api.NodeID, _ host.Channel, parts ...[]byte) {
		sentNumbers = append(sentNumbers, binary.LittleEndian.Uint64(parts[0]))
	}
	loop := newTestLoop(t, Config{Send: send, SendDirectly: send})
	loop.Start(&testMachine{})
	var nextNumber uint64
	takeMessage := func() []byte {
		nextNumber++
		return binary.LittleEndian.AppendUint64(nil, nextNumber)
	}
	var completions, posters sync.WaitGroup
	completions.Add(2 * posterCount * postCount)
	produce := func() {
		loop.Send(0, host.ChannelReply, takeMessage())
		message := takeMessage()
		host.RunOutput(loop, func(send host.SendFunc) { send(0, host.ChannelReply, message) })
		host.RunOutput(loop, func(host.SendFunc) { completions.Done() })
		loop.Run(host.QueueRead, func() {}, completions.Done)
	}
	for poster := range posterCount {
		post := [...]func(func()){loop.Post, loop.PostAndRun}[poster%2]
		posters.Go(func() {
			for range postCount {
				post(produce)
			}
		})
	}
	posters.Wait()
	completions.Wait()
	require.Len(t, sentNumbers, 2*posterCount*postCount)
	require.IsIncreasing(t, sentNumbers)
	require.EqualValues(t, 8*len(sentNumbers), loop.GetNonLogBytes())
}

func TestLoopContinuesWhileTheOutputOfALongPassRuns(t *testing.T) {
	loop, machine := newTestLoop(t, Config{}), &testMachine{}
	isRunning, release := make(chan struct{}), make(chan struct{})
	defer close(release)
	var passCount atomic.Int64
	machine.advance = func() host.Time {
		if passCount.Add(1) == 1 {
			host.RunOutput(loop, func(host.SendFunc) {
				close(isRunning)
				<-release
			})
			time.Sleep(minPipelinedPassTime)
		}
		if passCount.Load() < 3 {
			return 0
		}
		return math.MaxInt64
	}
	loop.Start(machine)
	<-isRunning
	require.Eventually(t, func() bool { return passCount.Load() == 3 }, time.Minute, time.Millisecond)
}

func TestIdleLoopRunsOutputOnTheCaller(t *testing.T) {
	loop := newTestLoop(t, Config{})
	loop.Start(&testMachine{})
	// The loop's own goroutine may still be the owner or the runner after its first pass.
	require.Eventually(t, func() bool {
		var isDone atomic.Bool
		loop.PostAndRun(func() { host.RunOutput(loop, func(host.SendFunc) { isDone.Store(true) }) })
		return isDone.Load()
	}, time.Minute, time.Millisecond)
}
