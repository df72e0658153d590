package metadata

import (
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tervola/quorate/internal/api"
)

// maxDroppedUserCount bounds State.DroppedUsers.
const maxDroppedUserCount = 1024

// ErrMissedUserDrop refuses a CreateUser that was prepared before the last drop of its name.
var ErrMissedUserDrop = errors.New("a user with this name was dropped while the command was in progress; repeat it")

// UserIdentity tells a user from the earlier ones with its name. It is zero for a user that was created before
// api.ClusterVersion6 or with its cluster, and for the anonymous one.
// See journal/bugs/f927-recreated-user-inherits-ids.md.
type UserIdentity struct {
	// KeySalt is a random number that enters the keys of the user's requests.
	KeySalt uint64 `json:",omitempty"`
	// CreatedAfter precedes each of the user's writes, and no write of an earlier user with its name.
	CreatedAfter api.Position `json:",omitzero"`
}

// DroppedUser lets an administrator's OUTCOME and CANCEL find the requests of the last user called Name.
type DroppedUser struct {
	Name string
	UserIdentity
}

// Follows reports whether the write at position, under the user's name, belongs to an earlier user.
func (i UserIdentity) Follows(position api.Position) bool {
	return i.CreatedAfter != (api.Position{}) && !i.CreatedAfter.Less(position)
}

// FindUserIdentity returns the identity of the user called name, or else of the last one that was, or else zero.
func (s *State) FindUserIdentity(name string) UserIdentity {
	if name == "" {
		return UserIdentity{}
	}
	if user := s.FindUser(name); user != nil {
		return user.UserIdentity
	}
	if dropped := s.findDroppedUser(name); dropped != nil {
		return dropped.UserIdentity
	}
	return UserIdentity{}
}

func (s *State) findDroppedUser(name string) *DroppedUser {
	return FindElement(s.DroppedUsers, func(dropped *DroppedUser) bool { return dropped.Name == name })
}

// WasUserDropped reports whether a user called name may have been dropped at api.ClusterVersion6 or later.
func (s *State) WasUserDropped(name string) bool {
	return len(s.DroppedUsers) >= maxDroppedUserCount || s.findDroppedUser(name) != nil
}

// newUserIdentity takes Command.CreateUser.
func (s *State) newUserIdentity(created *User) (UserIdentity, error) {
	if s.GetClusterVersion() < api.ClusterVersion6 {
		return UserIdentity{}, nil
	}
	dropped := s.findDroppedUser(created.Name)
	if dropped != nil && (created.CreatedAfter == api.Position{} || created.KeySalt != dropped.KeySalt) {
		return UserIdentity{}, ErrMissedUserDrop
	}
	// The hash has a random salt. The prefix keeps the result apart from the user's credential.
	identity := UserIdentity{KeySalt: xxh3.HashString("identity " + created.PasswordHash), CreatedAfter: created.CreatedAfter}
	// No leader of an earlier epoch learns of this user while it leads.
	if epochStart := (api.Position{Epoch: s.Epoch}); identity.CreatedAfter.Less(epochStart) {
		identity.CreatedAfter = epochStart
	}
	return identity, nil
}

// recordUserDrop keeps the last drop of each name. It never shortens the list, on which WasUserDropped relies.
func (s *State) recordUserDrop(user *User) {
	if s.GetClusterVersion() < api.ClusterVersion6 {
		return
	}
	others := slices.DeleteFunc(slices.Clone(s.DroppedUsers), func(dropped DroppedUser) bool { return dropped.Name == user.Name })
	s.DroppedUsers = append(others[max(len(others)+1-maxDroppedUserCount, 0):], DroppedUser{user.Name, user.UserIdentity})
}
