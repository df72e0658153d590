package kvstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/logentry"
)

func TestSweepKeepsAKeyThatIsWrittenAgainDuringItsRound(t *testing.T) {
	s := openFixture(&fixture{t: t, memoryDisk: NewMemoryDisk()})
	permanent := newPut(1, "key", "value")
	expiring := permanent
	expiring.ExpiresAt = 5
	require.NoError(t, applyEntries(s.Store, 10, newWriteEntry(expiring), newWriteEntry(permanent)))
	require.Len(t, s.applier.expirySweep.result, 1)
	require.NoError(t, applyEntries(s.Store, 10, newWriteEntry(expiring)))
	expired, _, err := s.ScanExpired(1, nil, 10, 10)
	require.NoError(t, err)
	require.Len(t, expired, 1)

	// A restarted sweep finds the stale key without a further write to its table.
	require.NoError(t, applyEntries(s.Store, 10, newWriteEntry(permanent)))
	require.NoError(t, s.Close())
	s.openStore()
	for range 2 {
		require.NoError(t, applyEntries(s.Store, 10, &logentry.Entry{}))
	}
	require.Zero(t, s.countKeys(prefixExpiry))
}
