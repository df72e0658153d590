package auth

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/metadata"
)

// The clock is simulated, so the bound on the login's duration counts hashes.
func TestWrongPasswordsDoNotDelayAFirstLogin(t *testing.T) {
	state := &metadata.State{Users: []metadata.User{
		{Name: "app", PasswordHash: "secret"}, {Name: "root", PasswordHash: "x"},
	}}
	for description, test := range map[string]struct {
		getName func(index int) string
		owner   fairshare.Owner
	}{
		"another name":                   {getName: func(int) string { return "root" }},
		"unknown names":                  {getName: func(index int) string { return fmt.Sprint(index) }},
		"the same name by another owner": {func(int) string { return "app" }, fairshare.Owner{User: "other"}},
	} {
		synctest.Test(t, func(t *testing.T) {
			authenticator := newCountingAuthenticator(new(atomic.Int64))
			ctx, cancel := context.WithCancel(fairshare.WithOwner(t.Context(), test.owner))
			var group sync.WaitGroup
			for index := range 50 {
				group.Go(func() {
					for serial := 0; ctx.Err() == nil; serial++ {
						_, err := authenticator.Authenticate(ctx, state, test.getName(index), fmt.Sprint(index, serial))
						assert.Error(t, err)
					}
				})
			}
			time.Sleep(5 * time.Second)
			start := time.Now()
			_, err := authenticator.Authenticate(t.Context(), state, "app", "secret")
			assert.NoError(t, err, description)
			assert.LessOrEqual(t, time.Since(start), 9*simulatedHashTime, description)
			cancel()
			group.Wait()
			time.Sleep(2 * maxFailurePenalty)
			synctest.Wait()
			require.Empty(t, authenticator.throttle.names)
		})
	}
}

func TestClientsWithOneOutdatedPasswordAllGetTheSameError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hashCount atomic.Int64
		authenticator := newCountingAuthenticator(&hashCount)
		var group sync.WaitGroup
		for range 1000 {
			group.Go(func() {
				_, err := authenticator.Authenticate(t.Context(), newState("new"), "app", "old")
				assert.ErrorIs(t, err, errInvalidCredentials)
			})
		}
		group.Wait()
		require.EqualValues(t, 1, hashCount.Load())
	})
}
