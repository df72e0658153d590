//go:build !linux

package wal

import "github.com/cockroachdb/pebble/v2/vfs"

func enableDirectIO(vfs.File) error { return nil }

func dropCleanPages(vfs.File) error { return nil }

func writeDurably(file vfs.File, data []byte, offset int64) error {
	return writeThenSync(file, data, offset)
}
