package auth

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// The model is the list of valid passwords. Each is its own hash.
func TestExactlyTheValidPasswordsGiveAccess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		var hashCount atomic.Int64
		authenticator, state, valid := newCountingAuthenticator(&hashCount), newState("0"), []string{"0"}
		state.Users[0].Rights[AllTables] = "admin"
		identities := map[string]Identity{}
		for serial := 1; serial < 300; serial++ {
			password, previous, wasValid := strconv.Itoa(serial), state, valid
			change := metadata.PasswordChange(random.IntN(3))
			next, err := state.PreviewCommand(metadata.Command{
				AlterUser: &metadata.User{Name: "app", PasswordHash: password}, PasswordChange: change,
			})
			switch {
			case change == metadata.ReplacePasswords:
				valid = []string{password}
			case change == metadata.AddPassword && len(valid) == 1:
				valid = []string{password, valid[0]}
			case change == metadata.DropOldPassword && len(valid) == 2:
				valid = valid[:1]
			default:
				require.Error(t, err)
				continue
			}
			require.NoError(t, err)
			state = next
			hasEnded := slices.ContainsFunc(wasValid, func(password string) bool { return !slices.Contains(valid, password) })
			require.Equal(t, hasEnded, HasRevocation(previous, state))

			for range random.IntN(4) {
				password := append([]string{"", strconv.Itoa(serial + 1)}, slices.Concat(valid, wasValid)...)[random.IntN(
					2+len(valid)+len(wasValid))]
				countBefore := hashCount.Load()
				identity, err := authenticator.Authenticate(t.Context(), state, "app", password)
				require.Equal(t, slices.Contains(valid, password), err == nil, "%q of %q", password, valid)
				if _, wasVerified := identities[password]; err == nil && wasVerified {
					require.Equal(t, countBefore, hashCount.Load())
				}
				if err == nil {
					identities[password] = identity
				}
			}
			for password, identity := range identities {
				request := api.Request{Kind: api.KindPosition, User: "app", Credential: identity.GetCredential()}
				require.Equal(t, slices.Contains(valid, password), authenticator.CheckIdentity(state, identity) == nil)
				require.Equal(t, slices.Contains(valid, password), CheckRequest(state, &request) == nil)
			}
		}
		time.Sleep(2 * maxFailurePenalty)
	})
}

func TestIdleTimeIsThatOfOnePassword(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authenticator, state := newCountingAuthenticator(new(atomic.Int64)), newState("new")
		state.Users[0].OldPasswordHash = "old"
		old, _ := NewOldIdentity(&state.Users[0])
		for _, password := range []string{"new", "old", "new"} {
			_, wasUsed := authenticator.GetIdleTime(old)
			require.Equal(t, len(authenticator.listVerified("app")) == 2, wasUsed)
			_, err := authenticator.Authenticate(t.Context(), state, "app", password)
			require.NoError(t, err)
			time.Sleep(time.Minute)
		}
		idleTime, _ := authenticator.GetIdleTime(old)
		require.Equal(t, 2*time.Minute, idleTime)
	})
}
