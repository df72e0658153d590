package respserver

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/flow/overload"
	"github.com/tervola/quorate/internal/host/hosttest"
)

func TestSheddingNodeReadsConnectionsInTurnWithinItsBudget(t *testing.T) {
	const connectionCount = 100
	loop := hosttest.New()
	server := New(Config{Host: loop, Post: func(func()) {}})
	p := server.poller
	p.readBudget.countCores = func() int { return 1 }
	set, err := newPollSet()
	require.NoError(t, err)
	defer set.close()
	p.set = set
	for range connectionCount {
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		t.Cleanup(func() { _ = reader.Close() })
		require.NoError(t, writer.Close()) // The reader stays readable.
		require.NoError(t, set.addDescriptor(int(reader.Fd())))
	}
	countReads := func(roundCount int) (readCounts map[int]int, totalCount int) {
		readCounts = map[int]int{}
		for range roundCount {
			loop.Time += readInterval
			for _, descriptor := range p.waitForDescriptors() {
				readCounts[descriptor]++
				totalCount++
			}
		}
		return readCounts, totalCount
	}

	_, totalCount := countReads(50)
	require.Equal(t, 50*connectionCount, totalCount)

	for !server.overload.IsShedding() {
		loop.Time += time.Millisecond
		share := server.overload.GetShare("")
		ticket, _ := share.Admit(loop.Time, new(api.Request), 0, true)
		share.Admit(loop.Time, new(api.Request), 0, true)
		ticket.TrySubmit(loop.Time)
		ticket.Release(nil)
		server.overload.Advance(loop.Time, overload.Upstream{})
	}
	countReads(20) // This spends the credit.
	readCounts, totalCount := countReads(50)
	require.InEpsilon(t, sheddingReadsPerCore*(50*readInterval).Seconds(), totalCount, 0.02)
	require.Len(t, readCounts, connectionCount)
	for _, readCount := range readCounts {
		require.InDelta(t, totalCount/connectionCount, readCount, 1)
	}
}

func TestReadBudgetFollowsCoresAndBoundsTheDelay(t *testing.T) {
	for _, test := range []struct{ coreCount, connectionCount, expectedRate int }{
		{2, 6000, 16_000}, {32, 6000, 256_000}, {1, 19_000, 38_000},
	} {
		budget := readBudget{countCores: func() int { return test.coreCount }}
		now, readCount := time.Hour, 0
		budget.updateRate(now, test.connectionCount)
		for now < time.Hour+10*time.Second {
			delay, maxReadCount := budget.planRound(now)
			budget.chargeReads(maxReadCount)
			now += delay
			readCount += maxReadCount
		}
		require.InEpsilon(t, 10*test.expectedRate, readCount, 0.01)
	}
}
