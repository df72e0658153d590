package objectstore

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
)

// ErrNotMounted is wrapped by the error for a location below a recorded mount point that has no file system now.
var ErrNotMounted = errors.New("the output's file system is not mounted")

// MountRecords remembers the mount points below which this user has written on this machine. An unmounted mount point
// looks like a new directory, and what is written there is hidden by the next mount. So the evidence must be stored
// elsewhere. See journal/bugs/f299-unmounted-output.md.
type MountRecords struct {
	// Directory holds one file for each mount point.
	Directory    string
	IsMountPoint func(path string) (bool, error)
	Logger       *slog.Logger
}

// NewMountRecords returns the records in the user's XDG state directory.
func NewMountRecords(logger *slog.Logger) *MountRecords {
	stateDirectory := os.Getenv("XDG_STATE_HOME")
	if !filepath.IsAbs(stateDirectory) {
		home := os.Getenv("HOME")
		if account, err := user.Current(); home == "" && err == nil {
			home = account.HomeDir // systemd sets no HOME for a service of root.
		}
		stateDirectory = filepath.Join("/", home, ".local", "state")
	}
	return &MountRecords{filepath.Join(stateDirectory, "quorate", "output-mounts"), isMountPoint, logger}
}

// isMountPoint ignores a mount that shows what path would show without it. systemd makes one for each ReadWritePaths=.
func isMountPoint(path string) (bool, error) {
	if isMounted, err := mountinfo.Mounted(path); !isMounted {
		return false, err
	}
	mounts, err := mountinfo.GetMounts(mountinfo.ParentsFilter(path))
	return hasOtherContents(path, mounts), err
}

// hasOtherContents reports whether one of mounts at path differs from its parent there. It takes those at or above path.
func hasOtherContents(path string, mounts []*mountinfo.Info) bool {
	return slices.ContainsFunc(mounts, func(mount *mountinfo.Info) bool {
		return mount.Mountpoint == path && !slices.ContainsFunc(mounts, func(parent *mountinfo.Info) bool {
			return parent.ID == mount.Parent && parent != mount && parent.Major == mount.Major && parent.Minor == mount.Minor &&
				mount.Root == filepath.Join(parent.Root, strings.TrimPrefix(path, parent.Mountpoint))
		})
	})
}

// CheckMount records the nearest mount point at or above output. It fails with ErrNotMounted if an earlier call has
// recorded a nearer one. It accepts S3, and any output if r is nil.
func (r *MountRecords) CheckMount(ctx context.Context, output *Store) error {
	if _, isDirectory := output.backend.(fileBackend); r == nil || !isDirectory {
		return nil
	}
	records := &Store{fileBackend{}, r.Directory}
	for path := resolveExistingLinks(output.prefix); path != filepath.Dir(path); path = filepath.Dir(path) {
		name := fmt.Sprintf("%.16x", sha256.Sum256([]byte(path)))
		isRecorded, _ := records.HasObject(ctx, name) // An unusable directory gets the warning below.
		isMounted, _ := r.IsMountPoint(path)          // A path that is missing or unreachable is not mounted.
		switch {
		case isRecorded && isMounted:
			return nil
		case isRecorded:
			return fmt.Errorf("%w: %s was a mount point when an earlier backup or archive was written there; "+
				"mount it, or delete %s if it is an ordinary directory now", ErrNotMounted, path, records.FormatName(name))
		case isMounted:
			// This backup is worth more than the check of the next one, so a read-only home directory does not stop it.
			if err := records.CreateObject(ctx, name, []byte(path+"\n")); err != nil && !errors.Is(err, fs.ErrExist) {
				r.Logger.Warn("cannot record the output's mount point, so a later command will not notice if it is unmounted; "+
					"set XDG_STATE_HOME to a writable directory", "mount_point", path, "error", err)
			}
			return nil
		}
	}
	return nil
}

// resolveExistingLinks resolves the symbolic links in the part of the absolute path that exists.
func resolveExistingLinks(path string) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil || path == filepath.Dir(path) {
		return cmp.Or(resolved, path)
	}
	return filepath.Join(resolveExistingLinks(filepath.Dir(path)), filepath.Base(path))
}
