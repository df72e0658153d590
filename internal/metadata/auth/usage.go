package auth

import (
	"sync/atomic"
	"time"
)

// verifiedPassword is a hash whose password this process has seen.
type verifiedPassword struct {
	hash   string
	digest []byte
	// usedAt is in Unix nanoseconds.
	usedAt atomic.Int64
}

func (a *Authenticator) listVerified(name string) []*verifiedPassword {
	stored, _ := a.verified.Load(name)
	passwords, _ := stored.([]*verifiedPassword)
	return passwords
}

func (a *Authenticator) findVerified(name, hash string) *verifiedPassword {
	for _, password := range a.listVerified(name) {
		if password.hash == hash {
			return password
		}
	}
	return nil
}

// addVerified keeps only the passwords that current could match.
func (a *Authenticator) addVerified(current *attempt, hash string) {
	a.verifiedMutex.Lock()
	defer a.verifiedMutex.Unlock()
	if a.findVerified(current.name, hash) != nil {
		return
	}
	passwords := []*verifiedPassword{{hash: hash, digest: a.computeDigest(hash, current.password)}}
	for _, other := range current.hashes {
		if password := a.findVerified(current.name, other); password != nil {
			passwords = append(passwords, password)
		}
	}
	a.verified.Store(current.name, passwords)
}

// RecordUse records that a client is using the password of identity.
func (a *Authenticator) RecordUse(identity Identity) {
	if password := a.findVerified(identity.Name, identity.passwordHash); password != nil {
		password.usedAt.Store(time.Now().UnixNano())
	}
}

// GetIdleTime returns the time since the last RecordUse or login of identity. wasUsed is false if there was none.
func (a *Authenticator) GetIdleTime(identity Identity) (idleTime time.Duration, wasUsed bool) {
	password := a.findVerified(identity.Name, identity.passwordHash)
	if password == nil {
		return 0, false
	}
	return max(time.Since(time.Unix(0, password.usedAt.Load())), 0), true
}
