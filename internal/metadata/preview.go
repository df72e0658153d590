package metadata

import (
	"cmp"
	"errors"
	"maps"
	"slices"
)

// PreviewCommand returns the state that command would produce, and changes nothing.
func (s *State) PreviewCommand(command Command) (*State, error) {
	next := s.clone()
	err := next.applyCommand(&command)
	if _, isRetryable := errors.AsType[retryableError](err); !isRetryable {
		return next, err
	}
	// Node.Propose repeats the command until the running membership change has ended.
	if member := next.FindMember(cmp.Or(command.RemoveMember, command.DemoteMember)); member != nil {
		member.Leaving = true
		return next, nil
	}
	if member := next.FindMember(command.PromoteMember); member != nil {
		member.Role = RoleReplica
		return next, nil
	}
	if command.AddMember != nil {
		_, err = next.insertMember(command.AddMember)
	}
	return next, err
}

// MayEnlargeCatalog reports whether the command stores text of a user's choice. Revoking a right or a password does not.
func (c *Command) MayEnlargeCatalog() bool {
	grantsRight := c.AlterUser != nil &&
		slices.ContainsFunc(slices.Collect(maps.Values(c.AlterUser.Rights)), func(right string) bool { return right != "" })
	return c.CreateTable != nil || c.AlterTable != nil || c.CreateScope != nil || c.AlterScope != nil ||
		c.CreateUser != nil || grantsRight
}
