package alarm

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSignalEndsOneWaitForEachRaiseUntilClose(t *testing.T) {
	signal, err := NewSignal()
	require.NoError(t, err)
	results := make(chan bool)
	signal.Raise()
	go func() {
		for signal.Wait() {
			results <- true
		}
		close(results)
	}()
	for range 1000 {
		require.True(t, <-results)
		signal.Raise()
	}
	require.True(t, <-results)
	signal.Close()
	require.False(t, <-results)
}
