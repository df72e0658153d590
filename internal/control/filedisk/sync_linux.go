package filedisk

import (
	"os"

	"golang.org/x/sys/unix"
)

// syncData skips the modification time, whose journal commit would wait for the data path's writes.
func syncData(file *os.File) error { return unix.Fdatasync(int(file.Fd())) }
