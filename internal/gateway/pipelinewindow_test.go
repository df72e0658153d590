package gateway

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
)

// shortRoundTrip is long enough that pacing holds no batch.
const shortRoundTrip = 2 * time.Millisecond

// newContendedFixture returns a fixture whose leader has reported interactive clients.
func newContendedFixture(t *testing.T, config Config) *fixture {
	f := newFixture(t, config)
	f.reportContact(forward.Contact{HasInteractiveClients: true})
	return f
}

// submitPipeline submits PUTs to the keys prefix+"0", prefix+"1" and so on, and returns those keys.
func (f *fixture) submitPipeline(session *Session, prefix string, count int) (keys []string) {
	for number := range count {
		keys = append(keys, prefix+strconv.Itoa(number))
		f.submitRequest(session, newPut(keys[number], 1))
	}
	return keys
}

// runRoundTrip returns the requests that the gateway sends at once. The leader sequences them after roundTrip.
func (f *fixture) runRoundTrip(roundTrip time.Duration) []api.Request {
	f.holding = true
	requests := f.receiveRequests()
	f.host.Time += roundTrip
	f.holding = false
	f.sendResponses()
	return requests
}

func TestPipelinesTakeTurnsAndKeepTheirOrder(t *testing.T) {
	f := newContendedFixture(t, Config{})
	expected := map[byte][]string{}
	for _, prefix := range []string{"a", "b", "c"} {
		expected[prefix[0]] = f.submitPipeline(new(Session), prefix, 1000)
	}
	requests := f.runRoundTrip(shortRoundTrip)
	require.Len(t, requests, 3*maxUnpipelinedCost+baseWindowCost)

	f.submitRequest(new(Session), newPut("other", 1))
	second := f.runRoundTrip(shortRoundTrip)
	require.Equal(t, "other", getKeys(second)[0])
	require.Less(t, len(second), 3*baseWindowCost)
	requests = append(requests, second[1:]...)

	// No request is answered: sequencing alone opens the window.
	for range 30 {
		requests = append(requests, f.runRoundTrip(shortRoundTrip)...)
	}
	actual := map[byte][]string{}
	for _, key := range getKeys(requests) {
		actual[key[0]] = append(actual[key[0]], key)
		require.LessOrEqual(t, len(actual[key[0]]), len(actual['c'])+maxUnpipelinedCost+1)
	}
	require.Equal(t, expected, actual)
}

func TestPipelineWindowCountsOperations(t *testing.T) {
	const operationCount = 32
	f, session := newContendedFixture(t, Config{}), new(Session)
	for range 100 {
		f.submitRequest(session, api.Request{Operations: slices.Repeat(newPut("k", 1).Operations, operationCount)})
	}
	require.Len(t, f.runRoundTrip(shortRoundTrip), 1+baseWindowCost/operationCount)
}

func TestFullLargeWindowDoesNotBlockPipelines(t *testing.T) {
	f, large := newContendedFixture(t, Config{Options: Options{LargeWindowBytes: 1}}), new(Session)
	f.submitRequest(large, newPut("large1", api.MaxValueBytes))
	f.submitRequest(large, newPut("large2", api.MaxValueBytes))
	session := new(Session)
	expected := append(f.submitPipeline(session, "a", 300), "large1")
	// These are not pipelined, but follow the earlier ones in their session's queue.
	f.gateway.stream.hasInteractiveClients = false
	expected = append(expected, f.submitPipeline(session, "b", 10)...)
	var requests []api.Request
	for range 5 {
		requests = append(requests, f.runRoundTrip(shortRoundTrip)...)
	}
	require.ElementsMatch(t, expected, getKeys(requests))
}

func TestPipelineWindowFollowsTheRoundTrip(t *testing.T) {
	const longRoundTrip = 40 * time.Millisecond
	f := newContendedFixture(t, Config{})
	f.submitPipeline(new(Session), "a", 50_000)
	f.runRoundTrip(shortRoundTrip)
	shortCount := len(f.runRoundTrip(shortRoundTrip))
	for range suspectInterval / longRoundTrip {
		require.Len(t, f.runRoundTrip(longRoundTrip), shortCount, "the window's own queue may cause the delay")
	}
	require.Len(t, f.runRoundTrip(longRoundTrip), baseWindowCost)
	require.Greater(t, len(f.runRoundTrip(shortRoundTrip)), int(longRoundTrip/roundTripPerCost))
	require.Len(t, f.runRoundTrip(shortRoundTrip), shortCount)
}

func TestPipelinesHaveNoWindowWithoutInteractiveClients(t *testing.T) {
	f := newFixture(t, Config{})
	expected := f.submitPipeline(new(Session), "a", 1000)
	requests := f.receiveRequests()
	require.Equal(t, expected, getKeys(requests))
	f.answerRequests(requests, nil)
	require.False(t, f.gateway.stream.hasServedInteractive)

	f.submitRequest(new(Session), newGet("k"))
	f.host.Time += shortRoundTrip
	f.answerRequests(f.receiveRequests(), nil)
	for _, expected := range []bool{true, false} {
		f.host.Time += idleProbeInterval
		f.gateway.Advance()
		probe, err := forward.DecodeRequests(f.host.TakeSent()[0].Payload)
		require.NoError(t, err)
		require.Equal(t, expected, probe.HasServedInteractive)
	}
}
