package fairshare

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAccountsLeaveCapacityForTheNextUser(t *testing.T) {
	accounts := &Accounts{Limit: 64, HeadroomDivisor: 1}
	for _, expected := range []int{32, 16, 8, 4} {
		account := accounts.GetAccount(string(rune('a' + expected)))
		for account.HasCapacity(1) {
			account.Add(1)
		}
		require.Equal(t, expected, account.GetAmount())
	}
	require.Equal(t, 60, accounts.GetTotal())
	require.True(t, (*Account)(nil).HasCapacity(100))
}
