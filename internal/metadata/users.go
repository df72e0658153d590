package metadata

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/tervola/quorate/internal/api"
)

const (
	maxPasswordHashBytes = 512
	// MaxUserCount applies from cluster version 5 on. Release 0.4.0 refuses the users beyond maxVersion4UserCount.
	MaxUserCount, maxVersion4UserCount = 4096, 256
)

// FindUser returns nil if no user is called name. Every request calls it, so it tries a binary search first. That fails
// for an unknown name, and may fail among the at most maxVersion4UserCount users of a state that is not sorted.
func (s *State) FindUser(name string) *User {
	if i := sort.Search(len(s.Users), func(i int) bool { return s.Users[i].Name >= name }); i < len(s.Users) &&
		s.Users[i].Name == name {
		return &s.Users[i]
	}
	return FindElement(s.Users, func(u *User) bool { return u.Name == name })
}

// SortUsers makes FindUser fast. s must not have been published.
func (s *State) SortUsers() {
	slices.SortFunc(s.Users, func(a, b User) int { return strings.Compare(a.Name, b.Name) })
}

// PasswordChange says what Command.AlterUser does with a user's passwords.
type PasswordChange uint8

const (
	// ReplacePasswords makes a PasswordHash that is not empty the only one.
	ReplacePasswords PasswordChange = iota
	// AddPassword keeps the present password as the old one.
	AddPassword
	// DropOldPassword ignores PasswordHash.
	DropOldPassword
)

// HasPasswordHash reports whether hash is that of the user's password, or of the old one.
func (u *User) HasPasswordHash(hash string) bool {
	return hash == u.PasswordHash || (hash != "" && hash == u.OldPasswordHash)
}

// ListPasswordHashes returns one or two hashes, the old one last.
func (u *User) ListPasswordHashes() []string {
	if u.OldPasswordHash == "" {
		return []string{u.PasswordHash}
	}
	return []string{u.PasswordHash, u.OldPasswordHash}
}

func (u *User) changePassword(change PasswordChange, hash string) error {
	switch {
	case change == DropOldPassword && u.OldPasswordHash == "":
		return fmt.Errorf("user %q has no old password", u.Name)
	case change == DropOldPassword:
		u.OldPasswordHash = ""
	case hash == "" || hash == u.PasswordHash:
	case change == AddPassword && u.OldPasswordHash != "":
		return fmt.Errorf("user %q already has two passwords; drop the old one first", u.Name)
	case change == AddPassword:
		u.OldPasswordHash = u.PasswordHash
		u.PasswordHash = hash
	default:
		u.PasswordHash = hash
		u.OldPasswordHash = ""
	}
	return nil
}

func (s *State) createUser(user *User) error {
	isVersion5, limit := s.GetClusterVersion() >= api.ClusterVersion5, maxVersion4UserCount
	if isVersion5 {
		limit = MaxUserCount
	}
	if err := validateCreation("user", user.Name, s.FindUser(user.Name) != nil, len(s.Users), limit); err != nil {
		return err
	}
	identity, err := s.newUserIdentity(user)
	if err != nil {
		return err
	}
	s.Users = append(s.Users, User{Name: user.Name, UserIdentity: identity})
	if isVersion5 {
		s.SortUsers()
	}
	return s.alterUser(user, ReplacePasswords)
}

func (s *State) alterUser(change *User, passwordChange PasswordChange) error {
	return s.changeUser(change.Name, func(user *User) error {
		if err := user.changePassword(passwordChange, change.PasswordHash); err != nil {
			return err
		}
		if size := len(user.PasswordHash); size == 0 || size > maxPasswordHashBytes {
			return fmt.Errorf("the password hash of user %q has %d bytes, expected 1 to %d", user.Name, size,
				maxPasswordHashBytes)
		}
		rights := map[string]string{}
		maps.Copy(rights, user.Rights)
		for _, table := range slices.Sorted(maps.Keys(change.Rights)) {
			if err := validateName("table", table); err != nil && table != "*" {
				return err
			}
			switch right := change.Rights[table]; right {
			case "":
				delete(rights, table)
			case "read", "write", "admin":
				rights[table] = right
			default:
				return fmt.Errorf("invalid right %.32q on table %q: expected read, write or admin", right, table)
			}
		}
		if len(rights) > maxRightCount {
			return fmt.Errorf("user %q would have rights on %d tables; the limit is %d", user.Name, len(rights), maxRightCount)
		}
		user.Rights = rights
		return nil
	})
}

func (s *State) resetPassword(reset *User) error {
	id := xxh3.HashString(reset.PasswordHash) // The hash has a random salt.
	switch user := s.FindUser(reset.Name); {
	case user == nil || user.Rights["*"] != "admin":
		return fmt.Errorf("%q is no longer a user with the admin right on \"*\"", reset.Name)
	case slices.Contains(s.PasswordResets, id) && user.PasswordHash == reset.PasswordHash:
		return nil
	case slices.Contains(s.PasswordResets, id):
		return fmt.Errorf("this reset has already taken effect, and the password of user %q has changed since", reset.Name)
	}
	s.PasswordResets = append(slices.Clip(s.PasswordResets), id)
	return s.alterUser(&User{Name: reset.Name, PasswordHash: reset.PasswordHash}, ReplacePasswords)
}

func (s *State) dropUser(name string) error {
	return s.changeUser(name, func(user *User) error {
		s.recordUserDrop(user)
		s.Users = slices.DeleteFunc(s.Users, func(u User) bool { return u.Name == name })
		return nil
	})
}

// changeUser applies change to a user, and refuses it if it would leave the cluster without an administrator.
func (s *State) changeUser(name string, change func(*User) error) error {
	user := s.FindUser(name)
	if user == nil {
		return NewUnknownError("user", name)
	}
	isAdministrator := func(u User) bool { return u.Rights["*"] == "admin" }
	wasAdministrator := isAdministrator(*user)
	if err := change(user); err != nil {
		return err
	}
	if wasAdministrator && !slices.ContainsFunc(s.Users, isAdministrator) {
		return fmt.Errorf("user %q is the last one with the admin right on \"*\"; create another first", name)
	}
	return nil
}
