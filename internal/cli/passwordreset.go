package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/tervola/quorate/internal/cli/console"
	"github.com/tervola/quorate/internal/node"
)

type userResetPasswordCommand struct {
	Name    string `arg:"" help:"A user with the admin right on *."`
	DataDir string `required:"" placeholder:"D" help:"The data directory of any one stopped member."`
}

func (c *userResetPasswordCommand) Run(ctx context.Context) error {
	terminal := console.Console{Output: os.Stdout, Diagnostics: os.Stderr}
	err := node.RequestPasswordReset(c.DataDir, c.Name, func() (string, error) {
		return terminal.ReadPassword(ctx, os.Stdin)
	})
	if err == nil {
		_, err = fmt.Fprintln(os.Stderr, "Start the node. The password changes once it reaches a majority of the members.")
	}
	return err
}
