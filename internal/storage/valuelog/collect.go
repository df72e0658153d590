package valuelog

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// minMergeCount small files are merged at a time, so a byte is copied once for each fourfold growth of its file.
const minMergeCount = 8

// Census counts the live records of the files that were finished when it began. It is not safe for concurrent use.
type Census struct {
	files  []*file
	usages []fileUsage
	// ends holds those of files, in few cache lines.
	ends []uint64
	// liveCounts holds the number of references to each of files, like fileUsage.liveBytes.
	liveCounts []int64
}

type fileUsage struct {
	isReferenced bool
	liveBytes    int64
}

// CensusPart is a range of IDs, with the garbage that a collection leaves in it.
type CensusPart struct {
	first, end uint64
	KeptBytes  int64
}

// NewCensus covers the files that end at or before end. Collect must receive it before any other rewrite.
func (l *Log) NewCensus(end uint64) *Census { return l.NewPartialCensus(CensusPart{end: end}) }

// NewPartialCensus is NewCensus for the files that end within part.
func (l *Log) NewPartialCensus(part CensusPart) *Census {
	files := *l.files.Load()
	files = files[findFile(files, part.first):findFile(files, part.end)]
	created := &Census{files: files, usages: make([]fileUsage, len(files)), liveCounts: make([]int64, len(files))}
	for _, current := range files {
		created.ends = append(created.ends, current.end)
	}
	return created
}

// AddReference must be called for every record that may still be read. size only guides the choice of files: it is that
// of the record's key and value, or 0 if the record has probably been counted.
func (c *Census) AddReference(id uint64, size int) {
	if c.CoversRecord(id) {
		offset, _ := slices.BinarySearch(c.ends, id+1)
		c.usages[offset].isReferenced = true
		c.usages[offset].liveBytes += int64(size)
		c.liveCounts[offset] += int64(min(size, 1))
	}
}

// CoversRecord reports whether id is in the range of the census's files. Collect asks about no other.
func (c *Census) CoversRecord(id uint64) bool {
	return len(c.files) > 0 && id >= c.files[0].first && id < c.ends[len(c.ends)-1]
}

// OverlapsRange reports whether CoversRecord holds for an ID with first <= ID < end.
func (c *Census) OverlapsRange(first, end uint64) bool {
	return len(c.files) > 0 && max(first, c.files[0].first) < min(end, c.ends[len(c.ends)-1])
}

// SumLiveRecords returns the number of records that were counted.
func (c *Census) SumLiveRecords() (recordCount int64) {
	for _, liveCount := range c.liveCounts {
		recordCount += liveCount
	}
	return recordCount
}

// SplitVictims returns ranges that hold the files that Collect would copy for keptBytes. Each has one file, or at most
// maxLiveCount live records.
func (c *Census) SplitVictims(keptBytes, maxLiveCount int64) (parts []CensusPart) {
	// Both sums begin at the first file of the last part.
	var liveCount, skippedBytes int64
	for offset, isVictim := range c.selectVictims(keptBytes) {
		current := c.files[offset]
		liveCount += c.liveCounts[offset]
		switch {
		case !c.usages[offset].isReferenced:
		case !isVictim:
			skippedBytes += current.byteCount - c.getLiveBytes(offset)
		case len(parts) > 0 && liveCount <= maxLiveCount:
			last := &parts[len(parts)-1]
			last.end, last.KeptBytes = current.end, skippedBytes
		default:
			parts = append(parts, CensusPart{first: current.first, end: current.end})
			liveCount, skippedBytes = c.liveCounts[offset], 0
		}
	}
	return parts
}

// getLiveBytes is at most the file's size, which prefix compression can bring below that of its records.
func (c *Census) getLiveBytes(offset int) int64 {
	return min(c.usages[offset].liveBytes, c.files[offset].byteCount)
}

// SumLiveBytes returns the part of the files that is not garbage.
func (c *Census) SumLiveBytes() (liveBytes int64) {
	for offset := range c.files {
		liveBytes += c.getLiveBytes(offset)
	}
	return liveBytes
}

// selectVictims marks the files that free the most for each byte that they copy, until at most keptBytes of garbage
// are left, and every file that is free to remove.
func (c *Census) selectVictims(keptBytes int64) (isVictim []bool) {
	var offsets []int
	var totalBytes int64
	for offset, current := range c.files {
		if totalBytes += current.byteCount; current.byteCount > 0 {
			offsets = append(offsets, offset)
		}
	}
	getLiveShare := func(offset int) float64 { return float64(c.getLiveBytes(offset)) / float64(c.files[offset].byteCount) }
	slices.SortFunc(offsets, func(a, b int) int { return cmp.Compare(getLiveShare(a), getLiveShare(b)) })
	isVictim = make([]bool, len(c.files))
	maxTotalBytes := c.SumLiveBytes() + keptBytes
	for _, offset := range offsets {
		if totalBytes > maxTotalBytes || !c.usages[offset].isReferenced {
			isVictim[offset] = true
			totalBytes -= c.files[offset].byteCount - c.getLiveBytes(offset)
		}
	}
	return isVictim
}

// RewriteOptions configures Collect and MergeSmallFiles.
type RewriteOptions struct {
	// InputFS opens the files that are copied.
	InputFS vfs.FS
	// FileBytes is the size up to which adjacent files are joined.
	FileBytes int64
}

// Collect rewrites files until about keptBytes of garbage are left. It keeps each record for which mayBeLive returns
// true. No record that the census lacks may be read any more, also after a crash.
//
// Files without a live record go first, because that needs no space. So it can continue on a full disk.
func (l *Log) Collect(
	ctx context.Context, census *Census, mayBeLive func(id uint64) bool, keptBytes int64, options RewriteOptions,
) error {
	type group struct {
		files []*file
		fileUsage
		byteCount int64
	}
	var groups []group
	isVictim := census.selectVictims(keptBytes)
	for offset, current := range census.files {
		if !isVictim[offset] {
			continue
		}
		usage := fileUsage{census.usages[offset].isReferenced, census.getLiveBytes(offset)}
		if last := len(groups) - 1; last < 0 || !isVictim[offset-1] || groups[last].isReferenced != usage.isReferenced ||
			!canJoin(groups[last].files[0], current, groups[last].liveBytes+usage.liveBytes, options) {
			groups = append(groups, group{fileUsage: fileUsage{isReferenced: usage.isReferenced}})
		}
		joined := &groups[len(groups)-1]
		joined.files = append(joined.files, current)
		joined.liveBytes += usage.liveBytes
		joined.byteCount += current.byteCount
	}
	slices.SortStableFunc(groups, func(a, b group) int {
		return cmp.Compare(float64(a.liveBytes)/float64(a.byteCount), float64(b.liveBytes)/float64(b.byteCount))
	})
	for _, selected := range groups {
		keeps := mayBeLive
		if !selected.isReferenced {
			keeps = nil
		}
		if err := l.rewriteFiles(ctx, selected.files, keeps, options); err != nil {
			return err
		}
	}
	return nil
}

// RemoveUnreferenced is Collect for only the files without a live record.
func (l *Log) RemoveUnreferenced(ctx context.Context, census *Census, options RewriteOptions) error {
	const unlimitedBytes = 1 << 62
	return l.Collect(ctx, census, func(uint64) bool { return true }, unlimitedBytes, options)
}

func canJoin(first, last *file, outputBytes int64, options RewriteOptions) bool {
	return outputBytes <= min(options.FileBytes, maxFileBytes) && last.end-first.first <= maxRangeLength
}

// MergeSmallFiles bounds the number of files, which a slow writer and Collect raise. It drops no record.
func (l *Log) MergeSmallFiles(ctx context.Context, options RewriteOptions) error {
	for files := *l.files.Load(); len(files) > 0; {
		count := countMergeable(files, options)
		if count > 0 {
			if err := l.rewriteFiles(ctx, files[:count], func(uint64) bool { return true }, options); err != nil {
				return err
			}
		}
		files = files[max(count, 1):]
	}
	return nil
}

// countMergeable returns the length of the longest prefix of files that is worth a merge, or 0. No file of it has over a
// quarter of its bytes.
func countMergeable(files []*file, options RewriteOptions) (mergeCount int) {
	var totalBytes, largestBytes int64
	for offset, current := range files {
		totalBytes += current.byteCount
		largestBytes = max(largestBytes, current.byteCount)
		if !canJoin(files[0], current, totalBytes, options) {
			break
		}
		if offset+1 >= minMergeCount && 4*largestBytes <= totalBytes {
			mergeCount = offset + 1
		}
	}
	return mergeCount
}

// rewriteFiles replaces adjacent files with as few as hold the records for which keeps returns true. If keeps is nil, no
// record stays, and the files are not read.
func (l *Log) rewriteFiles(ctx context.Context, inputs []*file, keeps func(id uint64) bool, options RewriteOptions) (err error) {
	for len(inputs) > 0 && err == nil {
		inputs, err = l.rewritePrefix(ctx, inputs, keeps, options)
	}
	return err
}

// rewritePrefix writes one file, and returns the inputs that it has not replaced. The bytes written end the file, because a
// census only estimates them: keeps may add a share of the garbage, which can be thousands of times the live bytes.
func (l *Log) rewritePrefix(
	ctx context.Context, inputs []*file, keeps func(id uint64) bool, options RewriteOptions,
) (remaining []*file, err error) {
	newest := slices.MaxFunc(inputs, func(a, b *file) int { return cmp.Compare(a.generation, b.generation) })
	w := l.newFileWriter(inputs[0].first, newest.generation+1, RewriteCategory)
	var key []byte
	copyRecord := func(r *record) error {
		if keeps(r.id) {
			key = append(append(key[:0], r.keyPrefix...), r.keySuffix...)
			w.addRecord(r.id, key, r.value)
		}
		if len(r.keyPrefix) > 0 {
			return nil // The first record of each block is often enough to check.
		}
		return cmp.Or(w.err, ctx.Err())
	}
	for i := 0; i < len(inputs) && keeps != nil && w.err == nil; i++ {
		err := scanFile(options.InputFS, l.getPath(inputs[i].formatName()), &inputs[i].fileInfo, copyRecord)
		if w.err = cmp.Or(w.err, err); w.info.byteCount > min(options.FileBytes, maxFileBytes) {
			inputs, remaining = inputs[:i+1], inputs[i+1:]
		}
	}
	err = w.finishFile(inputs[len(inputs)-1].end)
	for i := 0; i < len(inputs) && err == nil; i++ {
		inputs[i].useMutex.Lock()
		err = errors.Join(l.closeFile(inputs[i]), l.options.FS.Remove(l.getPath(inputs[i].formatName())))
	}
	return remaining, err
}
