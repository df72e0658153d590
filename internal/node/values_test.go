package node_test

import (
	"crypto/sha3"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

// These values start with the prefix of a compressed value, so their stored forms exceed the limits.
func TestLimitsApplyToValuesAndNotToStoredForms(t *testing.T) {
	t.Parallel()
	n := startCluster(configureNodes(t, "a1"))[0]
	value := "\xff\x28\xb5\x2f\xfd" + string(sha3.SumSHAKE128(nil, api.MaxValueBytes-5))
	transaction := []string{"TXN"}
	for range api.MaxOperations {
		transaction = append(transaction, "PUT", "bookings", "k", value[:api.MaxTransactionBytes/api.MaxOperations-1])
	}
	n.requireSuccess(transaction...)
	n.requireSuccess("PUT", "bookings", "k", value)
	require.True(t, value == n.runCommand("GET", "bookings", "k").GetField("value").GetText()) //nolint:testifylint // A failure would print 2 MiB.
	require.Contains(t, n.runCommand("PUT", "bookings", "k", value+"x").GetText(), "1048577")
}
