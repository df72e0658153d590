package control

import (
	"errors"
)

// Errors of Node.Propose. Any other error is a validation error: the command had no effect.
var (
	// ErrTimeout leaves the outcome unknown: the command may still take effect, at most once.
	ErrTimeout = errors.New("the control group did not commit the command in time; it may still take effect")
	// ErrUnavailable says that the command was never submitted.
	ErrUnavailable = errors.New("the control group is unavailable; the command was not submitted")
)
