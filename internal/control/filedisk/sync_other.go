//go:build !linux

package filedisk

import "os"

func syncData(file *os.File) error { return file.Sync() }
