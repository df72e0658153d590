package auth

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// commitKey returns state with the key of issuer, for the member in slot 0.
func commitKey(t *testing.T, state *metadata.State, issuer *TokenIssuer) *metadata.State {
	next, err := state.PreviewCommand(*issuer.BuildKeyCommand(state, 0))
	require.NoError(t, err)
	next.Version = state.Version + 1
	require.Nil(t, issuer.BuildKeyCommand(next, 0))
	return next
}

func TestTokenEndsWithItsKey(t *testing.T) {
	state, issuer := newState("secret"), NewTokenIssuer()
	state.ClusterVersion, state.Members = api.ClusterVersion5, []metadata.Member{{}}
	identity := NewIdentity(&state.Users[0])
	requireValidity := func(isValid bool, token []byte) {
		t.Helper()
		require.Equal(t, isValid, isTokenValid(state, identity, "secret", token))
		isAccepted, _ := ReviewToken(state, token)
		require.Equal(t, isValid, isAccepted)
	}
	state = commitKey(t, state, issuer)
	stolen, earlier := *state, issuer.IssueToken(state, identity, "secret")
	requireValidity(true, earlier)

	state.RaiseClusterVersion(api.ClusterVersion6)
	requireValidity(false, NewTokenIssuer().IssueToken(&stolen, identity, "secret"))
	lagging := state
	state = commitKey(t, state, issuer)
	token := issuer.IssueToken(state, identity, "secret")
	requireValidity(true, token)
	_, isCurrent := ReviewToken(lagging, token)
	require.True(t, isCurrent)
	require.Nil(t, NewTokenIssuer().IssueToken(state, identity, "guess"), "the stored state must give no token")

	for range 4 {
		requireValidity(true, token) // A router may have missed the node's restart.
		state = commitKey(t, state, NewTokenIssuer())
		_, isCurrent = ReviewToken(state, token)
		require.False(t, isCurrent)
	}
	requireValidity(false, token)
	require.Len(t, state.SigningKeys, 4)
}

func TestTokenReplacesTheSlowHashOnlyForItsPasswordAndKey(t *testing.T) {
	for _, version := range []int{api.ClusterVersion5, api.ClusterVersion6} {
		checkTokens(t, version)
	}
}

func checkTokens(t *testing.T, clusterVersion int) {
	state, issuer := newState("secret"), NewTokenIssuer()
	state.ClusterVersion = clusterVersion
	state = commitKey(t, state, issuer)
	identity := NewIdentity(&state.Users[0])
	token := issuer.IssueToken(state, identity, "secret")
	require.Nil(t, issuer.IssueToken(state.OmitTokenKey(), identity, "secret"))
	rotated, changed := new(*state), new(*state)
	rotated.Users = []metadata.User{{Name: "app", PasswordHash: "next", OldPasswordHash: "secret"}}
	changed.Users = []metadata.User{{Name: "app", PasswordHash: "next"}}
	for name, test := range map[string]struct {
		state     *metadata.State
		password  string
		token     []byte
		isValid   bool
		hashCount int64
	}{
		"token":                     {state, "secret", token, true, 0},
		"old password":              {rotated, "secret", token, true, 0},
		"no token":                  {state, "secret", nil, true, 1},
		"node without the key":      {state.OmitTokenKey(), "secret", token, true, 1},
		"wrong password":            {state, "wrong", token, false, 1},
		"wrong password and no key": {state.OmitTokenKey(), "wrong", nil, false, 1},
		"token without the key":     {state, "wrong", computeMAC(nil, "secret", "wrong"), false, 1},
		"changed password":          {changed, "secret", token, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var hashCount atomic.Int64
				a := newCountingAuthenticator(&hashCount)
				resumed, err := a.ResumeLogin(t.Context(), test.state, "app", test.password, identity.GetCredential(), test.token)
				require.Equal(t, test.isValid, err == nil, err)
				if test.isValid {
					require.Equal(t, identity, resumed)
					_, err = a.Authenticate(t.Context(), test.state, "app", test.password)
					require.NoError(t, err)
				}
				require.Equal(t, test.hashCount, hashCount.Load())
			})
		})
	}
}
