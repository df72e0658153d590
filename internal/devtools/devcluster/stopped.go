package devcluster

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const pauseTimeout = time.Second

// waitUntilStopped waits for a SIGSTOP to take effect. Until one thread has taken the signal, the others run on,
// and can serve a request that was sent after the pause. Without /proc it returns at once.
func (p *process) waitUntilStopped() {
	for deadline := time.Now().Add(pauseTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", p.Pid)) // The pattern is valid.
		if !slices.ContainsFunc(paths, isThreadRunnable) {
			return
		}
	}
}

// isThreadRunnable is false for a thread in disk I/O, which stops before it leaves the kernel.
func isThreadRunnable(statPath string) bool {
	stat, _ := os.ReadFile(statPath) // A thread that has exited has no state.
	fields := stat[bytes.LastIndexByte(stat, ')')+1:]
	return bytes.HasPrefix(fields, []byte(" R")) || bytes.HasPrefix(fields, []byte(" S"))
}
