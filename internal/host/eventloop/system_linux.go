package eventloop

import (
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

const bootClockID = unix.CLOCK_BOOTTIME

// ReadBootID identifies the boot from which ReadUptime counts. It returns "" if the system does not say.
func ReadBootID() string {
	content, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(content))
}
