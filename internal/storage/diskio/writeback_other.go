//go:build !linux

package diskio

import "github.com/cockroachdb/pebble/v2/vfs"

func startWriteback(vfs.File, int64, int64) error { return nil }

func finishWriteback(vfs.File, int64, int64) error { return nil }
