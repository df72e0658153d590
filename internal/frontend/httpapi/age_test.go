package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func serveWithAge(t *testing.T, age *connectionAge, duration time.Duration) (connectionHeader string) {
	ctx, recorder := context.WithValue(t.Context(), connectionAgeKey{}, age), httptest.NewRecorder()
	getLimits := func() (maxBusy, maxAge time.Duration) { return 15 * time.Second, 2 * time.Minute }
	LimitConnectionAge(getLimits, func(writer http.ResponseWriter, _ *http.Request) {
		time.Sleep(duration)
		writer.WriteHeader(http.StatusOK)
	})(recorder, httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil))
	return recorder.Header().Get("Connection")
}

func TestOldHTTPConnectionClosesAfterItsReply(t *testing.T) {
	for age, expected := range map[time.Duration]string{0: "", time.Hour: "close"} {
		require.Equal(t, expected, serveWithAge(t, &connectionAge{acceptedAt: time.Now().Add(-age)}, 0))
	}
}

func TestNoHTTPRequestRunsAfterALongWaitInItsPipeline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		age := &connectionAge{acceptedAt: time.Now()}
		require.Empty(t, serveWithAge(t, age, 10*time.Second))
		time.Sleep(time.Minute)
		require.Empty(t, serveWithAge(t, age, time.Second), "nothing waits on an idle connection")
		require.Equal(t, "close", serveWithAge(t, age, 10*time.Second))

		age.busyDuration = time.Minute
		require.PanicsWithValue(t, http.ErrAbortHandler, func() { serveWithAge(t, age, 0) })
	})
}
