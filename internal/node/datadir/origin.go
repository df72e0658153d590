package datadir

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tervola/quorate/internal/node/repair"
	"github.com/tervola/quorate/internal/storage/diskio"
)

const (
	originName    = "origin"
	originVersion = 1
)

// Origin says whose the log and the store are. It outlives the control records, so that a new incarnation can
// keep them. Its file is the CRC-32 of the JSON in 8 hexadecimal digits, a space and the JSON.
type Origin struct {
	Version   int
	ClusterID string
	Name      string
	Lineage   repair.Lineage
	// Generation changes whenever a repair finds that the log is not whole. A log directory has a copy of the Origin,
	// so an image of one disk from before that repair cannot vouch for the other.
	Generation uint64 `json:",omitempty"`
	// HasOtherLog says that the two copies differ in their Generation. Only DetachLog stores it, since it drops one copy.
	HasOtherLog bool `json:",omitempty"`
}

func getOriginPath(root string) string { return filepath.Join(root, currentName, originName) }

func formatChecksum(encoded []byte) []byte {
	return fmt.Appendf(nil, "%08x", crc32.ChecksumIEEE(encoded))
}

func cutChecksum(data []byte) (encoded []byte, isIntact bool) {
	checksum, encoded, _ := bytes.Cut(data, []byte(" "))
	return encoded, bytes.Equal(checksum, formatChecksum(encoded))
}

func getLogOriginPath(root string) string { return filepath.Join(GetLogPath(root), originName) }

// ReadOrigin returns the zero Origin if every copy is absent or damaged.
func (d *Directory) ReadOrigin() (Origin, error) {
	origin, logOrigin, err := d.readOriginCopies()
	switch {
	case err != nil || logOrigin.ClusterID == "":
		return origin, err
	case origin.ClusterID == "":
		return logOrigin, nil
	case origin.ClusterID != logOrigin.ClusterID || origin.Name != logOrigin.Name:
		return Origin{}, fmt.Errorf("%w: %s belongs to node %q of cluster %s, but its log to node %q of cluster %s",
			ErrUnpaired, d.Path, origin.Name, origin.ClusterID, logOrigin.Name, logOrigin.ClusterID)
	}
	origin.HasOtherLog = origin.HasOtherLog || origin.Generation != logOrigin.Generation
	return origin, nil
}

func (d *Directory) readOriginCopies() (origin, logOrigin Origin, err error) {
	isSeparate, err := d.HasSeparateLog()
	if err == nil {
		origin, err = readOrigin(getOriginPath(d.Path))
	}
	if err == nil && isSeparate {
		logOrigin, err = readOrigin(getLogOriginPath(d.Path))
	}
	return origin, logOrigin, err
}

// restoreOriginCopies writes a copy that is absent or damaged, unless the disk is full.
func (d *Directory) restoreOriginCopies() error {
	if isSeparate, err := d.HasSeparateLog(); !isSeparate {
		return err
	}
	origin, logOrigin, err := d.readOriginCopies()
	switch {
	case err != nil || origin.ClusterID == logOrigin.ClusterID:
		return err
	case origin.ClusterID == "":
		origin = logOrigin
	}
	err = d.WriteOrigin(origin)
	if diskio.IsOutOfSpace(err) {
		return nil
	}
	return err
}

func readOrigin(path string) (Origin, error) {
	data, err := diskio.ReadChecksummedFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return Origin{}, err
	}
	return decodeOrigin(data)
}

func decodeOrigin(data []byte) (origin Origin, err error) {
	encoded, isIntact := cutChecksum(data)
	if !isIntact {
		return Origin{}, nil
	}
	if err := json.Unmarshal(encoded, &origin); err != nil || origin.Version != originVersion {
		return Origin{}, fmt.Errorf("file %s has format version %d, but this release reads version %d",
			originName, origin.Version, originVersion)
	}
	return origin, nil
}

// WriteOrigin replaces each copy atomically and durably. The log's has no Lineage, which needs the store too.
func (d *Directory) WriteOrigin(origin Origin) error {
	isSeparate, err := d.HasSeparateLog()
	if err != nil {
		return err
	}
	origin.HasOtherLog = false
	if isSeparate {
		logOrigin := origin
		logOrigin.Lineage = repair.Lineage{}
		if err := writeOrigin(getLogOriginPath(d.Path), logOrigin); err != nil {
			return err
		}
	}
	return writeOrigin(getOriginPath(d.Path), origin)
}

func writeOrigin(path string, origin Origin) error {
	origin.Version = originVersion
	return writeChecksummed(path, origin)
}

func writeChecksummed(path string, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return replaceFile(path, fmt.Appendf(formatChecksum(encoded), " %s", encoded))
}

func replaceFile(path string, data []byte) error {
	file, err := os.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return renameDurably(file.Name(), path)
}

func renameDurably(oldPath, newPath string) error {
	if err := os.Rename(oldPath, newPath); err != nil {
		return err
	}
	return errors.Join(syncDirectory(filepath.Dir(newPath)), syncDirectory(filepath.Dir(oldPath)))
}

func syncDirectory(path string) error { return diskio.SyncDirectory(vfs.Default, path) }

func createDirectory(path string) error { return diskio.CreateDirectory(vfs.Default, path) }
