package respserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runProcess sends requestCount writes on each of connectionCount connections, and exits 60 ms after the last.
func (p *poolModel) runProcess(connectionCount, requestCount int, exit func(*connection)) (errorCount int) {
	clients := make([]*modelClient, connectionCount)
	for index := range clients {
		clients[index] = p.connect("first")
	}
	for requestIndex := range requestCount {
		for requestIndex > 0 && clients[connectionCount-1].admission.CountPending() > 0 {
			_, count := p.runLoad(modelStep, 2*modelCapacity, modelCapacity)
			errorCount += count
		}
		for _, client := range clients {
			p.sendCommand(client, "PUT t k v")
		}
	}
	_, count := p.runLoad(60*time.Millisecond, 2*modelCapacity, modelCapacity)
	for _, client := range clients {
		exit(client.connection)
	}
	return errorCount + count
}

func TestExitOfAProcessRefusesNoClientThatWaits(t *testing.T) {
	exits := map[string]func(*connection){"reset": (*connection).abandonCalls, "close": (*connection).endInput}
	for name, c := range map[string]struct {
		connectionCount, requestCount, processCount int
		interval                                    time.Duration
	}{
		"one process":                      {400, 2, 1, 0},
		"one process with no reply":        {400, 1, 1, 0},
		"consecutive processes":            {400, 2, 4, 0},
		"occasional processes, unanswered": {400, 1, 3, 1500 * time.Millisecond},
	} {
		for exitName, exit := range exits {
			t.Run(name+"/"+exitName, func(t *testing.T) {
				p := newPoolModel(t, 2500, time.Hour)
				for range c.processCount {
					require.Zero(t, p.runProcess(c.connectionCount, c.requestCount, exit))
					_, errorCount := p.runLoad(c.interval, 2*modelCapacity, modelCapacity)
					require.Zero(t, errorCount)
				}
				_, errorCount := p.runLoad(3*time.Second, 2*modelCapacity, modelCapacity)
				require.Zero(t, errorCount)
			})
		}
	}
}

func TestEndOfInputDropsOnlyTheRequestsOfAMassAbandonment(t *testing.T) {
	m := newServerModel(t)
	abandonRequests := func(connectionCount int) (droppedCount int) {
		m.loop.Time += 2 * time.Second
		m.cluster.answerCalls(len(m.cluster.calls))
		clients := make([]*modelClient, connectionCount)
		for index := range clients {
			clients[index] = m.connect("first")
			m.sendCommand(clients[index], "PUT t k v")
		}
		m.advanceServer()
		m.loop.Time += 100 * time.Millisecond
		for _, client := range clients {
			client.endInput()
		}
		for _, call := range m.cluster.calls {
			if call.IsAbandoned() {
				droppedCount++
			}
		}
		return droppedCount
	}
	require.Zero(t, abandonRequests(15))
	require.Equal(t, 16, abandonRequests(16))
	require.Zero(t, abandonRequests(1))
}
