package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
	"github.com/tervola/quorate/internal/node"
	"github.com/tervola/quorate/internal/node/config"
)

// InitCommand is `quorate init`.
type InitCommand struct {
	Config   string        `required:"" placeholder:"FILE" help:"The cluster's configuration file."`
	Node     string        `placeholder:"NAME" help:"The node whose TLS certificate is on this machine (default: the first)."`
	User     string        `env:"QUORATE_USER" help:"Create this administrator, which turns authentication on (default: admin, if the nodes require one or a password is given)."`
	Password string        `env:"QUORATE_PASSWORD" help:"The administrator's password (default: generate and print one)."`
	Timeout  time.Duration `default:"30s" help:"How long to wait for every node to answer, and again to be ready."`
}

// Run implements the command.
func (c *InitCommand) Run(ctx context.Context) error {
	cluster, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	if c.Timeout == 0 {
		return errors.New("--timeout is 0; expected a positive duration")
	}
	options := node.InitOptions{Members: cluster.GetMembers(), Name: cmp.Or(c.Node, cluster.Nodes[0].Name)}
	if (metadata.Membership{Members: options.Members}).FindMember(options.Name) == nil {
		return fmt.Errorf("%s has no node %.80q", c.Config, options.Name)
	}
	identity, err := loadNodeIdentity(cluster, options.Name)
	if err != nil {
		return err
	}
	options.TLS = identity.NewConfig()
	if err := c.initializeCluster(ctx, options); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	if err := node.WaitUntilReady(ctx, options); err != nil {
		return fmt.Errorf("the cluster is initialized, but not ready yet; check it with `quorate status`: %w", err)
	}
	return nil
}

func (c *InitCommand) initializeCluster(ctx context.Context, options node.InitOptions) error {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	clusterID, err := "", node.ErrUserRequired
	if c.User == "" && c.Password == "" {
		clusterID, err = node.Initialize(ctx, options)
	}
	if errors.Is(err, node.ErrUserRequired) {
		clusterID, err = c.initializeWithAdministrator(ctx, options)
	}
	if err == nil {
		fmt.Printf("Initialized cluster %s with %d nodes.\n", clusterID, len(options.Members))
	}
	return err
}

func (c *InitCommand) initializeWithAdministrator(
	ctx context.Context, options node.InitOptions,
) (clusterID string, err error) {
	password := cmp.Or(c.Password, rand.Text())
	user := metadata.User{Name: cmp.Or(c.User, "admin"), Rights: map[string]string{auth.AllTables: auth.Admin.String()}}
	if user.PasswordHash, err = auth.HashPassword(password); err != nil {
		return "", err
	}
	options.Users = []metadata.User{user}
	// A partial initialization can still form a cluster, which needs the password too.
	if clusterID, err = node.Initialize(ctx, options); clusterID != "" && c.Password == "" {
		fmt.Printf("The password of the administrator %q is shown only once: %s\n", user.Name, password)
	}
	return clusterID, err
}
