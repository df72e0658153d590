package api

import "crypto/sha256"

// GetIDOwner returns the user who chose ID. That is User, unless an OUTCOME or a CANCEL names another in Key.
func (r *Request) GetIDOwner() string {
	if (r.Kind == KindOutcome || r.Kind == KindCancel) && len(r.Key) > 0 {
		return string(r.Key)
	}
	return r.User
}

// DeriveKey returns the key under which the log and the store know the request: a digest of ID and its owner. Without
// a user it is ID itself, and without an ID it is zero.
func (r *Request) DeriveKey() RequestID {
	owner := r.GetIDOwner()
	if owner == "" || r.ID == (RequestID{}) {
		return r.ID
	}
	text := append(make([]byte, 0, 128), r.ID[:]...)
	digest := sha256.Sum256(append(text, owner...))
	return RequestID(digest[:16])
}

// HasIdentity reports whether requests of this kind use ID, User, Fingerprint, Since and Contact.
func (k RequestKind) HasIdentity() bool { return k == KindWrite || k == KindOutcome || k == KindCancel }
