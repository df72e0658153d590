package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/host"
)

func newAttempt(requestHash uint64, origin uint32) *commit.Attempt {
	return &commit.Attempt{RequestHash: requestHash, Source: commit.AttemptSource{Origin: origin}}
}

func TestFailedAttemptsAffectOtherRequestsOnlyOfTheirUserAndOnceForgotten(t *testing.T) {
	var failed failedAttempts
	const firstAt host.Time = 5
	for requestHash := range uint64(2 * maxGenerationSize) {
		failed.addAttempt("mallory", newAttempt(requestHash, 1), firstAt)
	}
	for requestHash := range uint64(1000) {
		unrelated := newAttempt(1<<40+requestHash, 2)
		require.False(t, failed.hasAttemptAfter("mallory", unrelated, 0))
		require.False(t, failed.hasAttemptSince("mallory", unrelated, 1))
	}
	failed.addAttempt("mallory", newAttempt(1<<50, 1), firstAt+1)
	require.True(t, failed.hasAttemptSince("mallory", newAttempt(0, 2), firstAt))
	require.True(t, failed.hasAttemptAfter("mallory", newAttempt(0, 2), 0))
	require.False(t, failed.hasAttemptSince("mallory", newAttempt(0, 2), firstAt+1))
	require.False(t, failed.hasAttemptSince("alice", newAttempt(1<<40, 2), 1))
}

func TestFailedAttemptExcludesNoLaterOneOfItsConnection(t *testing.T) {
	var failed failedAttempts
	newPipelined := func(origin uint32, session uint64) *commit.Attempt {
		return &commit.Attempt{RequestHash: 7, Source: commit.AttemptSource{Origin: origin, Stream: 1, Session: session}}
	}
	failed.addAttempt("", newPipelined(1, 1), 5)
	require.False(t, failed.hasAttemptSince("", newPipelined(2, 1), 1))
	require.False(t, failed.hasAttemptAfter("", newPipelined(2, 1), 0))
	require.True(t, failed.hasAttemptSince("", newPipelined(3, 2), 1))
	failed.addAttempt("", newPipelined(3, 2), 6)
	require.True(t, failed.hasAttemptSince("", newPipelined(4, 2), 5))
	require.False(t, failed.hasAttemptSince("", newPipelined(4, 2), 6))
}
