package replicastate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

const (
	ms          = time.Millisecond
	clockOrigin = time.Hour
)

func recordSample() []byte {
	tracker := NewTracker(clockOrigin, 0b11)
	tracker.Recorder = NewRecorder(clockOrigin)
	tracker.ObserveAppend(clockOrigin+ms+700, 1000, 512)
	tracker.ObserveConfirm(clockOrigin+3*ms+700, 1, 990)
	tracker.ObserveConfirm(clockOrigin+3*ms+1400, 0, 0)
	return tracker.Recorder.GetTrace()
}

func TestTraceRoundTrip(t *testing.T) {
	encoded := recordSample()
	observations, err := DecodeTrace(encoded)
	require.NoError(t, err)
	expected := []Observation{{ms, api.NoNode, 1000, 512}, {3 * ms, 1, 990, 0}, {3*ms + time.Microsecond, 0, 0, 0}}
	require.Equal(t, expected, observations)

	_, err = DecodeTrace(encoded[:len(encoded)-1])
	require.ErrorContains(t, err, "observation 2")
	_, err = DecodeTrace(encoded[1:])
	require.ErrorContains(t, err, "not a confirmation trace")
}

func FuzzDecodeTrace(f *testing.F) {
	f.Add(recordSample())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		observations, _ := DecodeTrace(encoded)
		for _, observation := range observations {
			require.True(t, observation.Node < api.MaxMembers || observation.Node == api.NoNode)
		}
	})
}
