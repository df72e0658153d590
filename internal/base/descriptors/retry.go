package descriptors

import (
	"errors"
	"syscall"
	"time"
)

const (
	retryInterval = 5 * time.Millisecond
	// retryTimeout outlasts the timeouts of connections that have not logged in.
	retryTimeout = 30 * time.Second
)

// RetryOpen repeats open while the process or the system has no free descriptor, for up to retryTimeout.
func RetryOpen[File any](open func() (File, error)) (File, error) {
	file, err := open()
	for remaining := retryTimeout; remaining > 0 && IsExhausted(err); remaining -= retryInterval {
		time.Sleep(retryInterval)
		file, err = open()
	}
	return file, err
}

// IsExhausted reports whether err means that no descriptor was free.
func IsExhausted(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}
