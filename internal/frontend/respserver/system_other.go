//go:build !linux

package respserver

import (
	"errors"
	"runtime"
	"time"
)

// pollSet does not exist without epoll: every connection keeps its own goroutine.
type pollSet struct{}

func newPollSet() (*pollSet, error)      { return nil, errors.ErrUnsupported }
func (*pollSet) addDescriptor(int) error { return errors.ErrUnsupported }
func (*pollSet) wakeDescriptor(int)      {}
func (*pollSet) removeDescriptor(int)    {}
func (*pollSet) waitForInput(int) []int  { return nil }
func (*pollSet) sleep(time.Duration)     {}
func (*pollSet) interruptWait()          {}
func (*pollSet) close()                  {}

func countAllowedCores() int { return runtime.NumCPU() }
