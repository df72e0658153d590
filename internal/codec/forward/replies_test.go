package forward

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestTakenResponsesShareNoMemoryWithTheRest(t *testing.T) {
	const responseCount = 8
	for count := range responseCount + 1 {
		batch := ReplyBatch{Responses: make([]api.Response, responseCount), Waiting: Waiting{Ended: []uint64{1}}}
		for i := range batch.Responses {
			batch.Responses[i].Tag = uint64(i + 1)
		}
		expected := append([]api.Response{}, batch.Responses...)
		taken := batch.TakeResponses(count)
		require.Equal(t, expected[:count], taken.Responses)
		require.Len(t, taken.Waiting.Ended, 1)
		taken.Recycle()
		require.Equal(t, make([]api.Response, responseCount), responsePool.Get(responseCount))
		require.Equal(t, expected[count:], batch.Responses)
		require.Zero(t, batch.Waiting)
	}
}
