//go:build !linux

package clientlistener

import (
	"errors"
	"time"
)

func setUserTimeout(int, time.Duration) error { return errors.ErrUnsupported }
