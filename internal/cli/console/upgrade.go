package console

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
)

// PrintUpgradeStatus prints the cluster version, the next step and each process's release.
func (c *Console) PrintUpgradeStatus(status client.UpgradeStatus) error {
	return c.printResult(status, func(r report) {
		switch status.State {
		case api.UpgradeReady:
			r.addLine("Cluster version %d. All nodes and routers are upgraded. The earlier release can return until `quorate upgrade finalize`.",
				status.ClusterVersion)
		case api.UpgradeInProgress:
			r.addLine("Cluster version %d. An upgrade is in progress, and cannot be finalized yet:", status.ClusterVersion)
		default:
			r.addLine("Cluster version %d. No node that answers supports a later one.", status.ClusterVersion)
		}
		for _, blocker := range status.Blockers {
			r.addLine("  %s", blocker)
		}
		r.addTable("NODE", "VERSION")
		for _, node := range status.Nodes {
			version := cmp.Or(node.Version, "unknown")
			if !node.Reachable {
				version += " (does not answer)"
			}
			if node.UnconvertedBytes > 0 {
				version += " (" + humanize.Bytes(node.UnconvertedBytes) + " of its store to convert)"
			}
			r.addRow(node.Name, version)
		}
		if len(status.Routers) > 0 {
			r.addTable("ROUTERS AT", "VERSION")
		}
		for _, router := range status.Routers {
			r.addRow(router.Address, router.Version)
		}
	})
}

// addReleases adds one line for each release, which names its nodes unless it is the only one.
func (r report) addReleases(status client.Status) {
	if status.ClusterVersion == 0 { // Release 0.2.0 reports no versions.
		return
	}
	namesByVersion := map[string][]string{}
	for _, node := range status.Nodes {
		if node.Version != "" {
			namesByVersion[node.Version] = append(namesByVersion[node.Version], node.Name)
		}
	}
	for _, version := range slices.Sorted(maps.Keys(namesByVersion)) {
		if len(namesByVersion) == 1 {
			r.addLine("Version %s, cluster version %d", version, status.ClusterVersion)
		} else {
			r.addLine("Version %s on %s", version, strings.Join(namesByVersion[version], ","))
		}
	}
}
