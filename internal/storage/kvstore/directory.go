package kvstore

import (
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tervola/quorate/internal/storage/diskio"
)

// Entries of a store's directory.
const (
	dataName            = "data"             // The database.
	spillName           = "spill"            // The spill database; deleted by Open.
	checkpointsName     = "checkpoints"      // One directory per outgoing checkpoint; deleted by Open.
	stagingName         = "staging"          // An incoming checkpoint.
	stagingIdentityName = "staging.identity" // See staging.go.
	installingName      = "installing"       // A complete checkpoint. Its existence commits the install.
	obsoleteName        = "obsolete"         // A replaced database; deleted by Open.
	scrubCursorName     = "scrub.cursor"     // The name of the last file that a scrub verified.
)

// rootDirectory is the directory that a store owns.
type rootDirectory struct {
	fs   vfs.FS
	path string
}

func (d rootDirectory) getPath(names ...string) string {
	return d.fs.PathJoin(append([]string{d.path}, names...)...)
}

func (d rootDirectory) create() error {
	if err := d.fs.MkdirAll(d.getPath(dataName), 0o700); err != nil {
		return err
	}
	return errors.Join(diskio.SyncDirectory(d.fs, d.path), diskio.SyncDirectory(d.fs, d.fs.PathDir(d.path)))
}

func (d rootDirectory) remove(names ...string) (err error) {
	for _, name := range names {
		err = errors.Join(err, d.fs.RemoveAll(d.getPath(name)))
	}
	return err
}

// sumFileBytes returns the size of the files in an entry. It omits partialName, and what it cannot examine.
func (d rootDirectory) sumFileBytes(name string) (byteCount int64) {
	fileNames, _ := d.fs.List(d.getPath(name))
	for _, fileName := range fileNames {
		if info, err := d.fs.Stat(d.getPath(name, fileName)); err == nil && fileName != partialName {
			byteCount += info.Size()
		}
	}
	return byteCount
}

// rename durably renames an entry.
func (d rootDirectory) rename(oldName, newName string) error {
	if err := d.fs.Rename(d.getPath(oldName), d.getPath(newName)); err != nil {
		return err
	}
	return diskio.SyncDirectory(d.fs, d.path)
}

// finishInstall replaces the closed database with the committed checkpoint, if there is one.
func (d rootDirectory) finishInstall() error {
	if _, err := d.fs.Stat(d.getPath(installingName)); err != nil {
		return ignoreNotExist(err)
	}
	if err := d.remove(obsoleteName); err != nil {
		return err
	}
	if err := d.rename(dataName, obsoleteName); err != nil {
		return err
	}
	return d.rename(installingName, dataName)
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func readFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}

// writeFile syncs the file but not its directory.
func writeFile(fileSystem vfs.FS, path string, data []byte) error {
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(slices.Clone(data)) // vfs.File.Write may modify its argument.
	return errors.Join(err, file.Sync(), file.Close())
}
