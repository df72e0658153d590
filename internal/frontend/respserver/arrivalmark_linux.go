package respserver

import (
	"errors"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const arrivalMarkBytes = 8

// readSystemClock returns nanoseconds on a clock that the machine's processes share.
func readSystemClock() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // Every supported kernel has this clock.
	return now.Nano()
}

func createArrivalTable() (table *arrivalTable, err error) {
	const name, byteCount = "quorate-arrival-marks", arrivalMarkCount * arrivalMarkBytes
	descriptor, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), name)
	if err = file.Truncate(byteCount); err == nil {
		table, err = mapArrivalTable(file, byteCount)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return table, nil
}

func mapArrivalTable(file *os.File, byteCount int) (*arrivalTable, error) {
	memory, err := unix.Mmap(int(file.Fd()), 0, byteCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	first := (*atomic.Int64)(unsafe.Pointer(unsafe.SliceData(memory)))
	return &arrivalTable{file: file, memory: memory, marks: unsafe.Slice(first, byteCount/arrivalMarkBytes)}, nil
}

func (t *arrivalTable) close() {
	_, _ = unix.Munmap(t.memory), t.file.Close() // Neither fails for an open table.
}
