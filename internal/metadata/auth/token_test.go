package auth

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/metadata"
)

func TestTokenReplacesTheSlowHashOnlyForItsPasswordAndKey(t *testing.T) {
	state := newState("secret")
	state.TokenKey = "key"
	identity := NewIdentity(&state.Users[0])
	token := IssueToken(state, identity, "secret")
	require.Nil(t, IssueToken(state.OmitTokenKey(), identity, "secret"))
	rotated := &metadata.State{TokenKey: "key", Users: []metadata.User{
		{Name: "app", PasswordHash: "next", OldPasswordHash: "secret"},
	}}
	changed := &metadata.State{TokenKey: "key", Users: []metadata.User{{Name: "app", PasswordHash: "next"}}}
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
