package kvstore

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/diskio"
)

// The staging identity says what the files in the staging directory are, once they have their names:
//
//	manifest_hash:32 applied_index:uvarint file_hash:32...

type stagingHash = [sha256.Size]byte

// hashFile identifies the content of file. That of a mutable file is known only within one manifest.
func hashFile(manifest *storage.Manifest, manifestHash stagingHash, file storage.CheckpointFile) stagingHash {
	if file.ModifiedUnixNanos != 0 {
		manifestHash = stagingHash{}
	}
	return sha256.Sum256(fmt.Append(manifestHash[:], manifest.Source, file))
}

func decodeStagingIdentity(identity []byte) (appliedIndex uint64, fileHashes map[stagingHash]bool) {
	identity = identity[min(len(identity), sha256.Size):]
	appliedIndex, indexBytes := binary.Uvarint(identity)
	fileHashes = map[stagingHash]bool{}
	for hash := range slices.Chunk(identity[max(indexBytes, 0):], sha256.Size) {
		if len(hash) == sha256.Size {
			fileHashes[stagingHash(hash)] = true
		}
	}
	return appliedIndex, fileHashes
}

// prepareStaging removes the staged files that manifest does not have.
func (d rootDirectory) prepareStaging(manifest storage.Manifest) error {
	oldIdentity, err := readFile(d.fs, d.getPath(stagingIdentityName))
	if err := errors.Join(ignoreNotExist(err), d.fs.MkdirAll(d.getPath(stagingName), 0o700)); err != nil {
		return err
	}
	_, oldHashes := decodeStagingIdentity(oldIdentity)
	manifestHash := sha256.Sum256(fmt.Append(nil, manifest))
	identity, keptNames := binary.AppendUvarint(manifestHash[:], manifest.Applied.Index), map[string]bool{}
	for _, file := range manifest.Files {
		hash := hashFile(&manifest, manifestHash, file)
		identity = append(identity, hash[:]...)
		keptNames[file.Name] = oldHashes[hash]
	}
	if !bytes.Equal(oldIdentity, identity) {
		// The other files are durably gone before the new identity exists.
		if err := d.removeStagedExcept(keptNames); err != nil {
			return err
		}
		if err := writeFile(d.fs, d.getPath(stagingIdentityName), identity); err != nil {
			return err
		}
	}
	return diskio.SyncDirectory(d.fs, d.path)
}

func (d rootDirectory) removeStagedExcept(keptNames map[string]bool) error {
	names, err := d.fs.List(d.getPath(stagingName))
	for _, name := range names {
		if !keptNames[name] {
			err = errors.Join(err, d.fs.RemoveAll(d.getPath(stagingName, name)))
		}
	}
	return errors.Join(err, diskio.SyncDirectory(d.fs, d.getPath(stagingName)), diskio.SyncDirectory(d.fs, d.path))
}

// readStagedIndex returns the applied index of the staged checkpoint, or 0.
func (d rootDirectory) readStagedIndex() (uint64, error) {
	identity, err := readFile(d.fs, d.getPath(stagingIdentityName))
	index, _ := decodeStagingIdentity(identity)
	return index, ignoreNotExist(err)
}

// pruneStaging deletes the files of an abandoned transfer, once the store has reached them through the log.
func (s *Store) pruneStaging() {
	index := s.stagedIndex.Load()
	if index == 0 || index > s.GetApplied().Index || !s.stagedIndex.CompareAndSwap(index, 0) {
		return
	}
	// After a failure the files stay until the next Open. The rename keeps a long deletion out of Apply.
	if ignoreNotExist(s.root.rename(stagingName, obsoleteName)) == nil && s.root.remove(stagingIdentityName) == nil {
		s.runBackground(func() { _ = s.useDatabase(func() error { return s.root.remove(obsoleteName) }) })
	}
}
