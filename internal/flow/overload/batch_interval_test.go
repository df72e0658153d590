package overload

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyPressureAndAUsersOwnBusyStreamsPaceItsBatches(t *testing.T) {
	var issuer Issuer
	recipients := make([]*Recipient, 201)
	for i := range recipients {
		recipients[i] = new(Recipient)
	}
	router, shared := recipients[0], recipients[200]
	issueCredits := func(debt float64, busyCount int) time.Duration {
		for _, recipient := range recipients[len(recipients)-busyCount:] {
			recipient.ObserveRequest("many")
		}
		shared.ObserveRequest("few")
		issuer.IssueCredits(0, debt, slices.Values(recipients))
		require.Zero(t, shared.TakeCredits().BatchInterval)
		return router.TakeCredits().BatchInterval
	}
	require.Zero(t, issueCredits(0, len(recipients)))
	require.Equal(t, 18500*time.Microsecond, issueCredits(1, len(recipients)))
	require.Zero(t, issueCredits(1, unpacedStreamCount))
	for range 10 * time.Second / issueInterval {
		issueCredits(0, len(recipients))
	}
	require.Less(t, issueCredits(0, len(recipients)), 500*time.Microsecond)
}
