package backup

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tervola/quorate/internal/storage/diskio"
)

// The files of a backup directory. The checksum file is written last, in the format of sha256sum.
const (
	// In checkpointFormatVersion, of release 0.1.0, store.data is the stream of a store checkpoint.
	checkpointFormatVersion = 1
	formatVersion           = 2
	dataName                = "store.data"
	manifestName            = "manifest.json"
	checksumsName           = "SHA256SUMS"
)

// ErrDamaged reports a backup that is incomplete or differs from what was written.
var ErrDamaged = errors.New("the backup is damaged or incomplete")

// Manifest describes a backup.
type Manifest struct {
	FormatVersion int       `json:"format_version"`
	CreatedAt     time.Time `json:"created_at"`
	DataSHA256    string    `json:"data_sha256"`
	Description
}

const unknownSize = -1

// ProgressFunc returns a writer that observes the totalBytes of one copy, which may be unknownSize.
type ProgressFunc func(totalBytes int64) io.Writer

func (p ProgressFunc) startCopy(totalBytes int64) io.Writer {
	if p == nil {
		return io.Discard
	}
	return p(totalBytes)
}

func (m *Manifest) formatChecksums(encoded []byte) string {
	return fmt.Sprintf("%x  %s\n%s  %s\n", sha256.Sum256(encoded), manifestName, m.DataSHA256, dataName)
}

func (m *Manifest) save(directory string) error {
	encoded, err := json.MarshalIndent(m, "", "  ")
	for _, file := range [][2]string{{manifestName, string(encoded)}, {checksumsName, m.formatChecksums(encoded)}} {
		if err == nil {
			err = createFile(directory, file[0], func(output io.Writer) error {
				_, err := io.WriteString(output, file[1])
				return err
			})
		}
	}
	return err
}

// createFile durably creates a file that only its owner can read, since a backup holds password hashes.
func createFile(directory, name string, write func(io.Writer) error) error {
	file, err := os.OpenFile(filepath.Join(directory, name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(write(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	return diskio.SyncDirectory(vfs.Default, directory)
}

// ReadManifest reads and verifies the manifest of the backup in directory, but not its data.
func ReadManifest(directory string) (*Manifest, error) {
	encoded, manifestErr := os.ReadFile(filepath.Join(directory, manifestName))
	checksums, err := os.ReadFile(filepath.Join(directory, checksumsName))
	if err = errors.Join(manifestErr, err); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return decodeManifest(encoded, string(checksums))
}

func decodeManifest(encoded []byte, checksums string) (*Manifest, error) {
	m := &Manifest{}
	switch err := json.Unmarshal(encoded, m); {
	case err != nil:
		return nil, fmt.Errorf("%w: %s: %w", ErrDamaged, manifestName, err)
	case !slices.Equal(strings.Fields(checksums), strings.Fields(m.formatChecksums(encoded))):
		return nil, fmt.Errorf("%w: %s does not match %s", ErrDamaged, manifestName, checksumsName)
	case m.FormatVersion < checkpointFormatVersion || m.FormatVersion > formatVersion:
		return nil, fmt.Errorf("the backup has format version %d, but this release reads versions 1 to %d",
			m.FormatVersion, formatVersion)
	case m.State == nil:
		return nil, fmt.Errorf("%w: %s has no state", ErrDamaged, manifestName)
	}
	return m, nil
}

// fillDirectory runs fill on a directory that is absent or empty, and empties it again if fill fails.
func fillDirectory(directory string, fill func() error) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	listEntries := func() ([]os.DirEntry, error) {
		entries, err := os.ReadDir(directory)
		return slices.DeleteFunc(entries, func(e os.DirEntry) bool { return e.Name() == "lost+found" }), err
	}
	// The marker excludes a concurrent run, whose files the cleanup would otherwise delete.
	marker := filepath.Join(directory, "incomplete")
	if err := os.Mkdir(marker, 0o700); err != nil {
		return fmt.Errorf("directory %s is in use, or holds an interrupted copy: %w", directory, err)
	}
	if entries, err := listEntries(); err != nil || len(entries) > 1 {
		return errors.Join(fmt.Errorf("directory %s is not empty", directory), err, os.Remove(marker))
	}
	err := fill()
	if err != nil {
		entries, _ := listEntries()
		for _, created := range entries {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, created.Name())))
		}
	}
	return errors.Join(err, os.RemoveAll(marker))
}
