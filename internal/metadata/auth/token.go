package auth

import (
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// A token certifies that a password matches a hash, so a node that has not seen the password can skip the slow hash.
// It is the ID of a metadata.SigningKey, and a signature of both. No disk holds what would make one. It is useless without
// the password, and ends with the hash, so it needs no expiry and no revocation of its own. See
// journal/multiplexed-links.md.
//
// In api.ClusterVersion5, a token is an HMAC under metadata.State.TokenKey, which is all that release 0.5.0 accepts.

const keyIDBytes = 8

// ErrUnknownLogin says that a state lacks the password hash of a login: it has ended, or the state precedes it.
var ErrUnknownLogin = errors.New("the user has no password with the login's credential")

// TokenIssuer holds the signing key of one process.
type TokenIssuer struct {
	publicKey  ed25519.PublicKey
	privateKey ed25519.PrivateKey
}

// NewTokenIssuer generates a key.
func NewTokenIssuer() *TokenIssuer {
	publicKey, privateKey, _ := ed25519.GenerateKey(nil) // The system's generator does not fail.
	return &TokenIssuer{publicKey, privateKey}
}

func (i *TokenIssuer) findKey(state *metadata.State) *metadata.SigningKey {
	return metadata.FindElement(state.SigningKeys, func(key *metadata.SigningKey) bool {
		return key.ReplacementCount == 0 && key.PublicKey.Equal(i.publicKey)
	})
}

// BuildKeyCommand returns the command without which IssueToken returns nil on the member self, or nil if state has the key.
func (i *TokenIssuer) BuildKeyCommand(state *metadata.State, self api.NodeID) *metadata.Command {
	switch isSigned := state.GetClusterVersion() >= api.ClusterVersion6; {
	case isSigned && i.findKey(state) == nil:
		return &metadata.Command{SetSigningKey: &metadata.SigningKey{Node: self, PublicKey: i.publicKey}}
	case !isSigned && state.TokenKey == "":
		return &metadata.Command{SetTokenKey: rand.Text() + rand.Text()}
	}
	return nil
}

// IssueToken takes the password with which identity has just logged in. It returns nil if state has no key.
func (i *TokenIssuer) IssueToken(state *metadata.State, identity Identity, password string) []byte {
	if key := i.findKey(state); key != nil {
		signature := ed25519.Sign(i.privateKey, joinLogin(identity.passwordHash, password))
		return append(binary.LittleEndian.AppendUint64(nil, key.ID), signature...)
	}
	if state.TokenKey == "" {
		return nil
	}
	return computeMAC([]byte(state.TokenKey), identity.passwordHash, password)
}

// splitToken returns the ID 0, which no key has, unless token is signed.
func splitToken(token []byte) (keyID uint64, signature []byte) {
	if len(token) != keyIDBytes+ed25519.SignatureSize {
		return 0, nil
	}
	return binary.LittleEndian.Uint64(token), token[keyIDBytes:]
}

// ReviewToken reports whether the nodes accept token, and whether its key is still its node's latest. state needs no
// PublicKey, and may precede the token.
func ReviewToken(state *metadata.State, token []byte) (isAccepted, isCurrent bool) {
	keyID, _ := splitToken(token)
	if state.GetClusterVersion() < api.ClusterVersion6 || keyID > state.Version {
		return true, true
	}
	key := state.FindSigningKey(keyID)
	return key != nil, key != nil && key.ReplacementCount == 0
}

func isTokenValid(state *metadata.State, identity Identity, password string, token []byte) bool {
	keyID, signature := splitToken(token)
	if key := state.FindSigningKey(keyID); key != nil {
		return ed25519.Verify(key.PublicKey, joinLogin(identity.passwordHash, password), signature)
	}
	return state.TokenKey != "" && hmac.Equal(token, computeMAC([]byte(state.TokenKey), identity.passwordHash, password))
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
	// Every router resumes the same logins, and the cache is faster than a signature.
	if a.findVerified(name, identity.passwordHash) != nil || !isTokenValid(state, identity, password, token) {
		return a.Authenticate(ctx, state, name, password)
	}
	a.addVerified(&attempt{name: name, password: password, hashes: user.ListPasswordHashes()}, identity.passwordHash)
	a.RecordUse(identity)
	return identity, nil
}

func computeMAC(key []byte, hash, password string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(joinLogin(hash, password))
	return mac.Sum(nil)
}

func joinLogin(hash, password string) []byte { return []byte(hash + "\x00" + password) }
