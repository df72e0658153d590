//go:build !linux

package kvstore

func populateHugePages([]byte) {}
