package overload

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAUsersOwnBusyStreamsPaceItsBatches(t *testing.T) {
	var issuer Issuer
	recipients := make([]*Recipient, 201)
	for i := range recipients {
		recipients[i] = new(Recipient)
		recipients[i].ObserveRequest("many")
	}
	router, shared := recipients[0], recipients[200]
	shared.ObserveRequest("few")
	issuer.IssueCredits(0, 0, slices.Values(recipients))
	require.Equal(t, 14800*time.Microsecond, router.TakeCredits().BatchInterval)
	require.Zero(t, shared.TakeCredits().BatchInterval)

	for _, recipient := range recipients[:unpacedStreamCount] {
		recipient.ObserveRequest("many")
	}
	issuer.IssueCredits(issueInterval, 0, slices.Values(recipients))
	require.Zero(t, router.TakeCredits().BatchInterval)
}
