package memory

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"github.com/tervola/quorate/internal/base/cgroup"
)

// The files stay open, so that a measurement needs no free descriptor. One that the system lacks is nil.
var (
	getStatusFile = sync.OnceValue(func() *os.File {
		file, _ := os.Open("/proc/self/status")
		return file
	})
	getLimitingGroup = sync.OnceValues(func() (limitBytes int64, statistics *os.File) {
		group := findGroupLimit(cgroup.ListDirectories(cgroup.Unified))
		if group.directory != "" {
			statistics, _ = os.Open(filepath.Join(group.directory, "memory.stat"))
		}
		return group.byteCount, statistics
	})
)

// MeasureUsedBytes returns the process's resident and swapped memory without that of files, which the kernel can reclaim.
// It is 0 on systems other than Linux.
func MeasureUsedBytes() int64 { return sumFields(getStatusFile(), "RssAnon:", "VmSwap:") << 10 }

// MeasureUsedBytes adds the socket buffers if the budget is the limit of a control group of version 2, which is charged
// for them. Under a smaller budget, they may be those of other processes.
func (b Budget) MeasureUsedBytes() int64 {
	if limitBytes, statistics := getLimitingGroup(); limitBytes == b.TotalBytes {
		return MeasureUsedBytes() + sumFields(statistics, "sock ")
	}
	return MeasureUsedBytes()
}

// sumFields adds the number that follows each of prefixes at the start of a line of file.
func sumFields(file *os.File, prefixes ...string) (sum int64) {
	var buffer [8 << 10]byte
	count, _ := file.ReadAt(buffer[:], 0) // It ends with io.EOF, or reads nothing from a nil file.
	for line := range bytes.Lines(buffer[:count]) {
		for _, prefix := range prefixes {
			if rest, isFound := bytes.CutPrefix(line, []byte(prefix)); isFound {
				value, _ := strconv.ParseInt(string(bytes.Trim(rest, " \t\nkB")), 10, 64)
				sum += value
			}
		}
	}
	return sum
}
