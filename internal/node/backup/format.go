package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/storage/encryption"
	"github.com/tervola/quorate/internal/storage/objectstore"
)

// The objects of a backup, beside its parts. The checksums are written last, in the format of sha256sum.
const (
	// In checkpointFormatVersion, of release 0.1.0, dataName is the stream of a store checkpoint.
	checkpointFormatVersion = 1
	// In streamFormatVersion, of release 0.2.0, dataName is the only part, and has any size.
	streamFormatVersion = 2
	formatVersion       = 3
	// encryptedFormatVersion is that of a manifest with Encrypted. The manifest inside has formatVersion.
	encryptedFormatVersion = 4
	dataName               = "store.data"
	manifestName           = "manifest.json"
	checksumsName          = "SHA256SUMS"
)

// ErrDamaged reports a backup that is incomplete or differs from what was written.
var ErrDamaged = errors.New("the backup is damaged or incomplete")

func newDamageError(store *objectstore.Store, name, format string, arguments ...any) error {
	return fmt.Errorf("%w: %s %s", ErrDamaged, store.FormatName(name), fmt.Sprintf(format, arguments...))
}

// Manifest describes a backup.
type Manifest struct {
	FormatVersion int       `json:"format_version"`
	CreatedAt     time.Time `json:"created_at"`
	// DataSHA256 is the checksum of dataName.
	DataSHA256 string `json:"data_sha256,omitempty"`
	// Base is nil for a full backup.
	Base *BaseReference `json:"base,omitempty"`
	Description
	// IsResumed says that Create has continued the snapshot of an interrupted run.
	IsResumed bool `json:"-"`
	// Encrypted, unless nil, holds the whole manifest, of which the other fields are then a summary.
	Encrypted *encryption.Envelope `json:"encrypted,omitempty"`
}

// BaseReference names the backup that has the unchanged rows of an incremental one.
type BaseReference struct {
	// Name is the last element of its location. The two backups have the same parent.
	Name     string       `json:"name"`
	Position api.Position `json:"position"`
}

// GetTime returns the time of the backup's last entry or, for an earlier release, when the backup began.
func (m *Manifest) GetTime() time.Time {
	if m.LogTime.IsZero() {
		return m.CreatedAt
	}
	return m.LogTime
}

func (m *Manifest) formatChecksums(encoded []byte) []byte {
	checksums := fmt.Appendf(nil, "%x  %s\n", sha256.Sum256(encoded), manifestName)
	if m.FormatVersion <= streamFormatVersion {
		return fmt.Appendf(checksums, "%s  %s\n", m.DataSHA256, dataName)
	}
	for _, file := range m.Checkpoint.Files {
		parsed, _ := parsePartName(file.Name)
		checksums = fmt.Appendf(checksums, "%x  %s\n", parsed.checksum, file.Name)
	}
	return checksums
}

func (m *Manifest) save(ctx context.Context, store *objectstore.Store) error {
	encoded, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	if err := ensureObject(ctx, store, manifestName, encoded); err != nil {
		return err
	}
	return ensureObject(ctx, store, checksumsName, m.formatChecksums(encoded))
}

// ensureObject accepts an existing object with the same data: an S3 write whose reply is lost finds its own.
func ensureObject(ctx context.Context, store *objectstore.Store, name string, data []byte) error {
	err := store.CreateObject(ctx, name, data)
	if errors.Is(err, fs.ErrExist) {
		if stored, readErr := store.ReadObject(ctx, name); readErr != nil || bytes.Equal(stored, data) {
			return readErr
		}
	}
	return err
}

// readObject reports a missing object as damage.
func readObject(ctx context.Context, store *objectstore.Store, name string) ([]byte, error) {
	data, err := store.ReadObject(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, newDamageError(store, name, "is missing")
	}
	return data, err
}

func readManifest(ctx context.Context, store *objectstore.Store) (*Manifest, error) {
	encoded, err := readObject(ctx, store, manifestName)
	if err != nil {
		return nil, err
	}
	checksums, err := readObject(ctx, store, checksumsName)
	if errors.Is(err, ErrDamaged) {
		var name string
		if name, err = findChecksumsName(ctx, store); err == nil {
			checksums, err = readObject(ctx, store, name)
		}
	}
	if err != nil {
		return nil, err
	}
	return decodeManifest(store, encoded, string(checksums))
}

func decodeManifest(store *objectstore.Store, encoded []byte, checksums string) (*Manifest, error) {
	m := &Manifest{}
	lines := strings.Fields(checksums)
	switch err := json.Unmarshal(encoded, m); {
	case len(lines) == 0 || lines[0] != fmt.Sprintf("%x", sha256.Sum256(encoded)):
		return nil, newDamageError(store, manifestName, "does not match %s", checksumsName)
	case m.FormatVersion < checkpointFormatVersion || m.FormatVersion > encryptedFormatVersion:
		return nil, fmt.Errorf("backup %s has format version %d, but this release reads versions 1 to %d",
			store, m.FormatVersion, encryptedFormatVersion)
	case err != nil:
		return nil, newDamageError(store, manifestName, "is invalid: %v", err)
	case m.State == nil:
		return nil, newDamageError(store, manifestName, "has no state")
	case (m.FormatVersion == encryptedFormatVersion) != (m.Encrypted != nil):
		return nil, newDamageError(store, manifestName, "does not match its format version %d", m.FormatVersion)
	case !slices.Equal(lines, strings.Fields(string(m.formatChecksums(encoded)))):
		return nil, newDamageError(store, checksumsName, "does not match %s", manifestName)
	}
	return m, nil
}
