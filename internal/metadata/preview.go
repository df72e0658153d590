package metadata

import "errors"

// PreviewCommand returns the state that command would produce, and changes nothing.
func (s *State) PreviewCommand(command Command) (*State, error) {
	next := s.clone()
	err := next.applyCommand(&command)
	if _, isRetryable := errors.AsType[retryableError](err); isRetryable && command.RemoveMember != "" {
		// Node.Propose repeats the command until the running membership change has ended.
		next.FindMember(command.RemoveMember).Leaving = true
		return next, nil
	}
	return next, err
}
