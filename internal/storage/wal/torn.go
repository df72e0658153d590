package wal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage/diskio"
)

// Recovery cannot tell a torn append, which was never confirmed, from damage to the last synced one. But it can tell
// both from a log that simply ends, as long as anything identifies the record. That trace is out of reach after the
// next append, so an empty file keeps it until the cluster has accounted for the entries that may be missing. The
// file's number is the epoch of the last valid position.

// recoverTornEpoch sets l.tornEpoch. It must precede the recycling of unused, the files outside the chain.
func (l *Log) recoverTornEpoch(markedEpochs []uint64, unused []*segment) error {
	if len(markedEpochs) > 0 {
		l.tornEpoch = slices.Min(markedEpochs)
	}
	tail := l.getTail()
	epoch := max(tail.last.Epoch, 1)
	isTorn, err := l.hasTornAppend(unused)
	if err != nil || !isTorn || (l.tornEpoch != 0 && l.tornEpoch <= epoch) {
		return err
	}
	l.tornEpoch = epoch
	d := l.directory
	file, err := d.openForWriting(d.getPath(epoch, tornExtension))
	if err == nil {
		err = errors.Join(file.Sync(), file.Close(), diskio.SyncDirectory(d.fs, d.path))
	}
	if diskio.IsOutOfSpace(err) {
		return nil // A log must open on a full disk. This process still reports the epoch.
	}
	return err
}

// hasTornAppend examines the block after the tail's end, and the first one of each later file.
func (l *Log) hasTornAppend(unused []*segment) (isTorn bool, err error) {
	tail := l.getTail()
	if tail.sequence != 0 {
		isTorn, err = l.hasTornRecord(tail, tail.end)
	}
	for _, file := range unused {
		if !isTorn && err == nil && file.sequence > tail.sequence {
			isTorn, err = l.hasTornRecord(file, blockBytes)
		}
	}
	return isTorn, err
}

// hasTornRecord reports whether the invalid record at offset still shows that it continued the tail: by its header's
// checksum or a later one, by the position in its header, or by its first frame. An unreadable block may have been one.
func (l *Log) hasTornRecord(file *segment, offset int64) (bool, error) {
	tail := l.getTail()
	reader, err := l.directory.openReader(file.path, file.fileBytes)
	if err != nil {
		return false, err
	}
	defer reader.close()
	size := min(max(int(file.fileBytes-offset), 0), recordHeaderBytes+logentry.MaxFrameBytes)
	record, err := reader.readBytes(offset, roundUpToBlock(size))
	if err != nil || len(record) < blockBytes {
		return file.hasDiscardedRecord, err
	}
	if slices.Contains(reader.unreadableOffsets, offset) {
		return true, nil
	}
	if _, _, err := reader.readRecord(file, offset); err == nil {
		return false, fmt.Errorf("offset %d of %s was unreadable at first, and is intact now: start again", offset, file.path)
	}
	header := slices.Clone(record[:recordHeaderBytes])
	setPrecedingPosition(header, tail.last)
	restored, isValid := parseRecordHeader(header, file.salt, offset)
	if file.hasDiscardedRecord || (isValid && restored.payloadBytes > 0) {
		return true, nil
	}
	// The other signs have no salt. After a truncation, which leaves an empty tail, they also match a removed
	// record in a recycled file.
	hasPayload := slices.Max(record[recordHeaderBytes:blockBytes]) != 0
	if tail.last == tail.base || !hasPayload {
		return false, nil
	}
	frame, frameErr := logentry.ParseFrame(record[recordHeaderBytes:])
	hasNextFrame := frameErr == nil && frame.FirstIndex == tail.last.Index+1 && frame.Epoch >= tail.last.Epoch
	return hasNextFrame || getPrecedingPosition(record) == tail.last, nil
}

// ClearTornEpoch implements storage.Log.
func (l *Log) ClearTornEpoch() error {
	if l.failure != nil {
		return l.failure
	}
	l.mutex.Lock()
	l.tornEpoch = 0
	l.mutex.Unlock()
	d := l.directory
	files, err := d.listFiles()
	for _, epoch := range files[tornExtension] {
		err = errors.Join(err, d.removeDurably(d.getPath(epoch, tornExtension)))
	}
	return l.recordFailure("clear the torn epoch of", err)
}
