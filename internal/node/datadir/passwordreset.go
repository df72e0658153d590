package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

const (
	passwordResetName    = "password-reset"
	passwordResetVersion = 1
)

// PasswordReset is a change that the node proposes at its next start. Its file has the format of Origin's.
type PasswordReset struct {
	Version int
	User    string
	// PreviousHash is set only in a file that precedes cluster version 4. The change then applies only while the user has
	// that hash, so that an old disk image cannot repeat it. Since that version, the control state records the change.
	PreviousHash, NewHash string
}

// WritePasswordReset gives the file to the directory's owner, because the caller may be root.
func (d *Directory) WritePasswordReset(reset PasswordReset) error {
	reset.Version = passwordResetVersion
	path := d.getCurrentPath(passwordResetName)
	var info unix.Stat_t
	if err := unix.Stat(d.getCurrentPath(""), &info); err != nil {
		return os.NewSyscallError("stat", err)
	}
	if err := writeChecksummed(path, reset); err != nil {
		return err
	}
	return os.Lchown(path, int(info.Uid), -1)
}

// ReadPasswordReset returns nil if there is none.
func (d *Directory) ReadPasswordReset() (*PasswordReset, error) {
	path := d.getCurrentPath(passwordResetName)
	data, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	reset := new(PasswordReset)
	encoded, isIntact := cutChecksum(data)
	if !isIntact || json.Unmarshal(encoded, reset) != nil || reset.Version != passwordResetVersion {
		return nil, fmt.Errorf("%s is damaged, or is not of version %d", path, passwordResetVersion)
	}
	return reset, nil
}

// RemovePasswordReset deletes the file.
func (d *Directory) RemovePasswordReset() error {
	return os.Remove(d.getCurrentPath(passwordResetName))
}
