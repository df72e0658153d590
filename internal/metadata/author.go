package metadata

import (
	"errors"
	"strings"
)

var errAuthorRevoked = errors.New("the user was dropped, or lost its password or admin right, before the command ran")

// Author is the access under which a node accepted a Command. That node may have been cut off, and have missed a
// revocation, so the command takes effect only if the access still exists when it is applied.
type Author struct {
	// Name is empty for the anonymous user of a cluster without users.
	Name, PasswordHash string
	// OldPasswordHash, unless empty, is accepted too. The author may have given either password, so both must still be
	// valid.
	OldPasswordHash string `json:",omitempty"`
	// Table is the table, or "*", on which the command needs the admin right.
	Table string
}

// NewAuthor describes the present access of the user called name.
func (s *State) NewAuthor(name, table string) *Author {
	author := &Author{Name: name, Table: table}
	if user := s.FindUser(name); user != nil {
		author.PasswordHash = user.PasswordHash
		author.OldPasswordHash = user.OldPasswordHash
	}
	return author
}

// isAuthorized is true for nil, which is the author of a node's own commands.
func (s *State) isAuthorized(author *Author) bool {
	if author == nil || (author.Name == "" && len(s.Users) == 0) {
		return true
	}
	user := s.FindUser(author.Name)
	if user == nil || !user.HasPasswordHash(author.PasswordHash) {
		return false
	}
	if author.OldPasswordHash != "" && !user.HasPasswordHash(author.OldPasswordHash) {
		return false
	}
	return strings.EqualFold(user.Rights["*"], "admin") || strings.EqualFold(user.Rights[author.Table], "admin")
}
