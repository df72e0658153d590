package auth

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"sync"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/metadata"
)

var (
	errAuthenticationRequired = api.Errorf(api.CodeNoAuth, "authentication required: send AUTH user password, or use HTTP Basic authentication")
	errInvalidCredentials     = api.Errorf(api.CodeNoAuth, "invalid user name or password")
	errNoUsers                = api.Errorf(api.CodeNoAuth, "authentication is required on this address, but the cluster has no users")
	errUnexpectedCredentials  = api.Errorf(api.CodeErr, "credentials were given, but the cluster has no users")
	errHashQueueTimeout       = api.NewOverloadError("too many authentication attempts; retry later")
)

// Identity is the result of authentication. The zero value is the anonymous user.
type Identity struct {
	Name string
	// passwordHash is the hash that was verified. The Identity expires when the user's hash changes.
	passwordHash string
}

// NewIdentity returns an identity that is valid in a state that has user.
func NewIdentity(user *metadata.User) Identity { return Identity{user.Name, user.PasswordHash} }

// GetCredential returns the api.Request.Credential of the identity's requests.
func (i Identity) GetCredential() uint64 { return computeCredential(i.passwordHash) }

// Authenticator verifies passwords. It is safe for concurrent use.
//
// The slow hash runs once per user and password; later attempts compare a keyed digest held in memory.
type Authenticator struct {
	required  bool
	digestKey []byte
	throttle  throttle
	// verified maps a user name to its last valid attempt, without the password.
	verified sync.Map
	verify   func(hash, password string) bool
}

// NewAuthenticator returns an Authenticator. If required is set, it rejects the anonymous user even
// while the cluster has no users.
func NewAuthenticator(required bool) *Authenticator {
	return &Authenticator{
		required: required, digestKey: []byte(rand.Text()), verify: verifyPassword,
		throttle: throttle{hashSlot: fairshare.Queue{SlotCount: 1}, names: map[string]*nameQueue{}},
	}
}

// CheckIdentity returns a *api.Error unless identity is valid in state. Calling it for each command
// applies a dropped user or a changed password to open connections.
func (a *Authenticator) CheckIdentity(state *metadata.State, identity Identity) error {
	if identity.Name == "" && len(state.Users) == 0 {
		if a.required {
			return errNoUsers
		}
		return nil
	}
	if user := state.FindUser(identity.Name); user == nil || user.PasswordHash != identity.passwordHash {
		return errAuthenticationRequired
	}
	return nil
}

// Authenticate verifies a password, or returns a *api.Error. It may block for a few seconds, while ctx's
// fairshare.Owner waits for its turn.
func (a *Authenticator) Authenticate(
	ctx context.Context, state *metadata.State, name, password string,
) (Identity, error) {
	if len(state.Users) == 0 {
		return Identity{}, errUnexpectedCredentials
	}
	current := attempt{identity: Identity{Name: name}, password: password}
	if user := state.FindUser(name); user != nil {
		current.identity.passwordHash = user.PasswordHash
	}
	current.digest = a.computeDigest(current.identity, password)
	if isValid, _ := a.checkCache(current); !isValid {
		if err := a.verifyInTurn(ctx, current); err != nil {
			return Identity{}, err
		}
	}
	return current.identity, nil
}

// attempt is one login. The identity of an unknown name has no passwordHash.
type attempt struct {
	identity Identity
	password string
	digest   []byte
}

// checkCache decides an attempt without the slow hash, unless the user has not logged in with its present password.
func (a *Authenticator) checkCache(current attempt) (isValid, isKnown bool) {
	stored, _ := a.verified.Load(current.identity.Name)
	if cached, isCached := stored.(attempt); isCached && cached.identity == current.identity {
		return hmac.Equal(cached.digest, current.digest), true
	}
	return false, current.identity.passwordHash == ""
}

func (a *Authenticator) computeDigest(identity Identity, password string) []byte {
	mac := hmac.New(sha256.New, a.digestKey)
	mac.Write([]byte(identity.passwordHash + "\x00" + password))
	return mac.Sum(nil)
}
