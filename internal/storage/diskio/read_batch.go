package diskio

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Read is one read of ReadBatch.
type Read struct {
	File   vfs.File
	Offset int64
	Buffer []byte
	// Err is the result. It is io.ErrUnexpectedEOF if File ends before Buffer is full.
	Err error
}

// errUnread marks a Read between the two passes of ReadBatch.
var errUnread = errors.New("the read is not complete")

// ReadBatch fills the Buffer of each of reads completely, or sets its Err. The reads run in any order. Calls may run
// concurrently. Open the files with vfs.RandomReadsOption, or the kernel reads far more than each Buffer.
//
// A blocking disk read spends most of its CPU time on the thread's sleep and wake-up, and keeps a Go processor meanwhile.
// So the first pass copies what the page cache has, and lets the kernel start reading the rest. The second pass goes
// backward, and usually sleeps only once, because the read that started last tends to end last. Every read that needs
// the disk ends in File.ReadAt, which reports or repeats a failure. A cached read uses only File.Fd.
//
// Direct asynchronous reads are a few microseconds cheaper, but never fill the page cache. See journal/batched-reads.md.
func ReadBatch(reads []Read) {
	canReadCached := true
	for i := range reads {
		read := &reads[i]
		read.Err = errUnread
		if i == len(reads)-1 {
			break // The second pass starts with this read.
		}
		if canReadCached {
			canReadCached = read.readCached()
		}
		if read.Err != nil {
			_ = read.File.Prefetch(read.Offset, int64(len(read.Buffer))) // ReadAt reports an error.
		}
	}
	for i := len(reads) - 1; i >= 0; i-- {
		if reads[i].Err != nil {
			reads[i].readBlocking()
		}
	}
}

func (r *Read) readBlocking() {
	count, err := r.File.ReadAt(r.Buffer, r.Offset)
	switch {
	case count == len(r.Buffer):
		r.Err = nil
	case err == nil || errors.Is(err, io.EOF):
		r.Err = io.ErrUnexpectedEOF
	default:
		r.Err = err
	}
}
