package storage

import (
	"io"

	"github.com/tervola/quorate/internal/api"
)

// CheckpointFile is one file of a checkpoint. Name has no directory part.
type CheckpointFile struct {
	Name string
	Size int64
	// ModifiedUnixNanos is 0 unless the file is immutable. Files of one source are equal if all three fields are.
	ModifiedUnixNanos int64
}

// ByteRange is a part of a checkpoint's stream.
type ByteRange struct{ Offset, Size int64 }

// Manifest describes a checkpoint. The checkpoint's stream is the concatenation of its files.
type Manifest struct {
	// ID distinguishes checkpoints whose other fields are equal.
	ID      uint64
	Applied api.Position
	// Source is the node that has the checkpoint. The receiver sets it.
	Source api.NodeID
	// Files have distinct names.
	Files []CheckpointFile
}

// GetSize returns the length of the checkpoint's stream.
func (m *Manifest) GetSize() (size int64) {
	for _, file := range m.Files {
		size += file.Size
	}
	return size
}

// CountFilesBefore returns how many files end at or before offset in the stream, and where the last of them ends.
func (m *Manifest) CountFilesBefore(offset int64) (fileCount int, endOffset int64) {
	for fileCount < len(m.Files) && endOffset+m.Files[fileCount].Size <= offset {
		endOffset += m.Files[fileCount].Size
		fileCount++
	}
	return fileCount, endOffset
}

// Checkpoint is an immutable copy of a store. It does not survive a restart.
type Checkpoint interface {
	// ReadAt reads the stream. Calls may run concurrently.
	io.ReaderAt
	// Close deletes the checkpoint.
	io.Closer
	// GetManifest does not block.
	GetManifest() Manifest
	// ReleaseFiles deletes the first fileCount files. The result of a read of them, also of one in progress, is then
	// undefined. Its calls are serialized by the caller.
	ReleaseFiles(fileCount int) error
}

// Installer stages a checkpoint's stream beside the store. Its calls are serialized by the caller.
type Installer interface {
	// Write takes the next bytes of the missing ranges. An error wraps ErrDiskFull if that is its cause.
	io.Writer
	// Close keeps the staged stream, unless Commit was called, for a later BeginInstall.
	io.Closer
	// ListMissing returns the ranges that are not staged, in order. None is empty.
	ListMissing() []ByteRange
	// Commit durably replaces the store's contents with the complete stream, and drops spilled entries.
	// It is serialized with Apply. A crash leaves the old or the new contents. An error wraps
	// ErrCorrupt only if the store is no longer usable; any other error leaves the old contents.
	Commit() error
}

// Checkpointer copies a store to another node.
type Checkpointer interface {
	// CreateCheckpoint returns a checkpoint that includes every frame applied before the call. id must
	// differ from that of every other checkpoint in the cluster.
	CreateCheckpoint(id uint64) (Checkpoint, error)
	// BeginInstall validates manifest. It keeps the staged files that manifest has too, also from an earlier
	// checkpoint or before a restart, and discards the others. At most one Installer is open at a time.
	BeginInstall(manifest Manifest) (Installer, error)
	// GetStaged returns the Manifest.Source and the size of the complete staged files, or api.NoNode and 0. It does not
	// block.
	GetStaged() (source api.NodeID, byteCount int64)
}
