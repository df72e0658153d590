package kvstore

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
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

const distantMillis = 1 << 40

// putExpiringRows writes rows of table in one frame. expiresAt is 0 for rows without a TTL.
func putExpiringRows(s *fixture, table api.TableID, rowCount int, unixMillis, expiresAt int64) {
	entry := newWriteEntry()
	for number := range uint64(rowCount) {
		write := newPut(table, formatRowKey(number), "value")
		write.ExpiresAt = expiresAt
		entry.Writes = append(entry.Writes, write)
	}
	require.NoError(s.t, applyEntries(s.Store, unixMillis, entry))
}

func requireExpiringRowCount(s *fixture, table api.TableID, expectedCount int) {
	expired, _, err := s.ScanExpired(table, nil, 2*distantMillis, expectedCount+1)
	require.NoError(s.t, err)
	require.Equal(s.t, expectedCount, len(expired))
}

// F964. The cold rows precede the overwritten ones in the index, and the same table receives short TTLs too.
func TestExpiryIndexFollowsTheLiveRows(t *testing.T) {
	runOnBackends(t, func(t *testing.T, newFixture func() *fixture) {
		const coldRowCount, hotRowCount = 3000, 300
		s := newFixture()
		s.runBackground = func(work func()) { work() }
		putExpiringRows(s, 1, coldRowCount, 0, distantMillis)
		for second := range int64(60) {
			putExpiringRows(s, 1, hotRowCount, 1000*second, distantMillis+1+second)
			putExpiringRows(s, 1, 1, 1000*second+1, 1000*second+5000)
			require.Less(t, s.countKeys(prefixExpiry), 2*coldRowCount)
		}
		requireExpiringRowCount(s, 1, coldRowCount)

		for second := range int64(10) {
			putExpiringRows(s, 1, coldRowCount, 1000*(60+second), 0)
		}
		require.Zero(t, s.countKeys(prefixExpiry))
	})
}

func TestRestartedSweepDeletesFutureKeysWithoutWrites(t *testing.T) {
	const rowCount = 2 * maxSweepKeyCount
	s := openFixture(&fixture{t: t, memoryDisk: NewMemoryDisk()})
	putExpiringRows(s, 1, rowCount, 0, distantMillis)
	putExpiringRows(s, math.MaxUint32, rowCount, 0, distantMillis)
	putExpiringRows(s, math.MaxUint32, rowCount, 0, 0)
	require.NoError(t, s.Close())
	s.openStore()
	for second := range int64(20) {
		require.NoError(t, applyEntries(s.Store, 1000*second, &logentry.Entry{}))
	}
	require.Equal(t, rowCount, s.countKeys(prefixExpiry))
	requireExpiringRowCount(s, 1, rowCount)
}

// Frames are applied during rounds that have found the keys of the other expiry time stale.
func TestSweepKeepsAFutureKeyThatIsWrittenAgainDuringItsRound(t *testing.T) {
	const rowCount = 200
	s := openFixture(&fixture{t: t, memoryDisk: NewMemoryDisk()})
	for second := range int64(20) {
		putExpiringRows(s, 1, rowCount, 1000*second, distantMillis+second%2)
		requireExpiringRowCount(s, 1, rowCount)
	}
}
