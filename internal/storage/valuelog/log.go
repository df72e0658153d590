// Package valuelog stores records in immutable files, and finds one by its ID with a single read.
//
// IDs count the appended records, and a record keeps its ID for life. Each file holds the surviving records of one range
// of IDs in order, and the ranges of the files tile [FirstID, GetEnd()). Garbage collection replaces adjacent files with
// one that covers their ranges. That has three consequences:
//
//   - Whoever stores an ID never has to update it, so collection does not write to the store's keys, and cannot race
//     with a writer.
//   - The names of the files describe the whole log, so it has no manifest. A gap in the tiling is a missing file.
//   - Neighbours have about the same age, so old records, which seldom die, are not copied along with young ones.
//
// The package does not know which records are live. Its user tells it with a Census. journal/value-log.md compares this
// layout with the alternatives.
package valuelog

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/tervola/quorate/internal/storage"
)

// FirstID is the ID of a log's first record.
const FirstID = 1

// The categories that a Log passes to vfs.FS.Create.
const (
	AppendCategory  vfs.DiskWriteCategory = "value-log-append"
	RewriteCategory vfs.DiskWriteCategory = "value-log-rewrite"
)

// Options configures Open.
type Options struct {
	FS        vfs.FS
	Directory string
	// MinEnd is an end that the log is known to have reached durably. Open fails with storage.ErrCorrupt below it.
	MinEnd uint64
	// MaxOpenFiles bounds the descriptors of all reads together. Most are for files that stay open once they have been read.
	MaxOpenFiles int
	// ScanMemory, which may be empty, holds the blocks of scans until Close. A scan needs a page for each sorted run.
	ScanMemory []byte
	// MaxIndexBytes bounds the memory of the files' indexes, except for one part in entriesPerGroup.
	MaxIndexBytes int64
	// IsReadOnly keeps the leftovers of a crash.
	IsReadOnly bool
}

// Log is safe for any number of readers, beside one Appender and one caller of Collect and MergeSmallFiles.
type Log struct {
	options Options
	// files is immutable, and ascending by range. mutex serializes its replacement.
	files        atomic.Pointer[[]*file]
	mutex        sync.Mutex
	openCount    atomic.Int64
	descriptors  descriptorShares
	largeReads   *semaphore.Weighted
	getScanCache func() *scanCache
	// indexBytes is the size of the entries in memory.
	indexBytes atomic.Int64
}

// Open ignores the directory's files that lack Extension. It reads no file.
func Open(options Options) (*Log, error) {
	names, err := options.FS.List(options.Directory)
	if err != nil {
		return nil, err
	}
	l := &Log{options: options, getScanCache: sync.OnceValue(func() *scanCache { return newScanCache(options.ScanMemory) })}
	l.descriptors, l.largeReads = divideDescriptors(options.MaxOpenFiles), semaphore.NewWeighted(maxLargeReadBytes)
	files, leftovers := selectFiles(names)
	l.files.Store(&files)
	end := uint64(FirstID)
	for _, current := range files {
		if current.first != end {
			break
		}
		info, err := options.FS.Stat(l.getPath(current.formatName()))
		if err != nil {
			return nil, err
		}
		if info.Size() != current.byteCount {
			return nil, fmt.Errorf("%w: %s has %d bytes", storage.ErrCorrupt, current.formatName(), info.Size())
		}
		end = current.end
	}
	if end < max(l.GetEnd(), options.MinEnd) {
		return nil, fmt.Errorf("%w: %s has no %s file for record %d", storage.ErrCorrupt, options.Directory, Extension, end)
	}
	for i := 0; i < len(leftovers) && !options.IsReadOnly && err == nil; i++ {
		err = options.FS.Remove(l.getPath(leftovers[i]))
	}
	return l, err
}

// selectFiles returns the current files in order. leftovers names unfinished files, and the inputs of finished rewrites.
func selectFiles(names []string) (files []*file, leftovers []string) {
	var candidates []*file
	for _, name := range names {
		if info, isFinished := parseName(name); isFinished {
			candidates = append(candidates, &file{fileInfo: info})
		} else if path.Ext(name) == Extension {
			leftovers = append(leftovers, name)
		}
	}
	// The output of a rewrite starts with its first input, and has a higher generation than all inputs.
	slices.SortFunc(candidates, func(a, b *file) int {
		return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(b.generation, a.generation))
	})
	for _, candidate := range candidates {
		if len(files) > 0 && candidate.end <= files[len(files)-1].end {
			leftovers = append(leftovers, candidate.formatName())
		} else {
			files = append(files, candidate)
		}
	}
	return files, leftovers
}

func (l *Log) getPath(name string) string { return l.options.FS.PathJoin(l.options.Directory, name) }

// GetEnd returns the ID that follows the last finished file.
func (l *Log) GetEnd() uint64 {
	if files := *l.files.Load(); len(files) > 0 {
		return files[len(files)-1].end
	}
	return FirstID
}

// Totals sums up the files, including their garbage.
type Totals struct{ FileCount, RecordCount, ByteCount int64 }

// GetTotals takes time in proportion to the number of files.
func (l *Log) GetTotals() (totals Totals) {
	for _, current := range *l.files.Load() {
		totals.FileCount++
		totals.RecordCount += current.recordCount
		totals.ByteCount += current.byteCount
	}
	return totals
}

// findFile returns the offset of the file whose range includes id, or len(files).
func findFile(files []*file, id uint64) int {
	offset, _ := slices.BinarySearchFunc(files, id, func(candidate *file, id uint64) int {
		if candidate.end <= id {
			return -1
		}
		return 1
	})
	return offset
}

// publishFile replaces the files in the range of added, if there are any.
func (l *Log) publishFile(added *file) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	files := *l.files.Load()
	l.files.Store(new(slices.Concat(files[:findFile(files, added.first)], []*file{added}, files[findFile(files, added.end):])))
}

// LinkFiles makes directory a copy of the log.
func (l *Log) LinkFiles(directory string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, current := range *l.files.Load() {
		name := current.formatName()
		if err := vfs.LinkOrCopy(l.options.FS, l.getPath(name), l.options.FS.PathJoin(directory, name)); err != nil {
			return err
		}
	}
	return nil
}

// Close must not run beside any other call.
func (l *Log) Close() (err error) {
	for _, current := range *l.files.Load() {
		err = errors.Join(err, l.closeFile(current))
	}
	return err
}
