// Package archive keeps a cluster's applied log, and the history of its catalog, in an object store. Applied entries
// are never rolled back and are the same on every node, so any node can continue an archive, across failovers.
// See journal/point-in-time-recovery.md.
//
//	cluster                       the cluster's ID
//	owner/HASH                    an object for the addresses of each data node; absent if only release 0.5.0 has written
//	start                         the position before the first segment; absent if release 0.3.0 began the archive
//	log/00000000012/345/678901    a Segment, named by its first index
//	catalog/00000000000000000042  a Catalog, named by its State.Version
//	catalog/00000000000000000042-dictionaries  the same from another node, with a dictionary that the others lack
//
// Objects are immutable, and a name can be created only once. So several archivers can share an archive: the first to
// write a segment decides where it ends. A segment names its predecessor's last position and a catalog, and a catalog
// names its predecessor, so every missing object before the last segment is noticed.
package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"
)

// Every object, and a node's reply, is: magic | version u8 | body | XXH3 of the preceding bytes, u64.
const (
	magic         = "QRATEARC"
	formatVersion = 1
	// In encryptedFormatVersion the body is an encryption.Envelope.
	encryptedFormatVersion = 2
	headerBytes            = len(magic) + 1
	checksumBytes          = 8
)

var (
	// ErrDamaged reports an object that differs from what was written.
	ErrDamaged = errors.New("the archive is damaged")
	// ErrGap reports log entries or a catalog that the archive lacks.
	ErrGap = errors.New("the archive has a gap")
	// ErrOtherCluster reports an archive and a cluster or a backup that do not belong together.
	ErrOtherCluster = errors.New("the archive belongs to another cluster")
)

// beginObject returns a buffer to which the body is appended.
func beginObject(bodyBytes int) []byte {
	buffer := make([]byte, 0, headerBytes+bodyBytes+checksumBytes)
	return append(append(buffer, magic...), formatVersion)
}

func finishObject(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint64(buffer, xxh3.Hash(buffer))
}

// verifyObject returns the body of data.
func verifyObject(data []byte) ([]byte, error) {
	end := len(data) - checksumBytes
	if end <= len(magic) || !bytes.HasPrefix(data, []byte(magic)) {
		return nil, errors.New("it has no valid header")
	}
	if xxh3.Hash(data[:end]) != binary.LittleEndian.Uint64(data[end:]) {
		return nil, errors.New("it does not match its checksum")
	}
	if version := data[len(magic)]; version != formatVersion && version != encryptedFormatVersion {
		return nil, fmt.Errorf("it has format version %d, but this release reads versions 1 to %d", version,
			encryptedFormatVersion)
	}
	return data[headerBytes:end], nil
}
