// Package objectstore keeps the immutable objects of backups and archives in a directory or in an S3 bucket.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// maxAttemptCount bounds the attempts at one object that a backend makes itself.
const maxAttemptCount = 3

// backend takes absolute keys, whose elements are separated by slashes. Store documents its methods.
type backend interface {
	createObject(ctx context.Context, key string, data []byte) error
	readObject(ctx context.Context, key string) ([]byte, error)
	hasObject(ctx context.Context, key string) (bool, error)
	getWriteTime(key string) (time.Time, error)
	listNames(ctx context.Context, key, after, through string) ([]string, error)
	listTemporaryFiles(key string) ([]string, error)
	deleteObject(ctx context.Context, key string) error
	deleteEmptyDirectory(key string)
	resolveLinks(key string) string
	formatKey(key string) string
}

// Store holds the objects below one prefix. It is safe for concurrent use, and its errors name the object.
type Store struct {
	backend backend
	prefix  string
}

// Open takes a directory, or s3://BUCKET/PREFIX. It accesses neither.
func Open(location string) (*Store, error) {
	switch {
	case location == "":
		return nil, errors.New("the location is empty; expected a directory or s3://BUCKET/PREFIX")
	case strings.HasPrefix(location, "s3://"):
		return openS3(location)
	case strings.Contains(location, "://"), strings.HasPrefix(location, "s3:"):
		scheme, _, _ := strings.Cut(location, ":")
		return nil, fmt.Errorf("invalid location with scheme %.32q; expected a directory or s3://BUCKET/PREFIX", scheme)
	}
	directory, err := filepath.Abs(location)
	return &Store{fileBackend{}, directory}, err
}

// Resolve returns the Store at a relative path, which may start with "..".
func (s *Store) Resolve(relativePath string) *Store { return &Store{s.backend, s.getKey(relativePath)} }

// ResolveLinks returns the same directory under its path without symbolic links, or s if it cannot be reached.
func (s *Store) ResolveLinks() *Store { return &Store{s.backend, s.backend.resolveLinks(s.prefix)} }

// GetBaseName returns the last element of the prefix.
func (s *Store) GetBaseName() string { return path.Base(s.prefix) }

func (s *Store) getKey(name string) string { return path.Join(s.prefix, name) }

// String returns the location, without its options.
func (s *Store) String() string { return s.FormatName("") }

// FormatName returns the full location of an object.
func (s *Store) FormatName(name string) string { return s.backend.formatKey(s.getKey(name)) }

// CreateObject is atomic and durable. It never replaces an object: the error then matches fs.ErrExist.
func (s *Store) CreateObject(ctx context.Context, name string, data []byte) error {
	return s.describeError("write", name, s.backend.createObject(ctx, s.getKey(name), data))
}

// ReadObject returns an error that matches fs.ErrNotExist for a missing object.
func (s *Store) ReadObject(ctx context.Context, name string) ([]byte, error) {
	data, err := s.backend.readObject(ctx, s.getKey(name))
	return data, s.describeError("read", name, err)
}

// HasObject reports whether an object exists.
func (s *Store) HasObject(ctx context.Context, name string) (bool, error) {
	isPresent, err := s.backend.hasObject(ctx, s.getKey(name))
	return isPresent, s.describeError("find", name, err)
}

// GetWriteTime tells an object from one of the same name on another file system. It is zero for a missing object, and on
// S3, where no mount can change the meaning of a name.
func (s *Store) GetWriteTime(name string) (time.Time, error) {
	writeTime, err := s.backend.getWriteTime(s.getKey(name))
	return writeTime, s.describeError("find", name, err)
}

// ListNames returns the objects and subdirectories of directory, in ascending order. A missing directory is empty.
func (s *Store) ListNames(ctx context.Context, directory string) ([]string, error) {
	return s.ListNamesBetween(ctx, directory, "", "")
}

// ListNamesBetween is ListNames for the names in (after, through], of a directory without subdirectories. An empty
// bound is open. On S3 its time depends only on the length of the result.
func (s *Store) ListNamesBetween(ctx context.Context, directory, after, through string) ([]string, error) {
	names, err := s.backend.listNames(ctx, s.getKey(directory), after, through)
	slices.Sort(names)
	return names, s.describeError("list", directory, err)
}

// DeleteObject also removes the directories of s that it leaves empty. A missing object is no error.
func (s *Store) DeleteObject(ctx context.Context, name string) error {
	if err := s.backend.deleteObject(ctx, s.getKey(name)); err != nil {
		return s.describeError("delete", name, err)
	}
	for name != "." {
		name = path.Dir(name)
		s.backend.deleteEmptyDirectory(s.getKey(name))
	}
	return nil
}

// RenameObject is atomic and durable, and needs no free inode. It replaces newName, which must be in the same directory.
// On S3 the error matches errors.ErrUnsupported.
func (s *Store) RenameObject(ctx context.Context, name, newName string) error {
	err := errors.ErrUnsupported
	if files, isLocal := s.backend.(fileBackend); isLocal {
		err = files.renameObject(ctx, s.getKey(name), s.getKey(newName))
	}
	return s.describeError("rename", name, err)
}

// DeleteTemporaryFiles deletes what interrupted calls of CreateObject have left in directory. A running call starts
// again.
func (s *Store) DeleteTemporaryFiles(ctx context.Context, directory string) error {
	names, err := s.backend.listTemporaryFiles(s.getKey(directory))
	err = s.describeError("list", directory, err)
	for i := 0; err == nil && i < len(names); i++ {
		err = s.DeleteObject(ctx, path.Join(directory, names[i]))
	}
	return err
}

func (s *Store) describeError(action, name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %s: %w", action, s.FormatName(name), err)
}
