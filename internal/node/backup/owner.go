package backup

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/tervola/quorate/internal/node/datadir"
)

// ownerRestorer is the path of a data directory. Opening its store and log creates files, which its node could not
// open if they belonged to root.
type ownerRestorer string

// Close gives the files of root to the directory's owner.
func (r ownerRestorer) Close() error {
	info, err := os.Stat(string(r))
	if err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	if os.Geteuid() != 0 || owner.Uid == 0 {
		return nil
	}
	restoreOwner := func(path string, entry fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrNotExist) { // A witness has no log.
			return nil
		} else if err != nil {
			return err
		}
		info, err := entry.Info()
		if err != nil || info.Sys().(*syscall.Stat_t).Uid != 0 || entry.Name() == "lost+found" {
			return err
		}
		return os.Lchown(path, int(owner.Uid), int(owner.Gid))
	}
	// The separator makes WalkDir follow a symbolic link, such as that to a separate log directory.
	return errors.Join(filepath.WalkDir(string(r)+"/", restoreOwner),
		filepath.WalkDir(datadir.GetLogPath(string(r))+"/", restoreOwner))
}
