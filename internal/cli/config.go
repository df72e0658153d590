package cli

import (
	"fmt"
	"net"

	"github.com/tervola/quorate/internal/base/textfile"
	"github.com/tervola/quorate/internal/cli/console"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node"
	"github.com/tervola/quorate/internal/node/config"
)

// ConfigCommand is `quorate config`.
type ConfigCommand struct {
	Check configCheckCommand `cmd:"" help:"Check a configuration as 'quorate serve' would, and print what it means. It contacts no node."`
}

// ServerConfigFlags selects a node's configuration.
type ServerConfigFlags struct {
	Config   string      `required:"" placeholder:"FILE" help:"The cluster's configuration file."`
	Insecure bool        `help:"Allow addresses other than loopback without TLS and authentication."`
	Set      settingList `placeholder:"KEY=VALUE" help:"Override keys of the configuration's [tuning] table."`
}

func (f *ServerConfigFlags) loadConfig() (*config.Config, error) {
	cluster, err := config.Load(f.Config)
	if err != nil {
		return nil, err
	}
	if err := cluster.Tuning.ApplySettings(f.Set); err != nil {
		return nil, err
	}
	return cluster, cluster.ValidatePreferredGroup()
}

type configCheckCommand struct {
	ServerConfigFlags
	Node string `placeholder:"NAME" help:"Also check this node's TLS certificate and key."`
	FormatFlag
}

func (c *configCheckCommand) Run() error {
	cluster, err := c.loadConfig()
	if err != nil {
		return err
	}
	if _, err := cluster.Tuning.OpenArchive(); err != nil {
		return err
	}
	summary := console.ConfigSummary{Nodes: cluster.Nodes, HasTLS: cluster.TLS != nil}
	if summary.Settings, err = cluster.Tuning.ListChangedSettings(); err != nil {
		return err
	}
	if summary.Warnings, err = c.checkSecurity(cluster); err != nil {
		return err
	}
	if err := metadata.CheckLetterCase(nil, cluster.GetMembers()); err != nil {
		summary.Warnings = append(summary.Warnings, fmt.Sprintf("`quorate init` would fail: %v", err))
	}
	return c.newConsole().PrintConfigSummary(summary)
}

// checkSecurity needs no other node's key, which does not belong on this machine.
func (c *configCheckCommand) checkSecurity(cluster *config.Config) (warnings []string, err error) {
	warnings = []string{}
	members := cluster.GetMembers()
	if c.Node != "" && (metadata.Membership{Members: members}).FindMember(c.Node) == nil {
		return nil, fmt.Errorf("%s has no node %.80q", c.Config, c.Node)
	}
	switch {
	case cluster.TLS != nil && c.Node != "":
		identity, err := loadNodeIdentity(cluster, c.Node)
		if err != nil {
			return nil, err
		}
		member := metadata.Membership{Members: members}.FindMember(c.Node)
		host, _, _ := net.SplitHostPort(member.GetDialableClientAddress())
		if err := identity.GetCredentials().Config.Certificates[0].Leaf.VerifyHostname(host); err != nil && member.Role.HasData() {
			return nil, fmt.Errorf("clients and routers cannot verify node %s at its client_address: %w", c.Node, err)
		}
		return warnings, nil
	case cluster.TLS != nil:
		_, err = textfile.ReadAuthorities(cluster.TLS.CA)
		return append(warnings, "no certificate or key was checked: pass --node NAME on each machine"), err
	}
	for i := range members {
		if err := node.CheckPlainText(&members[i], cluster.Nodes[i].DialAddress); err != nil && !c.Insecure {
			return nil, fmt.Errorf("%s: node %s: %w", c.Config, members[i].Name, err)
		}
	}
	return warnings, nil
}
