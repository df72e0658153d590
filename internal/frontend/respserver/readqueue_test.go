package respserver

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/flow/overload"
	"github.com/tervola/quorate/internal/host"
)

// These are ten times the CPU times of a router, so the model needs a tenth of its connections and requests.
const (
	readTime, serviceTime, refusalTime = 250 * time.Microsecond, 250 * time.Microsecond, 20 * time.Microsecond
	// coreCapacity is in requests per second, with one in each read.
	coreCapacity = int(time.Second / (readTime + serviceTime))
)

// coreModel is a server whose one core is the bottleneck: the cluster answers each round's calls before the next one.
type coreModel struct {
	*serverModel
	queue  readQueue
	random *rand.Rand
	// open are open loops. waiting sends its next request when it has a reply.
	open         []*modelClient
	waiting      *modelClient
	unreadCounts map[*connection]int
	nextArrival  host.Time
}

type coreResult struct {
	servedCount, refusedCount int
	maxDelay, maxWaitingDelay time.Duration
}

func (m *coreModel) sendWrite(client *modelClient) {
	m.unreadCounts[client.connection]++
	m.queue.pushConnection(client.connection, m.loop.Time)
}

func (m *coreModel) runLoad(duration time.Duration, rate int) (result coreResult) {
	for end := m.loop.Time + duration; m.loop.Time < end; m.loop.Time += readTime {
		for ; m.nextArrival <= m.loop.Time; m.nextArrival += time.Second / time.Duration(rate) {
			m.sendWrite(m.open[m.random.IntN(len(m.open))])
		}
		if m.unreadCounts[m.waiting.connection] == 0 {
			m.sendWrite(m.waiting)
		}
		for _, c := range m.queue.popRound(nil, roundShare/10, m.loop.Time) {
			count := m.unreadCounts[c]
			delete(m.unreadCounts, c)
			_, err := c.dispatchInput([]byte(strings.Repeat("PUT t k v\r\n", count)))
			require.NoError(m.t, err)
			c.classifyRead(true)
			servedCount := int(c.admission.CountPending())
			m.loop.Time += readTime + time.Duration(servedCount)*serviceTime + time.Duration(count-servedCount)*refusalTime
			result.servedCount += servedCount
			result.refusedCount += count - servedCount
			result.maxDelay = max(result.maxDelay, c.inputDelay)
			if c == m.waiting.connection {
				result.maxWaitingDelay = max(result.maxWaitingDelay, c.inputDelay)
			}
		}
		for len(m.listStartedCalls()) > 0 {
			m.cluster.answerCalls(len(m.cluster.calls))
		}
	}
	return result
}

// F310: a router that lacked the CPU time for its input served nothing, and did not recover.
func TestServerWithoutCPUTimeKeepsItsGoodputAndRecovers(t *testing.T) {
	for _, multiple := range []int{3, 5, 10} {
		s := newServerModel(t)
		m := &coreModel{
			serverModel: s, random: rand.New(rand.NewPCG(1, 0)), waiting: s.connect("first"),
			unreadCounts: map[*connection]int{}, nextArrival: s.loop.Time,
		}
		for range 400 {
			m.open = append(m.open, m.connect("first"))
		}
		require.Zero(t, m.runLoad(2*time.Second, coreCapacity/2).refusedCount)
		m.runLoad(4*time.Second, multiple*coreCapacity)
		result := m.runLoad(4*time.Second, multiple*coreCapacity)
		require.True(t, m.service.IsShedding(), multiple)
		require.Greater(t, result.servedCount, 4*coreCapacity*9/10, multiple)
		require.Less(t, result.maxDelay, 1500*time.Millisecond, multiple)
		require.Zero(t, result.maxWaitingDelay, multiple)
		m.runLoad(3*time.Second, coreCapacity/2)
		result = m.runLoad(time.Second, coreCapacity/2)
		require.Zero(t, result.refusedCount, multiple)
		require.Less(t, result.maxDelay, 50*time.Millisecond, multiple)
		require.False(t, m.service.IsShedding(), multiple)
		require.NotContains(t, m.waiting.replies.String(), "REFUSED", multiple)
	}
}

func TestEachUserHasAnEqualPartOfARound(t *testing.T) {
	m := newServerModel(t)
	var queue readQueue
	pushConnections := func(user string, count int) (connections []*connection) {
		for range count {
			client := m.connect(user)
			m.sendCommand(client, "GET t k")
			queue.pushConnection(client.connection, m.loop.Time)
			queue.pushConnection(client.connection, m.loop.Time+time.Millisecond)
			connections = append(connections, client.connection)
		}
		return connections
	}
	first, second := pushConnections("first", 3), pushConnections("second", 1)
	requireRound := func(delay time.Duration, expected ...*connection) {
		round := queue.popRound(nil, 2, m.loop.Time+delay)
		require.Len(t, round, len(expected))
		for index, c := range round {
			require.Same(t, expected[index], c)
			require.Equal(t, delay, c.inputDelay)
		}
	}
	requireRound(time.Second, first[0], first[1], second[0])
	requireRound(2*time.Second, first[2])
	require.True(t, queue.isEmpty())
}

func TestLatePipelineIsRefusedOnlyAtTheAgeLimit(t *testing.T) {
	m := newServerModel(t)
	for delay, expectedCount := range map[time.Duration]int32{overload.MaxAge: 8, overload.MaxAge + 1: 0} {
		client := m.connect("first")
		client.inputDelay = delay
		_, err := client.dispatchInput([]byte(strings.Repeat("PUT t k v\r\n", 8)))
		require.NoError(t, err)
		require.Equal(t, expectedCount, client.admission.CountPending())
	}
}

func TestRefusalsKeepTheirOrderAndNameTheirIDs(t *testing.T) {
	m := newServerModel(t)
	client := m.connect("first")
	m.sendCommand(client, "GET t k")
	client.inputDelay = time.Minute
	input, expected := "", "$-1\r\n"
	for index := range 100 {
		id := fmt.Sprint("id\x01", index)
		input += "PUT t k v ID " + id + "\r\nGET t k\r\n"
		expected += string(appendError(nil, overload.ErrOverloaded.ExplainToResender([]byte(id)))) +
			string(appendError(nil, overload.ErrOverloaded))
		if index == 50 {
			input += "PING\r\n"
			expected += "+PONG\r\n"
		}
	}
	_, err := client.dispatchInput([]byte(input + "GET t k UNKNOWN\r\n"))
	require.NoError(t, err)
	require.Empty(t, client.replies.String())
	require.Len(t, m.listStartedCalls(), 1)
	m.cluster.answerCalls(1)
	m.advanceServer()
	refusals, syntaxError, _ := strings.Cut(client.replies.String(), "-ERR ")
	require.Equal(t, expected, refusals)
	require.Contains(t, syntaxError, "unexpected argument")
	errorCounts := m.service.GetStats().ErrorCounts
	require.EqualValues(t, 100, errorCounts[api.CodeRefused])
	require.EqualValues(t, 100, errorCounts[api.CodeUnknown])
}

func BenchmarkRefusal(b *testing.B) {
	client := newServerModel(b).connect("first")
	client.inputDelay = time.Minute
	command := "*6\r\n$3\r\nPUT\r\n$1\r\nt\r\n$1\r\nk\r\n$1000\r\n" + strings.Repeat("v", 1000) + "\r\n$2\r\nID\r\n$1\r\ni\r\n"
	input := []byte(strings.Repeat(command, 10))
	b.ReportAllocs()
	for b.Loop() {
		client.replies.Reset()
		_, _ = client.dispatchInput(input)
	}
}
