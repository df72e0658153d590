package config

import "github.com/KimMachineGun/automemlimit/memlimit"

// GetMemoryBytes returns the limit of the process's control group, or else the machine's memory, or 0 if it is unknown.
func GetMemoryBytes() int64 {
	byteCount, _ := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	return int64(byteCount)
}
