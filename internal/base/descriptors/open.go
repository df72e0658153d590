package descriptors

import "os"

// CountOpen returns the number of the process's open files. It needs Linux.
func CountOpen() (int, error) {
	directory, err := os.Open("/proc/self/fd")
	if err != nil {
		return 0, err
	}
	defer directory.Close()
	names, err := directory.Readdirnames(0)
	return len(names), err
}
