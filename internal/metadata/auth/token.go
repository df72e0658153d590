package auth

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"

	"github.com/tervola/quorate/internal/metadata"
)

// A token certifies that a password matches a hash, so a node that has not seen the password can skip the slow hash.
// It is an HMAC of both under metadata.State.TokenKey. It is useless without the password, and ends with the hash, so it
// needs no expiry and no revocation of its own. See journal/multiplexed-links.md.

// ErrUnknownLogin says that a state lacks the password hash of a login: it has ended, or the state precedes it.
var ErrUnknownLogin = errors.New("the user has no password with the login's credential")

// IssueToken takes the password with which identity has just logged in. It returns nil if state has no key.
func IssueToken(state *metadata.State, identity Identity, password string) []byte {
	if state.TokenKey == "" {
		return nil
	}
	return computeMAC([]byte(state.TokenKey), identity.passwordHash, password)
}

// ResumeLogin repeats a login that has had credential at any node. With a valid token it does not block, and later
// logins with the password do not either. Otherwise it is Authenticate.
func (a *Authenticator) ResumeLogin(
	ctx context.Context, state *metadata.State, name, password string, credential uint64, token []byte,
) (Identity, error) {
	user := state.FindUser(name)
	if !hasCredential(user, credential) {
		return Identity{}, ErrUnknownLogin
	}
	identity := NewIdentity(user)
	if identity.GetCredential() != credential {
		identity, _ = NewOldIdentity(user)
	}
	if len(token) == 0 || !hmac.Equal(token, IssueToken(state, identity, password)) {
		return a.Authenticate(ctx, state, name, password)
	}
	a.addVerified(&attempt{name: name, password: password, hashes: user.ListPasswordHashes()}, identity.passwordHash)
	a.RecordUse(identity)
	return identity, nil
}

func computeMAC(key []byte, hash, password string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(hash + "\x00" + password))
	return mac.Sum(nil)
}
