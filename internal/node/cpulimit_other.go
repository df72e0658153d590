//go:build !linux

package node

func readAffinity() (isAllowed func(cpuIndex int) bool) { return func(int) bool { return true } }
