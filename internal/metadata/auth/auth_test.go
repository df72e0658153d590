package auth

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/bcrypt"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

const simulatedHashTime = 50 * time.Millisecond

func newState(passwordHash string) *metadata.State {
	rights := map[string]string{"bookings": "write", "sailings": "read"}
	return &metadata.State{Users: []metadata.User{{Name: "app", PasswordHash: passwordHash, Rights: rights}}}
}

// newCountingAuthenticator treats a password as its own hash.
func newCountingAuthenticator(hashCount *atomic.Int64) *Authenticator {
	authenticator := NewAuthenticator(false)
	authenticator.verify = func(hash, password string) bool {
		hashCount.Add(1)
		time.Sleep(simulatedHashTime)
		return hash == password
	}
	return authenticator
}

func TestPasswordHashVerifiesOnlyTheExactPassword(t *testing.T) {
	password := strings.Repeat("p", MaxPasswordBytes)
	hash, err := HashPassword(password)
	require.NoError(t, err)
	require.True(t, VerifyPassword(hash, password))
	require.False(t, VerifyPassword(hash, password[1:]))
	require.False(t, VerifyPassword(hash, password+"x"))
	_, err = HashPassword("")
	require.ErrorContains(t, err, "expected 1 to 72")
}

func TestRepetitionOfAPasswordIsNotThatPassword(t *testing.T) {
	long := strings.Repeat("p", 50)
	for password, repetition := range map[string]string{
		"secret": "secret\x00secret", long: long + "\x00" + long[:21], "a\x00b": "a\x00b\x00a\x00b",
	} {
		hash, err := bcrypt.GenerateFromPassword([]byte(password), bcrypt.MinCost)
		require.NoError(t, err)
		require.NoError(t, bcrypt.CompareHashAndPassword(hash, []byte(repetition)))
		require.False(t, VerifyPassword(string(hash), repetition))
		require.True(t, VerifyPassword(string(hash), password))
	}
}

func TestRequestNeedsThePasswordAndTheRightOfItsAuthor(t *testing.T) {
	state := newState("hash")
	ctx := WithAuthor(t.Context(), NewIdentity(&state.Users[0]))
	checkAuthor := func(state *metadata.State, right Right) *api.Error {
		author := GetAuthor(WithRight(ctx, right, "sailings"))
		return CheckRequest(state, &api.Request{Kind: api.KindSwitchover, User: "another", Author: author})
	}
	require.Nil(t, checkAuthor(state, None))
	require.Nil(t, checkAuthor(state, Read))
	require.ErrorContains(t, checkAuthor(state, Admin), "NOPERM")
	require.ErrorContains(t, checkAuthor(newState("changed"), None), "NOAUTH")
}

func TestConcurrentLoginsShareOneHash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hashCount atomic.Int64
		authenticator := newCountingAuthenticator(&hashCount)
		var group sync.WaitGroup
		for range 1000 {
			group.Go(func() {
				_, err := authenticator.Authenticate(t.Context(), newState("secret"), "app", "secret")
				assert.NoError(t, err)
			})
			time.Sleep(time.Millisecond)
		}
		group.Wait()
		require.EqualValues(t, 1, hashCount.Load())
	})
}

func TestFailedAttemptsAreThrottledWithoutDelayingACachedUser(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hashCount atomic.Int64
		authenticator, state := newCountingAuthenticator(&hashCount), newState("secret")
		_, err := authenticator.Authenticate(t.Context(), state, "app", "secret")
		require.NoError(t, err)
		start := time.Now()
		var group sync.WaitGroup
		for i := range 1000 {
			group.Go(func() {
				_, err := authenticator.Authenticate(t.Context(), state, "app", fmt.Sprint(i))
				assert.Error(t, err)
			})
		}
		synctest.Wait()
		_, err = authenticator.Authenticate(t.Context(), state, "app", "secret")
		require.NoError(t, err)
		require.Zero(t, time.Since(start))
		group.Wait()
		require.Less(t, time.Duration(hashCount.Load())*simulatedHashTime, time.Since(start)/3)
	})
}

func TestCatalogChangesInvalidateIdentitiesAndTheCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authenticator, state := newCountingAuthenticator(new(atomic.Int64)), newState("old")
		identity, err := authenticator.Authenticate(t.Context(), state, "app", "old")
		require.NoError(t, err)
		require.NoError(t, authenticator.CheckIdentity(state, identity))
		require.Error(t, authenticator.CheckIdentity(state, Identity{}))
		require.Error(t, authenticator.CheckIdentity(newState("new"), identity))
		require.Error(t, authenticator.CheckIdentity(&metadata.State{}, identity))
		_, err = authenticator.Authenticate(t.Context(), newState("new"), "app", "old")
		require.ErrorIs(t, err, errInvalidCredentials)
		_, err = authenticator.Authenticate(t.Context(), state, "unknown", "old")
		require.ErrorIs(t, err, errInvalidCredentials)
	})
}

func TestAnonymousUserIsRejectedWhenAuthenticationIsRequired(t *testing.T) {
	require.NoError(t, NewAuthenticator(false).CheckIdentity(&metadata.State{}, Identity{}))
	require.ErrorIs(t, NewAuthenticator(true).CheckIdentity(&metadata.State{}, Identity{}), errNoUsers)
}

func TestRightsApplyToEveryOperation(t *testing.T) {
	state := newState("")
	transaction := api.Request{
		Operations: []api.Operation{{Table: []byte("bookings")}, {Kind: api.OpCheck, Table: []byte("sailings")}},
	}
	require.NoError(t, AuthorizeRequest(state, "app", &transaction))
	require.ErrorContains(t, AuthorizeRequest(state, "", &transaction), "NOAUTH")
	transaction.Operations[1].Kind = api.OpAdd
	require.EqualError(t, AuthorizeRequest(state, "app", &transaction),
		`NOPERM user "app" lacks the write right on table "sailings"`)
	require.Error(t, AuthorizeRequest(state, "app", &api.Request{Kind: api.KindRange, Table: []byte("events")}))
	require.Error(t, Authorize(state, "app", Read, AllTables))

	state.Users[0].Rights[AllTables] = "write"
	require.NoError(t, AuthorizeRequest(state, "app", &transaction))
	require.Error(t, AuthorizeRequest(state, "app", &api.Request{Kind: api.KindSwitchover}))
}

func TestOnlyALossOfAccessIsARevocation(t *testing.T) {
	newState := func(name, hash, right string) *metadata.State {
		return &metadata.State{
			Users: []metadata.User{{Name: name, PasswordHash: hash, Rights: map[string]string{"t": right}}},
		}
	}
	before := newState("app", "hash", "write")
	require.False(t, HasRevocation(&metadata.State{}, &metadata.State{}))
	require.False(t, HasRevocation(before, newState("app", "hash", "admin")))
	require.True(t, HasRevocation(&metadata.State{}, before))
	require.True(t, HasRevocation(before, newState("other", "hash", "write")))
	require.True(t, HasRevocation(before, newState("app", "changed", "write")))
	require.True(t, HasRevocation(before, newState("app", "hash", "read")))
}
