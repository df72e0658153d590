package cli

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/certs"
	"github.com/tervola/quorate/internal/node/config"
)

// CertsCommand is `quorate certs`.
type CertsCommand struct {
	Config string   `required:"" placeholder:"FILE" help:"The cluster's configuration file."`
	Output string   `required:"" type:"path" placeholder:"DIRECTORY" help:"Directory for the files; existing ones are kept."`
	Days   uint16   `default:"825" help:"Validity of the nodes' certificates."`
	Router []string `placeholder:"HOST" help:"Also create router.crt, for these names and addresses under which clients reach the routers. The default is those of a router.crt beside the configured ca."`
}

// Run implements the command.
func (c *CertsCommand) Run() error {
	cluster, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	// A new authority must also replace the routers' certificate.
	if len(c.Router) == 0 && cluster.TLS != nil && !slices.ContainsFunc(cluster.GetMembers(), isNamedRouter) {
		if c.Router, err = certs.ReadRouterHosts(filepath.Dir(cluster.TLS.CA)); err != nil {
			return err
		}
	}
	created, err := certs.Generate(c.Output, cluster.GetMembers(), time.Duration(c.Days)*24*time.Hour, c.Router...)
	if err != nil {
		return err
	}
	fmt.Printf("Created %d certificates in %s: %v\n", len(created), c.Output, created)
	fmt.Println("Give ca.crt to every node and client, and to each node its own pair. Keep ca.key off the nodes.")
	if cluster.TLS == nil {
		certificatePath, keyPath := certs.GetPaths(c.Output, "{node}")
		fmt.Printf("Add to %s:\n\n[tls]\nca = %q\ncertificate = %q\nkey = %q\n", c.Config, filepath.Join(c.Output, "ca.crt"),
			certificatePath, keyPath)
	}
	return nil
}

func isNamedRouter(member metadata.Member) bool {
	return strings.EqualFold(member.Name, certs.RouterName)
}
