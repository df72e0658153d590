package respserver

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSheddingNodeReadsConnectionsInTurnWithinItsBudget(t *testing.T) {
	const connectionCount = 100
	m := newServerModel(t)
	p := m.poller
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
			m.loop.Time += readInterval
			for _, descriptor := range p.waitForDescriptors() {
				readCounts[descriptor]++
				totalCount++
			}
		}
		return readCounts, totalCount
	}

	_, totalCount := countReads(50)
	require.Equal(t, 50*connectionCount, totalCount)

	deadline := m.loop.Time + time.Minute
	// The client sends twice as fast as the cluster answers.
	for client := m.connect("first"); !m.service.IsShedding(); m.advanceServer() {
		require.Less(t, m.loop.Time, deadline)
		m.loop.Time += time.Millisecond
		m.sendCommand(client, "PUT t k v")
		m.sendCommand(client, "PUT t k v")
		m.cluster.answerCalls(1)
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
