package backup

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"sync/atomic"

	"filippo.io/age"
	"golang.org/x/time/rate"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage/archive"
	"github.com/tervola/quorate/internal/storage/encryption"
	"github.com/tervola/quorate/internal/storage/kvstore"
	"github.com/tervola/quorate/internal/storage/objectstore"
)

// download copies the key ranges of one snapshot into parts. The pages of each part are a function of the snapshot.
type download struct {
	runAdmin   archive.AdminFunc
	snapshotID uint64
	purger     *storedvalue.Purger
	recipients encryption.Recipients
	// resumeIdentity is Description.ResumeIdentity, or nil.
	resumeIdentity *age.X25519Identity
	// hasScannedBytes is Description.CountsScannedBytes.
	hasScannedBytes bool
	// limiter counts bytes of the node's store.
	limiter  *rate.Limiter
	store    *objectstore.Store
	pin      *objectstore.Pin
	progress io.Writer
	// storedParts holds what earlier runs have stored, of any snapshot.
	storedParts []partName
	// storedManifest is nil unless an earlier run was interrupted between the manifest and the checksums.
	storedManifest *Manifest
	// hasStoredPart says that a later run would have something to resume.
	hasStoredPart atomic.Bool
}

// copyRange returns the parts of keyRange, of which it stores those that are missing.
func (d *download) copyRange(ctx context.Context, keyRange int) ([]partName, error) {
	parts, lastKey, err := d.findStoredPrefix(ctx, keyRange)
	if err != nil {
		return nil, err
	}
	request := ChunkRequest{ID: d.snapshotID, KeyRange: keyRange, After: lastKey, NeedsScannedBytes: d.hasScannedBytes}
	var data []byte
	for {
		data, err = d.fetchPart(ctx, &request, data[:0])
		if err != nil || len(data) == 0 {
			return parts, err
		}
		if len(d.recipients) > 0 {
			if data, err = d.encryptPart(data, request.After); err != nil {
				return nil, err
			}
		}
		checksum := sha256.Sum256(data)
		part := partName{d.snapshotID, keyRange, len(parts), int64(len(data)), checksum[:]}
		if err := d.store.CreateObject(ctx, part.String(), data); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
		d.hasStoredPart.Store(true)
		parts = append(parts, part)
	}
}

// findStoredPrefix returns the consecutive parts of keyRange that earlier runs have stored, and their last key.
func (d *download) findStoredPrefix(ctx context.Context, keyRange int) (parts []partName, lastKey []byte, err error) {
	for _, part := range d.storedParts {
		if part.snapshotID == d.snapshotID && part.keyRange == keyRange && part.sequence == len(parts) {
			parts = append(parts, part)
		}
	}
	isEncrypted := len(d.recipients) > 0
	if len(parts) == 0 || (isEncrypted && d.resumeIdentity == nil) {
		return nil, nil, nil
	}
	lastName := parts[len(parts)-1].String()
	if isEncrypted {
		lastKey, err = d.decryptLastKey(ctx, lastName)
		return parts, lastKey, err
	}
	pages, err := readPart(ctx, d.store, lastName, nil, io.Discard)
	if err != nil {
		return nil, nil, err
	}
	for page, err := range pages {
		if err == nil {
			lastKey, err = kvstore.GetLastKey(page)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return parts, lastKey, nil
}

// fetchPart appends the next part to buffer, and advances request. At the end of the range it appends nothing.
func (d *download) fetchPart(ctx context.Context, request *ChunkRequest, buffer []byte) ([]byte, error) {
	for pageBytes := 0; pageBytes < partBytes; {
		page, err := d.fetchPage(ctx, *request)
		if err != nil || len(page) == 0 {
			return buffer, err
		}
		page, request.After, err = kvstore.ConvertPage(page, d.purger.Convert)
		if err != nil {
			return nil, err
		}
		_, _ = d.progress.Write(page)
		buffer = appendPage(buffer, page)
		pageBytes += len(page)
	}
	return buffer, nil
}

// fetchPage returns once the rate allows what the node has read for the page.
func (d *download) fetchPage(ctx context.Context, request ChunkRequest) ([]byte, error) {
	reply, err := d.runAdmin(ctx, api.AdminBackupRead, request)
	if err != nil {
		return nil, fmt.Errorf("read a page of the snapshot: %w", err)
	}
	length := len(reply) - checksumBytes
	pageLength := length
	if request.NeedsScannedBytes {
		pageLength -= countBytes
	}
	if pageLength < 0 || crc32.ChecksumIEEE(reply[:length]) != binary.LittleEndian.Uint32(reply[length:]) {
		return nil, errors.New("a page of the snapshot was damaged in transit")
	}
	scannedBytes := max(pageLength, kvstore.ExportPageBytes)
	if request.NeedsScannedBytes {
		scannedBytes = int(binary.LittleEndian.Uint32(reply[pageLength:]))
	}
	for ; pageLength > 0 && scannedBytes > 0 && err == nil; scannedBytes -= d.limiter.Burst() {
		err = d.limiter.WaitN(ctx, min(scannedBytes, d.limiter.Burst()))
	}
	return reply[:pageLength], err
}
