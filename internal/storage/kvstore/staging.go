package kvstore

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/diskio"
)

// The staging identity says what the files in the staging directory are, once they have their names:
//
//	manifest_hash:32 applied_index:uvarint file_hash:32... source:1
//
// 0.5.0 omits the source, and ignores it.

type stagingHash = [sha256.Size]byte

// hashFile identifies the content of file. That of a mutable file is known only within one manifest.
func hashFile(manifest *storage.Manifest, manifestHash stagingHash, file storage.CheckpointFile) stagingHash {
	if file.ModifiedUnixNanos != 0 {
		manifestHash = stagingHash{}
	}
	return sha256.Sum256(fmt.Append(manifestHash[:], manifest.Source, file))
}

func decodeStagingIdentity(identity []byte) (appliedIndex uint64, fileHashes map[stagingHash]bool, source api.NodeID) {
	identity = identity[min(len(identity), sha256.Size):]
	appliedIndex, indexBytes := binary.Uvarint(identity)
	fileHashes, source = map[stagingHash]bool{}, api.NoNode
	for hash := range slices.Chunk(identity[max(indexBytes, 0):], sha256.Size) {
		if len(hash) == sha256.Size {
			fileHashes[stagingHash(hash)] = true
		} else if len(hash) == 1 && hash[0] < api.MaxMembers {
			source = api.NodeID(hash[0])
		}
	}
	return appliedIndex, fileHashes, source
}

// prepareStaging removes the staged files that manifest does not have.
func (d rootDirectory) prepareStaging(manifest storage.Manifest) error {
	oldIdentity, err := readFile(d.fs, d.getPath(stagingIdentityName))
	if err := errors.Join(ignoreNotExist(err), d.fs.MkdirAll(d.getPath(stagingName), 0o700)); err != nil {
		return err
	}
	_, oldHashes, _ := decodeStagingIdentity(oldIdentity)
	manifestHash := sha256.Sum256(fmt.Append(nil, manifest))
	identity, keptNames := binary.AppendUvarint(manifestHash[:], manifest.Applied.Index), map[string]bool{}
	for _, file := range manifest.Files {
		hash := hashFile(&manifest, manifestHash, file)
		identity = append(identity, hash[:]...)
		keptNames[file.Name] = oldHashes[hash]
	}
	identity = append(identity, byte(manifest.Source))
	if !bytes.Equal(oldIdentity, identity) {
		// The other files are durably gone before the new identity exists.
		if err := d.removeStagedExcept(keptNames); err != nil {
			return err
		}
		if err := writeFile(d.fs, d.getPath(stagingIdentityName), identity); err != nil {
			return err
		}
	}
	return errors.Join(d.fs.RemoveAll(d.getPath(stagingName, partialName)), diskio.SyncDirectory(d.fs, d.path))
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

// loadStaging describes the staged checkpoint, if there is one, in the store's fields.
func (s *Store) loadStaging() error {
	identity, err := readFile(s.root.fs, s.root.getPath(stagingIdentityName))
	index, _, source := decodeStagingIdentity(identity)
	s.stagedIndex.Store(index)
	s.stagedSource.Store(uint32(source))
	s.stagedBytes.Store(s.root.sumFileBytes(stagingName))
	return ignoreNotExist(err)
}

// GetStaged implements storage.Checkpointer.
func (s *Store) GetStaged() (source api.NodeID, byteCount int64) {
	if byteCount = s.stagedBytes.Load(); byteCount == 0 || s.stagedIndex.Load() == 0 {
		return api.NoNode, 0
	}
	return api.NodeID(s.stagedSource.Load()), byteCount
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
