package objectstore

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// Pin identifies the file system of a Store by its nearest existing directory. It keeps that directory open, so only a
// lazy or forced unmount succeeds, and an automounter does not expire it. The zero value stands for S3.
type Pin struct {
	path string
	info fs.FileInfo
	// directory is nil if path is not readable.
	directory *os.File
}

// PinLocation returns a Pin, which the caller must close.
func (s *Store) PinLocation() *Pin {
	if _, isDirectory := s.backend.(fileBackend); !isDirectory {
		return &Pin{}
	}
	for path := s.prefix; ; path = filepath.Dir(path) {
		directory, _ := os.Open(path + "/.") // This precedes Stat, which does not trigger an automount.
		if info, err := os.Stat(path); err == nil || path == filepath.Dir(path) {
			return &Pin{path, info, directory}
		}
		_ = directory.Close() // It is nil, unless the directory has just been deleted.
	}
}

// CheckLocation fails if the path of the pinned directory now leads elsewhere.
func (p *Pin) CheckLocation() error {
	if p.info == nil {
		return nil
	}
	info, err := os.Stat(p.path)
	if ignoreMissing(err) == nil && !os.SameFile(info, p.info) {
		return fmt.Errorf("%s has been replaced, as it would if a file system were unmounted or mounted", p.path)
	}
	return err
}

// Close releases the directory.
func (p *Pin) Close() { _ = p.directory.Close() }
