package respserver

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/metadata"
)

var streamCommands = []string{
	"PUT t k v", "PUT t k v IFABSENT", "ADD t k 1 ID r", "TXN ID r DELETE t k PUT t l v", "GET t k", "CANCEL r", "PING",
	"RANGE t a z WITHTTL", "MULTI", "EXEC", "DISCARD", "RESET", "WATCH k", "SELECT 1", "SELECT 0", "HELLO 3", "HELLO 4",
	"AUTH user password", "CLIENT REPLY ON", "UNKNOWN", "",
}

func generateStream(random *rand.Rand) (stream []byte) {
	for range 1 + random.IntN(30) {
		line := streamCommands[random.IntN(len(streamCommands))]
		switch draw := random.IntN(100); {
		case draw == 0:
			stream = append(stream, "CLIENT REPLY OFF\r\n"...)
		case draw == 1 && len(stream) > 0:
			stream[random.IntN(len(stream))] = "*$\r\n\"9"[random.IntN(6)]
		case draw < 40:
			stream = append(stream, line+"\r\n"...)
		default:
			stream = resp.AppendCommand(stream, strings.Fields(line)...)
		}
	}
	return stream
}

// runSegments passes stream to a connection's dispatcher in reads of getSize bytes, which a socket could merge.
// It returns the connection's output, and the requests that it submitted.
func runSegments(t *testing.T, stream []byte, getSize func() int) (output string, requests []string) {
	m := newServerModel(t)
	m.service.SetState(&metadata.State{})
	c := m.connect("")
	m.onSubmit = func() {
		for _, call := range m.listStartedCalls() {
			requests = append(requests, fmt.Sprint(call.Request, string(call.IDText)))
		}
		m.cluster.answerCalls(len(m.cluster.calls))
		m.advanceServer()
	}
	var input []byte
	for err := error(nil); err == nil && len(stream) > 0; {
		size := min(getSize(), len(stream))
		input = append(input, stream[:size]...)
		stream = stream[size:]
		size, err = c.dispatchInput(input)
		input = input[size:]
	}
	return c.replies.String(), requests
}

func TestSegmentationChangesNoReplyAndNoEffect(t *testing.T) {
	requestCount := 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		stream := generateStream(random)
		expectedOutput, expectedRequests := runSegments(t, stream, func() int { return len(stream) })
		requestCount += len(expectedRequests)
		for _, maxSize := range []int{1, 7, 60} {
			output, requests := runSegments(t, stream, func() int { return 1 + random.IntN(maxSize) })
			require.Equal(t, expectedRequests, requests, "seed %d: %q", seed, stream)
			require.Equal(t, expectedOutput, output, "seed %d: %q", seed, stream)
		}
	}
	require.Greater(t, requestCount, 1000)
}
