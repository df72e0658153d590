package metadata

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

// A member of release 0.4.0 applies the same commands until the upgrade is finalized.
func TestUserLimitAndOrderFollowTheClusterVersion(t *testing.T) {
	state, numbers := &State{ClusterVersion: api.ClusterVersion4}, rand.New(rand.NewPCG(1, 2)).Perm(MaxUserCount+1)
	getName := func(offset int) string { return fmt.Sprint("u", numbers[offset]) }
	fillUsers := func(limit int) {
		for len(state.Users) < limit {
			require.NoError(t, state.createUser(&User{Name: getName(len(state.Users)), PasswordHash: "hash"}))
		}
		require.ErrorContains(t, state.createUser(&User{Name: getName(limit), PasswordHash: "hash"}),
			fmt.Sprintf("the limit is %d users", limit))
		for offset := range limit {
			require.Equal(t, getName(offset), state.FindUser(getName(offset)).Name)
		}
		require.Nil(t, state.FindUser(getName(limit)))
	}
	fillUsers(maxVersion4UserCount)
	for offset, user := range state.Users {
		require.Equal(t, getName(offset), user.Name)
	}
	require.Error(t, state.setTokenKey("key"))

	state.RaiseClusterVersion(api.ClusterVersion5)
	fillUsers(MaxUserCount)
	require.NoError(t, state.setTokenKey("key"))
	require.Error(t, state.setTokenKey("other"), "a new key would end every token")
}
