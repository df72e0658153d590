package router

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestLoginsShareOnlyAProbeThatFollowsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const loginCount = 1000
		var probes loginProbes
		answers, results := make(chan error), make(chan error)
		startLogin := func() { results <- probes.awaitProbe(t.Context(), func() error { return <-answers }) }
		go startLogin()
		synctest.Wait()
		for range loginCount {
			go startLogin()
		}
		synctest.Wait()
		answers <- nil
		require.NoError(t, <-results)
		answers <- errRevoked
		for range loginCount {
			require.ErrorIs(t, <-results, errRevoked)
		}
	})
}
