package batchthread

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// readAttributes returns the settings of the thread on which a new goroutine runs after prepare.
func readAttributes(t *testing.T, prepare func()) (attributes *unix.SchedAttr) {
	result := make(chan error)
	go func() {
		prepare()
		var err error
		attributes, err = unix.SchedGetAttr(0, 0)
		result <- err
	}()
	if err := <-result; err != nil {
		t.Skipf("sched_getattr is unavailable: %v", err)
	}
	return attributes
}

func TestOnlyTheBoundGoroutineGetsTheBatchPolicy(t *testing.T) {
	original := readAttributes(t, func() {})
	if original.Policy != unix.SCHED_NORMAL {
		t.Skipf("the process has scheduling policy %d", original.Policy)
	}
	for range 20 {
		bound := readAttributes(t, BindGoroutine)
		require.EqualValues(t, unix.SCHED_BATCH, bound.Policy)
		require.Equal(t, original.Nice, bound.Nice)
		require.Equal(t, original.Policy, readAttributes(t, func() {}).Policy)
	}
}
