package auth

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"slices"
	"strings"
	"sync"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/metadata"
)

var (
	errAuthenticationRequired = api.Errorf(api.CodeNoAuth,
		"authentication required: send AUTH user password, or use HTTP Basic authentication")
	errInvalidCredentials = api.Errorf(api.CodeNoAuth, "invalid user name or password")
	errNoUsers            = api.Errorf(api.CodeNoAuth,
		"authentication is required on this address, but the cluster has no users")
	errUnexpectedCredentials = api.Errorf(api.CodeErr, "credentials were given, but the cluster has no users")
	errHashQueueTimeout      = api.NewOverloadError("too many authentication attempts; retry later")
)

// Identity is the result of authentication. The zero value is the anonymous user.
type Identity struct {
	Name string
	// passwordHash is the hash that was verified. The Identity expires when the user no longer has it.
	passwordHash string
}

// NewIdentity returns an identity that is valid in a state that has user.
func NewIdentity(user *metadata.User) Identity { return Identity{user.Name, user.PasswordHash} }

// NewOldIdentity returns the identity of those who log in with user's old password, if that exists.
func NewOldIdentity(user *metadata.User) (identity Identity, exists bool) {
	return Identity{user.Name, user.OldPasswordHash}, user.OldPasswordHash != ""
}

// GetCredential returns the api.Request.Credential of the identity's requests.
func (i Identity) GetCredential() uint64 { return computeCredential(i.passwordHash) }

// Authenticator verifies passwords. It is safe for concurrent use.
//
// The slow hash runs once per user and password; later attempts compare a keyed digest held in memory.
type Authenticator struct {
	required  bool
	digestKey []byte
	throttle  throttle
	// verified maps a user name to a []*verifiedPassword. verifiedMutex orders its changes.
	verified      sync.Map
	verifiedMutex sync.Mutex
	verify        func(hash, password string) bool
}

// NewAuthenticator returns an Authenticator. If required is set, it rejects the anonymous user even
// while the cluster has no users.
func NewAuthenticator(required bool) *Authenticator {
	return &Authenticator{
		required: required, digestKey: []byte(rand.Text()), verify: VerifyPassword,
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
	if user := state.FindUser(identity.Name); user == nil || !user.HasPasswordHash(identity.passwordHash) {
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
	current := &attempt{name: name, password: password}
	if user := state.FindUser(name); user != nil {
		current.hashes = user.ListPasswordHashes()
	}
	a.checkCache(current)
	if current.matchedHash == "" {
		if err := a.verifyInTurn(ctx, current); err != nil {
			return Identity{}, err
		}
	}
	identity := Identity{name, current.matchedHash}
	a.RecordUse(identity)
	return identity, nil
}

// HasSamePasswords reports whether every login of the user called name has the same result in both states.
func HasSamePasswords(left, right *metadata.State, name string) bool {
	leftUser, rightUser := left.FindUser(name), right.FindUser(name)
	if leftUser == nil || rightUser == nil {
		return leftUser == rightUser && (len(left.Users) == 0) == (len(right.Users) == 0)
	}
	return slices.Equal(leftUser.ListPasswordHashes(), rightUser.ListPasswordHashes())
}

// attempt is one login.
type attempt struct {
	name, password string
	// hashes is empty for an unknown name.
	hashes []string
	// matchedHash is empty until the password is known to be valid.
	matchedHash string
}

// checkCache tests the passwords with which the user has logged in before, and returns the hashes that remain to test.
func (a *Authenticator) checkCache(current *attempt) (untested []string) {
	for _, hash := range current.hashes {
		switch cached := a.findVerified(current.name, hash); {
		case cached == nil:
			untested = append(untested, hash)
		case hmac.Equal(cached.digest, a.computeDigest(hash, current.password)):
			current.matchedHash = hash
			return nil
		}
	}
	return untested
}

// computeFailureDigest identifies the attempts that have the same result as current.
func (a *Authenticator) computeFailureDigest(current *attempt) []byte {
	return a.computeDigest(strings.Join(current.hashes, " "), current.password)
}

func (a *Authenticator) computeDigest(hash, password string) []byte {
	return computeMAC(a.digestKey, hash, password)
}
