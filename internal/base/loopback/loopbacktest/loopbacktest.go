// Package loopbacktest reserves loopback ports in tests.
package loopbacktest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/base/loopback"
)

// ReserveAddress returns an address that stays reserved until the test ends, also while nothing listens on it.
func ReserveAddress(t testing.TB) string {
	t.Helper()
	var reservations loopback.Reservations
	t.Cleanup(func() { require.NoError(t, reservations.Close()) })
	address, err := reservations.ReserveAddress()
	require.NoError(t, err)
	return address
}
