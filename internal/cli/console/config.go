package console

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tervola/quorate/internal/node/config"
)

// ConfigSummary is what a valid configuration means.
type ConfigSummary struct {
	Nodes  []config.Node `json:"nodes"`
	HasTLS bool          `json:"tls"`
	// Settings holds the keys of [tuning] that differ from their defaults.
	Settings map[string]any `json:"settings"`
	Warnings []string       `json:"warnings"`
}

// PrintConfigSummary prints the nodes and the changed settings as they were understood.
func (c *Console) PrintConfigSummary(summary ConfigSummary) error {
	return c.printResult(summary, func(r report) {
		security := "without TLS"
		if summary.HasTLS {
			security = "with TLS"
		}
		r.addLine("The configuration is valid: %d nodes, %s.", len(summary.Nodes), security)
		for _, warning := range summary.Warnings {
			r.addLine("WARNING: %s.", warning)
		}
		r.addTable("NODE", "GROUP", "PEER", "CLIENT", "HTTP")
		for _, node := range summary.Nodes {
			group, peerAddress := node.Group, node.PeerAddress
			if node.Witness {
				group = "(witness)"
			} else if node.ReadReplica {
				group += " (read replica)"
			}
			if node.DialAddress != "" {
				peerAddress += " via " + node.DialAddress
			}
			r.addRow(node.Name, group, peerAddress, cmp.Or(node.ClientAddress, "-"), cmp.Or(node.HTTPAddress, "-"))
		}
		if len(summary.Settings) > 0 {
			r.addTable("CHANGED SETTING", "VALUE")
		}
		for _, key := range slices.Sorted(maps.Keys(summary.Settings)) {
			r.addRow(key, summary.Settings[key])
		}
	})
}
