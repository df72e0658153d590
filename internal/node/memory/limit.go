package memory

import (
	"cmp"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/tervola/quorate/internal/base/cgroup"
)

// DetectTotalBytes returns the least of the machine's memory, and of the limits of the process's control groups.
func DetectTotalBytes() int64 {
	// Each is 0 if it is unknown or unlimited.
	machineBytes, _ := memlimit.FromSystem()
	groupBytes, _ := memlimit.FromCgroup()
	group := findGroupLimit(cgroup.ListDirectories(cgroup.Unified))
	return cmp.Or(findLeastLimit(int64(machineBytes), int64(groupBytes), group.byteCount), FullSizeBytes)
}

// findLeastLimit ignores the limits that are 0.
func findLeastLimit(limits ...int64) (least int64) {
	for _, limit := range limits {
		if limit > 0 && (least == 0 || limit < least) {
			least = limit
		}
	}
	return least
}

// groupLimit is the memory.max or the memory.high of a control group. Above the second, the kernel stalls the process.
type groupLimit struct {
	directory string
	byteCount int64
}

// findGroupLimit returns the least limit of the groups in directories, or the zero value.
func findGroupLimit(directories []string) (least groupLimit) {
	for _, directory := range directories {
		for _, name := range []string{"memory.max", "memory.high"} {
			text, _ := os.ReadFile(filepath.Join(directory, name))
			byteCount, _ := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64) // "max" gives 0.
			if findLeastLimit(least.byteCount, byteCount) != least.byteCount {
				least = groupLimit{directory, byteCount}
			}
		}
	}
	return least
}
