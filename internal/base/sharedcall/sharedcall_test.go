package sharedcall

import (
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestCallersShareOnlyACallThatFollowsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callerCount = 1000
		var group Group
		answers, results := make(chan error), make(chan error)
		startCaller := func() { results <- group.AwaitCall(t.Context(), func() error { return <-answers }) }
		go startCaller()
		synctest.Wait()
		for range callerCount {
			go startCaller()
		}
		synctest.Wait()
		answers <- nil
		require.NoError(t, <-results)
		answers <- io.EOF
		for range callerCount {
			require.ErrorIs(t, <-results, io.EOF)
		}
	})
}
