package node

import (
	"errors"
	"fmt"
	"time"

	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/control/filedisk"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
	"github.com/tervola/quorate/internal/node/datadir"
)

const passwordResetRetryInterval = 50 * time.Millisecond

// RequestPasswordReset makes the stopped node in dataDirectory change an administrator's password at its next start.
// The change goes through Raft, because an edit of one node's control state would make it diverge.
func RequestPasswordReset(dataDirectory, userName string, readPassword func() (string, error)) (err error) {
	info := filedisk.ReadDamaged(datadir.GetControlPath(dataDirectory))
	if info == nil || info.State == nil {
		return fmt.Errorf("%s is not the readable data directory of a member", dataDirectory)
	}
	directory, err := datadir.Lock(dataDirectory)
	if err != nil {
		return fmt.Errorf("%w; the node must be stopped", err)
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	if err := checkAdministrator(info.State, userName); err != nil {
		return err
	}
	password, err := readPassword()
	if err != nil {
		return err
	}
	hash, err := auth.HashPassword(password)
	if err != nil {
		return err
	}
	return directory.WritePasswordReset(datadir.PasswordReset{User: userName, NewHash: hash})
}

func checkAdministrator(state *metadata.State, name string) error {
	var names []string
	for _, user := range state.Users {
		if auth.Authorize(state, user.Name, auth.Admin, auth.AllTables) != nil {
			continue
		}
		if user.Name == name {
			return nil
		}
		names = append(names, user.Name)
	}
	return fmt.Errorf("%.80q is not a user with the admin right on %q: those are %q", name, auth.AllTables, names)
}

// applyPasswordReset completes RequestPasswordReset.
func (i *instance) applyPasswordReset() {
	n := i.node
	reset, err := n.directory.ReadPasswordReset()
	if reset == nil && err == nil {
		return
	}
	if err == nil {
		err = i.proposePasswordReset(reset)
	}
	if i.ctx.Err() != nil {
		return
	}
	err = errors.Join(err, n.directory.RemovePasswordReset())
	if err != nil {
		n.logger.Error("the password reset is not confirmed: repeat it unless the new password works", "error", err)
		return
	}
	n.logger.Warn("reset a password as 'quorate user reset-password' requested", "user", reset.User)
}

func (i *instance) proposePasswordReset(reset *datadir.PasswordReset) error {
	user := &metadata.User{Name: reset.User, PasswordHash: reset.NewHash}
	command := metadata.Command{ResetPassword: user}
	if reset.PreviousHash != "" {
		author := &metadata.Author{Name: reset.User, PasswordHash: reset.PreviousHash, Table: auth.AllTables}
		command = metadata.Command{Author: author, AlterUser: user}
	}
	for sleep.For(i.ctx, passwordResetRetryInterval) {
		if i.getState() == nil {
			continue
		}
		err := i.proposeCommand(i.ctx, command)
		if !errors.Is(err, control.ErrTimeout) && !errors.Is(err, control.ErrUnavailable) {
			return err
		}
	}
	return i.ctx.Err()
}
