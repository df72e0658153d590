package fairshare

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testMemoryBytes = 64 << 20

func TestReservationAboveLimitRunsAlone(t *testing.T) {
	memory := NewMemory(testMemoryBytes)
	reserver := Reserver{Memory: memory}
	first := memory.TryReserve(2 << 20)
	oversized := reserver.Reserve("a", 10*testMemoryBytes, func() {})
	require.False(t, oversized.IsGranted())
	require.Nil(t, memory.TryReserve(2<<20), "a later reservation passed a waiting one")
	first.Release()
	reserver.RunGranted()
	require.True(t, oversized.IsGranted())
	require.Nil(t, memory.TryReserve(2<<20))
	require.NotNil(t, memory.TryReserve(MaxSmallReservationBytes), "a small reservation waited for a large one")
}

func TestUsersOfMemoryTakeTurns(t *testing.T) {
	wakeCount := 0
	reserver := Reserver{Memory: NewMemory(testMemoryBytes), Wake: func() { wakeCount++ }}
	first := reserver.TryReserve(testMemoryBytes)
	var order []string
	for _, user := range []string{"a", "a", "a", "b", "b"} {
		var reservation *Reservation
		reservation = reserver.Reserve(user, testMemoryBytes/2, func() {
			order = append(order, user)
			reservation.Release()
		})
	}
	first.Release()
	require.Equal(t, 1, wakeCount)
	reserver.RunGranted()
	require.Equal(t, []string{"a", "b", "a", "b", "a"}, order)
}

func TestReserveEndsAtDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := NewMemory(testMemoryBytes)
		first := memory.TryReserve(testMemoryBytes / 2)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := memory.Reserve(ctx, "a", testMemoryBytes/2)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		time.AfterFunc(time.Second, first.Release)
		second, err := memory.Reserve(t.Context(), "a", testMemoryBytes/2)
		require.NoError(t, err)
		second.Release()
		require.Zero(t, memory.GetReservedBytes())
	})
}

func TestMemoryStaysWithinLimit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	reserver := Reserver{Memory: NewMemory(testMemoryBytes)}
	var reservations []*Reservation
	for range 20_000 {
		byteCount, index := random.IntN(1<<random.IntN(26)), random.IntN(len(reservations)+1)
		switch action := random.IntN(5); {
		case action == 0 || index == len(reservations):
			var added *Reservation
			added = reserver.Reserve(string(rune('a'+random.IntN(3))), byteCount, func() { require.Contains(t, reservations, added) })
			reservations = append(reservations, added)
		case action == 1:
			reservations[index].Release()
			reservations = slices.Delete(reservations, index, index+1)
		case !reservations[index].IsGranted():
			reserver.RunGranted()
		case action == 2:
			reservations[index].Shrink(byteCount)
		default:
			reservations[index].TryGrow(byteCount)
		}
		grantedBytes := 0
		for _, reservation := range reservations {
			if reservation.IsGranted() {
				grantedBytes += reservation.byteCount
			}
		}
		require.LessOrEqual(t, grantedBytes, reserver.Memory.GetReservedBytes())
		require.LessOrEqual(t, reserver.Memory.GetReservedBytes(), testMemoryBytes)
	}
	for _, reservation := range reservations {
		reservation.Release()
	}
	require.Zero(t, reserver.Memory.GetReservedBytes())
}
