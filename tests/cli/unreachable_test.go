package cli_test

import (
	"testing"

	"github.com/tervola/quorate/internal/base/loopback/loopbacktest"
)

// An earlier run of the same command may have committed, so only a generated ID can be denied without a leader.
func TestUnreachableClusterDeniesNoAttemptUnderTheCallersID(t *testing.T) {
	t.Parallel()
	s := shell{t: t, environment: []string{"QUORATE_ADDR=" + loopbacktest.ReserveAddress(t)}}
	s.requireFailure("error: REFUSED cannot connect", "put", "bookings", "k", "v")
	s.requireFailure("error: UNKNOWN id=x ", "put", "bookings", "k", "v", "--id", "x")
	s.requireFailure("error: UNKNOWN id=x ", "delete", "bookings", "k", "--id", "x")
	s.requireFailure("error: UNKNOWN id=x ", "add", "sailings", "k", "1", "--id", "x")
	s.requireFailure("error: UNKNOWN id=x ", "cancel", "x")
}
