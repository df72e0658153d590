package diskio

import (
	"slices"
	"sync/atomic"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// readMechanisms are the candidates for ReadBatch that journal/batched-reads.md compares.
var readMechanisms = []struct {
	name string
	open func(b *testing.B, path string) func([]Read)
}{
	{"ReadBatch", func(*testing.B, string) func([]Read) { return ReadBatch }},
	{"pread", func(*testing.B, string) func([]Read) { return func(reads []Read) { finishReads(listReads(reads)) } }},
	{"nowait", func(*testing.B, string) func([]Read) { return func(reads []Read) { finishReads(tryReads(reads)) } }},
	{"fadvise", func(*testing.B, string) func([]Read) {
		return func(reads []Read) { finishReads(adviseReads(listReads(reads))) }
	}},
	{"fadvise-forward", func(*testing.B, string) func([]Read) {
		return func(reads []Read) {
			for _, read := range adviseReads(listReads(reads)) {
				read.readBlocking()
			}
		}
	}},
	{"nowait-fadvise", func(*testing.B, string) func([]Read) {
		return func(reads []Read) { finishReads(adviseReads(tryReads(reads))) }
	}},
	{"aio-nowait", func(b *testing.B, _ string) func([]Read) {
		q := openTestAIO(b, -1)
		return func(reads []Read) { finishReads(q.runReads(listReads(reads))) }
	}},
	{"aio-direct", func(b *testing.B, path string) func([]Read) {
		q := openTestAIO(b, openDirect(b, path))
		return func(reads []Read) { finishReads(q.runReads(listReads(reads))) }
	}},
	{"nowait-aio-direct", func(b *testing.B, path string) func([]Read) {
		q := openTestAIO(b, openDirect(b, path))
		return func(reads []Read) { finishReads(q.runReads(tryReads(reads))) }
	}},
	{"cachestat-aio-direct", func(b *testing.B, path string) func([]Read) {
		q := openTestAIO(b, openDirect(b, path))
		return func(reads []Read) { finishReads(q.runReads(readCached(reads))) }
	}},
	{"uring", func(b *testing.B, _ string) func([]Read) {
		q := openTestRing(b, -1)
		return func(reads []Read) { finishReads(q.runReads(listReads(reads))) }
	}},
	{"uring-direct", func(b *testing.B, path string) func([]Read) {
		q := openTestRing(b, openDirect(b, path))
		return func(reads []Read) { finishReads(q.runReads(listReads(reads))) }
	}},
}

const testQueueDepth, directSlotBytes, directAlignment = 64, 8 << 10, 512

func listReads(reads []Read) []*Read {
	listed := make([]*Read, len(reads))
	for i := range reads {
		listed[i] = &reads[i]
	}
	return listed
}

func finishReads(reads []*Read) {
	for _, read := range slices.Backward(reads) {
		read.readBlocking()
	}
}

func tryReads(reads []Read) []*Read {
	return slices.DeleteFunc(listReads(reads), func(read *Read) bool {
		count, _ := unix.Preadv2(int(read.File.Fd()), [][]byte{read.Buffer}, read.Offset, unix.RWF_NOWAIT)
		return count == len(read.Buffer)
	})
}

func adviseReads(reads []*Read) []*Read {
	for _, read := range reads {
		_ = unix.Fadvise(int(read.File.Fd()), read.Offset, int64(len(read.Buffer)), unix.FADV_WILLNEED)
	}
	return reads
}

func readCached(reads []Read) []*Read {
	return slices.DeleteFunc(listReads(reads), func(read *Read) bool {
		var status unix.Cachestat_t
		_ = unix.Cachestat(uint(read.File.Fd()), &unix.CachestatRange{Off: uint64(read.Offset), Len: uint64(len(read.Buffer))}, &status, 0)
		isCached := int64(status.Cache) > (read.Offset+int64(len(read.Buffer))-1)/4096-read.Offset/4096
		if isCached {
			read.readBlocking()
		}
		return isCached
	})
}

func openDirect(b *testing.B, path string) int {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_DIRECT, 0)
	require.NoError(b, err)
	b.Cleanup(func() { _ = unix.Close(descriptor) })
	return descriptor
}

func mapTestMemory(b *testing.B, descriptor int, offset int64, size, flags int) []byte {
	memory, err := unix.Mmap(descriptor, offset, size, unix.PROT_READ|unix.PROT_WRITE, flags|unix.MAP_POPULATE)
	require.NoError(b, err)
	b.Cleanup(func() { _ = unix.Munmap(memory) })
	return memory
}

// readTarget directs reads to their own buffers, or to aligned slots if directDescriptor is not negative.
type readTarget struct {
	directDescriptor int
	slots            []byte
}

func newReadTarget(b *testing.B, directDescriptor int) readTarget {
	return readTarget{directDescriptor, mapTestMemory(b, -1, 0, testQueueDepth*directSlotBytes, unix.MAP_PRIVATE|unix.MAP_ANON)}
}

func (t readTarget) prepareRead(slot int, read *Read) (descriptor uint32, address, length uint64, offset int64) {
	if t.directDescriptor < 0 {
		return uint32(read.File.Fd()), uint64(uintptr(unsafe.Pointer(&read.Buffer[0]))), uint64(len(read.Buffer)), read.Offset
	}
	offset = read.Offset &^ (directAlignment - 1)
	end := (read.Offset + int64(len(read.Buffer)) + directAlignment - 1) &^ (directAlignment - 1)
	return uint32(t.directDescriptor), uint64(uintptr(unsafe.Pointer(&t.slots[slot*directSlotBytes]))), uint64(end - offset), offset
}

func (t readTarget) completeRead(slot int, read *Read, count int64) (isComplete bool) {
	if t.directDescriptor >= 0 {
		copy(read.Buffer, t.slots[slot*directSlotBytes+int(read.Offset%directAlignment):])
	}
	return count >= int64(len(read.Buffer))
}

type testAIO struct {
	readTarget
	context  uintptr
	requests [testQueueDepth]testAIORequest
	pointers [testQueueDepth]*testAIORequest
	events   [testQueueDepth]struct{ data, _, result, _ int64 }
}

type testAIORequest struct {
	data            uint64
	_, readFlags    uint32
	_, descriptor   uint32
	address, length uint64
	offset          int64
	_               [2]uint64
}

func openTestAIO(b *testing.B, directDescriptor int) *testAIO {
	q := &testAIO{readTarget: newReadTarget(b, directDescriptor)}
	_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, testQueueDepth, uintptr(unsafe.Pointer(&q.context)), 0)
	require.Zero(b, errno)
	b.Cleanup(func() { _, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, q.context, 0, 0) })
	return q
}

func (q *testAIO) runReads(reads []*Read) (incomplete []*Read) {
	if len(reads) == 0 {
		return nil
	}
	for i, read := range reads {
		r := &q.requests[i]
		r.descriptor, r.address, r.length, r.offset = q.prepareRead(i, read)
		r.data, q.pointers[i] = uint64(i), r
		if q.directDescriptor < 0 {
			r.readFlags = unix.RWF_NOWAIT
		}
	}
	count, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, uintptr(len(reads)), uintptr(unsafe.Pointer(&q.pointers)))
	if errno != 0 {
		return reads
	}
	for count > 0 {
		eventCount, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, q.context, count, count, uintptr(unsafe.Pointer(&q.events)), 0, 0)
		if errno != 0 {
			continue
		}
		count -= eventCount
		for _, event := range q.events[:eventCount] {
			if read := reads[event.data]; !q.completeRead(int(event.data), read, event.result) {
				incomplete = append(incomplete, read)
			}
		}
	}
	return incomplete
}

type testRing struct {
	readTarget
	descriptor                     uintptr
	submissionTail, completionHead *atomic.Uint32
	completionTail                 *atomic.Uint32
	submissions                    *[testQueueDepth]ringSubmission
	completions                    *[2 * testQueueDepth]ringCompletion
}

type ringSubmission struct {
	opcode, descriptor uint32
	offset             int64
	address, length    uint64
	data               uint64
	_                  [3]uint64
}

type ringCompletion struct {
	data      uint64
	result, _ int32
}

func openTestRing(b *testing.B, directDescriptor int) *testRing {
	const cooperativeTaskRun, noSubmissionArray, submissionsOffset = 1 << 8, 1 << 16, 0x10000000
	parameters := struct {
		_, _, flags            uint32
		_                      [7]uint32
		submission, completion [10]uint32
	}{flags: cooperativeTaskRun | noSubmissionArray}
	descriptor, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, testQueueDepth, uintptr(unsafe.Pointer(&parameters)), 0)
	require.Zero(b, errno)
	b.Cleanup(func() { _ = unix.Close(int(descriptor)) })
	rings := mapTestMemory(b, int(descriptor), 0, int(parameters.completion[5])+2*testQueueDepth*16, unix.MAP_SHARED)
	submissions := mapTestMemory(b, int(descriptor), submissionsOffset, testQueueDepth*64, unix.MAP_SHARED)
	getCounter := func(offset uint32) *atomic.Uint32 { return (*atomic.Uint32)(unsafe.Pointer(&rings[offset])) }
	return &testRing{
		readTarget: newReadTarget(b, directDescriptor), descriptor: descriptor, submissionTail: getCounter(parameters.submission[1]),
		completionHead: getCounter(parameters.completion[0]), completionTail: getCounter(parameters.completion[1]),
		submissions: (*[testQueueDepth]ringSubmission)(unsafe.Pointer(&submissions[0])),
		completions: (*[2 * testQueueDepth]ringCompletion)(unsafe.Pointer(&rings[parameters.completion[5]])),
	}
}

func (q *testRing) runReads(reads []*Read) (incomplete []*Read) {
	const opcodeRead, enterGetEvents = 22, 1
	tail, head := q.submissionTail.Load(), q.completionHead.Load()
	for i, read := range reads {
		s := &q.submissions[(tail+uint32(i))%testQueueDepth]
		s.descriptor, s.address, s.length, s.offset = q.prepareRead(i, read)
		s.opcode, s.data = opcodeRead, uint64(i)
	}
	count := uint32(len(reads))
	q.submissionTail.Store(tail + count)
	for submitCount := count; q.completionTail.Load()-head < count; submitCount = 0 {
		_, _, _ = unix.Syscall6(unix.SYS_IO_URING_ENTER, q.descriptor, uintptr(submitCount), uintptr(count), enterGetEvents, 0, 0)
	}
	for i := range count {
		completion := q.completions[(head+i)%(2*testQueueDepth)]
		if read := reads[completion.data]; !q.completeRead(int(completion.data), read, int64(completion.result)) {
			incomplete = append(incomplete, read)
		}
	}
	q.completionHead.Store(head + count)
	return incomplete
}
