package node

import "golang.org/x/sys/unix"

// readAffinity returns whether the process may run on a CPU.
func readAffinity() (isAllowed func(cpuIndex int) bool) {
	var cpus unix.CPUSet
	err := unix.SchedGetaffinity(unix.Getpid(), &cpus) // It fails on a machine with more CPUs than the set has bits.
	return func(cpuIndex int) bool { return err != nil || cpus.IsSet(cpuIndex) }
}
