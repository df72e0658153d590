package node

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/tervola/quorate/internal/base/cgroup"
)

func listCPUGroups() []string {
	return slices.Concat(cgroup.ListDirectories(cgroup.Unified), cgroup.ListDirectories("cpu"))
}

// findCPUQuota returns the least quota of the control groups in directories, in cores, or +Inf. GOMAXPROCS rounds it up to
// two cores or more, and ignores it if the variable is set.
func findCPUQuota(directories []string) float64 {
	leastCores := math.Inf(1)
	for _, directory := range directories {
		// Version 2 has both numbers in the first file, and version 1 one in each of the others.
		var text []byte
		for _, name := range []string{"cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"} {
			content, _ := os.ReadFile(filepath.Join(directory, name))
			text = append(text, content...)
		}
		var quota, period int64
		if _, err := fmt.Sscan(string(text), &quota, &period); err == nil && quota > 0 { // No limit is "max" or -1.
			leastCores = min(leastCores, float64(quota)/float64(period))
		}
	}
	return leastCores
}
