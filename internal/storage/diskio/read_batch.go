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

// ReadBatch fills the Buffer of each of reads completely, or sets its Err. The reads run in any order. Calls may run
// concurrently.
func ReadBatch(reads []Read) {
	for i := range reads {
		reads[i].readBlocking()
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
