package kvstore

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble v2.1.7 panics, also in background goroutines, if it cannot sync its directory after moving a marker file, or
// cannot finish the output of a blob file's rewrite. So those files never return an error: they stop the store.

// errEngineFailed reports a failure after which Pebble cannot continue. It says nothing about the stored data.
var errEngineFailed = errors.New("storage engine failed")

// stopEngine never returns. The node learns of the failure from its next Apply or GetFlushedIndex, and stops.
func (h *health) stopEngine(cause string) {
	h.setFailure(fmt.Errorf("%w: %s", errEngineFailed, cause))
	select {}
}

// fatalFile calls stopEngine instead of returning the error of a write.
type fatalFile struct {
	vfs.File
	health *health
}

func (f fatalFile) stopOnError(err error) error {
	if err != nil {
		f.health.stopEngine(err.Error())
	}
	return nil
}

func (f fatalFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	return count, f.stopOnError(err)
}

func (f fatalFile) Sync() error     { return f.stopOnError(f.File.Sync()) }
func (f fatalFile) SyncData() error { return f.stopOnError(f.File.SyncData()) }
func (f fatalFile) Close() error    { return f.stopOnError(f.File.Close()) }

// OpenDir leaves the directory of a checkpoint to recoverMarkerPanic, since its failure need not stop the store.
func (f *pebbleFS) OpenDir(name string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(name)
	if err != nil || name != f.space.directory {
		return directory, err
	}
	return fatalFile{directory, f.health}, nil
}

// recoverMarkerPanic is deferred by a caller of Pebble's Checkpoint, which moves markers while it holds no lock.
func recoverMarkerPanic(result *error) {
	value := recover()
	if err, isError := value.(error); isError && isSystemError(err) {
		*result = classifyError(err)
	} else if value != nil {
		panic(value)
	}
}
