//go:build !linux

package frontend

import "errors"

// pollSet does not exist without epoll: every connection keeps its own goroutine.
type pollSet struct{}

func newPollSet() (*pollSet, error)      { return nil, errors.ErrUnsupported }
func (*pollSet) addDescriptor(int) error { return errors.ErrUnsupported }
func (*pollSet) removeDescriptor(int)    {}
func (*pollSet) waitForInput() []int     { return nil }
func (*pollSet) interruptWait()          {}
func (*pollSet) close()                  {}
