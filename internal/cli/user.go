package cli

import (
	"context"
	"os"

	"github.com/tervola/quorate/client"
)

// UserCommand is `quorate user`.
type UserCommand struct {
	Create userCreateCommand `cmd:"" help:"Create a user, with a password from standard input. The first user ends anonymous access."`
	Alter  userAlterCommand  `cmd:"" help:"Change a user's rights or password."`
	Drop   userDropCommand   `cmd:"" help:"Delete a user."`
	List   userListCommand   `cmd:"" help:"List the users and their rights."`

	ResetPassword userResetPasswordCommand `cmd:"" help:"Replace a lost administrator password from standard input, through a stopped node."`
	ClientFlags
}

// UserArguments names a user and rights.
type UserArguments struct {
	Name   string            `arg:""`
	Rights map[string]string `name:"right" mapsep:"," placeholder:"TABLE=RIGHT" help:"Set the right on a table, or on * for every table, to read, write, admin or none."`
}

type (
	userCreateCommand UserArguments
	userDropCommand   nameArgument
	userListCommand   struct{}
	userAlterCommand  struct {
		UserArguments
		SetPassword     bool `xor:"password" help:"Read a new password from standard input, which ends the present ones at once."`
		AddPassword     bool `xor:"password" help:"Read a second password from standard input. The present one becomes the old one."`
		DropOldPassword bool `xor:"password" help:"End the old password. 'user list' shows whether it is still in use."`
	}
)

func (c *userCreateCommand) Run(ctx context.Context, s *session) error {
	password, err := s.ReadPassword(ctx, os.Stdin)
	if err != nil {
		return err
	}
	return printWith(s.PrintCatalogChange)(s.CreateUser(ctx, client.User{
		Name: c.Name, Password: password, Rights: c.Rights,
	}))
}

func (c *userAlterCommand) Run(ctx context.Context, s *session) (err error) {
	user := client.User{Name: c.Name, Rights: c.Rights, DropOldPassword: c.DropOldPassword}
	if c.SetPassword {
		user.Password, err = s.ReadPassword(ctx, os.Stdin)
	} else if c.AddPassword {
		user.AddPassword, err = s.ReadPassword(ctx, os.Stdin)
	}
	if err != nil {
		return err
	}
	return printWith(s.PrintCatalogChange)(s.AlterUser(ctx, user))
}

func (c *userDropCommand) Run(ctx context.Context, s *session) error {
	return printWith(s.PrintCatalogChange)(s.DropUser(ctx, c.Name))
}

func (*userListCommand) Run(ctx context.Context, s *session) error {
	return printWith(s.PrintUsers)(s.ListUsers(ctx))
}
