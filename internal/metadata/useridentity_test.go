package metadata

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func newStateWithUser(t *testing.T, clusterVersion int) *State {
	state, err := NewState("cluster", []Member{{Name: "a1", Group: "a", PeerAddress: "a1:1", ClientAddress: "a1:2"}}, nil,
		[]User{{Name: "app", PasswordHash: "first"}})
	require.NoError(t, err)
	state.ClusterVersion = clusterVersion
	return state
}

// F927.
func TestRecreatedUserGetsANewIdentity(t *testing.T) {
	state := newStateWithUser(t, api.ClusterVersion6)
	require.Zero(t, state.FindUserIdentity("app"))
	require.NoError(t, state.dropUser("app"))
	require.ErrorIs(t, state.createUser(&User{Name: "app", PasswordHash: "second"}), ErrMissedUserDrop)

	prepared := UserIdentity{CreatedAfter: api.Position{Epoch: state.Epoch, Index: 7}}
	require.NoError(t, state.createUser(&User{Name: "app", PasswordHash: "second", UserIdentity: prepared}))
	identity := state.FindUserIdentity("app")
	require.NotZero(t, identity.KeySalt)
	require.True(t, identity.Follows(prepared.CreatedAfter))
	require.False(t, identity.Follows(api.Position{Epoch: state.Epoch, Index: 8}))

	require.NoError(t, state.alterUser(&User{Name: "app", PasswordHash: "changed"}, ReplacePasswords))
	require.NoError(t, state.dropUser("app"))
	require.Equal(t, identity, state.FindUserIdentity("app"))
	require.ErrorIs(t, state.createUser(&User{Name: "app", PasswordHash: "third", UserIdentity: prepared}), ErrMissedUserDrop)

	state.History = History{{Epoch: 1, FirstIndex: 1}}
	recovered, err := NewRecoveredState("next", state.Members, "a1", state, api.Position{Epoch: 1, Index: 9})
	require.NoError(t, err)
	require.Equal(t, identity, recovered.FindUserIdentity("app"))
}

func TestUsersHaveNoIdentityBeforeClusterVersion6(t *testing.T) {
	state := newStateWithUser(t, api.ClusterVersion5)
	require.NoError(t, state.dropUser("app"))
	require.NoError(t, state.createUser(&User{Name: "app", PasswordHash: "second"}))
	require.NotRegexp(t, "KeySalt|CreatedAfter|DroppedUsers", string(EncodeJSON(state)))
	state.RaiseClusterVersion(api.ClusterVersion6)
	require.Zero(t, state.FindUserIdentity("app"), "the user keeps its request keys")
}

func TestDroppedUsersAreBounded(t *testing.T) {
	state := newStateWithUser(t, api.ClusterVersion6)
	for i := range maxDroppedUserCount + 1 {
		name := fmt.Sprint("user", i)
		require.NoError(t, state.createUser(&User{Name: name, PasswordHash: name}))
		require.NoError(t, state.dropUser(name))
	}
	require.Len(t, state.DroppedUsers, maxDroppedUserCount)
	require.True(t, state.WasUserDropped("user0"))
}
