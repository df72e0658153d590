package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// hiddenAddress replaces the routers' addresses for a user who may not list clients.
const hiddenAddress = "(hidden)"

// DescribeReleaseConflict names the nodes in releases that cannot run together with this binary, or returns "".
func DescribeReleaseConflict(releases map[string]api.Release) string {
	own, namesByVersion := api.GetRelease(), map[string][]string{}
	for _, name := range slices.Sorted(maps.Keys(releases)) {
		if release := releases[name]; !own.IsCompatible(release) {
			namesByVersion[release.Version] = append(namesByVersion[release.Version], name)
		}
	}
	var conflicts []string
	for _, version := range slices.Sorted(maps.Keys(namesByVersion)) {
		conflicts = append(conflicts,
			fmt.Sprintf("release %.32s on %s", version, strings.Join(namesByVersion[version], ", ")))
	}
	if len(conflicts) == 0 {
		return ""
	}
	return fmt.Sprintf("version mismatch: this node runs release %s, which cannot run together with %s; follow the upgrade steps in CHANGELOG.md",
		own.Version, strings.Join(conflicts, " or "))
}

// addReleases completes a status with the cluster version and the nodes' releases.
func (c *call) addReleases(status *api.ClusterStatus, state *metadata.State) {
	releases := c.GetReleases()
	status.ClusterVersion = state.GetClusterVersion()
	for i := range status.Nodes {
		status.Nodes[i].Version = releases[status.Nodes[i].Name].Version
	}
	if conflict := DescribeReleaseConflict(releases); conflict != "" {
		status.Warnings = slices.Insert(status.Warnings, 0, strings.ToUpper(conflict[:1])+conflict[1:]+".")
	}
}

// getUpgradeStatus asks every member, because a finalization must not rest on an earlier handshake.
func (c *call) getUpgradeStatus(struct{}) (api.UpgradeStatus, error) {
	state, lastReleases := c.GetState(), c.GetReleases()
	members := state.ListMembersWithDemoted()
	status := api.UpgradeStatus{
		ClusterVersion: state.GetClusterVersion(), Nodes: make([]api.NodeRelease, len(members)),
		Routers: []api.RouterRelease{}, Blockers: []string{},
	}
	routers := make([][]api.RouterRelease, len(members))
	archivers := make([]api.Release, len(members))
	var probes sync.WaitGroup
	for i, member := range members {
		probes.Go(func() {
			status.Nodes[i] = api.NodeRelease{Name: member.Name, Release: lastReleases[member.Name]}
			if health, err := c.ProbeNode(c.ctx, &member); err == nil {
				status.Nodes[i].Release = health.Release
				status.Nodes[i].Reachable, status.Nodes[i].UnconvertedBytes = true, health.UnconvertedBytes
				routers[i], archivers[i] = health.Routers, health.ArchiverRelease
			}
		})
	}
	probes.Wait()
	status.Routers = append(status.Routers, slices.Concat(routers...)...)
	if auth.Authorize(state, c.user, auth.Admin, auth.AllTables) != nil {
		for i := range status.Routers {
			status.Routers[i].Address = hiddenAddress
		}
	}
	slices.SortFunc(status.Routers, func(left, right api.RouterRelease) int {
		return cmp.Or(cmp.Compare(left.Address, right.Address), cmp.Compare(left.Version, right.Version),
			cmp.Compare(left.MaxClusterVersion, right.MaxClusterVersion))
	})
	status.Routers = slices.Compact(status.Routers)

	supportsNext := func(node api.NodeRelease) bool { return node.Reachable && node.Supports(status.ClusterVersion+1) }
	if !slices.ContainsFunc(status.Nodes, supportsNext) {
		status.State = api.UpgradeFinalized
		return status, nil
	}
	status.State = api.UpgradeReady
	blockers := slices.Concat(listNodeBlockers(&status), listRouterBlockers(&status),
		listArchiverBlockers(&status, archivers))
	if len(blockers) > 0 {
		status.State = api.UpgradeInProgress
		status.Blockers = blockers
	}
	return status, nil
}

func listNodeBlockers(status *api.UpgradeStatus) (blockers []string) {
	for _, node := range status.Nodes {
		if !node.Reachable {
			blockers = append(blockers, fmt.Sprintf("node %s does not answer: start it, or remove it", node.Name))
		} else if !node.Supports(status.ClusterVersion + 1) {
			blockers = append(blockers, fmt.Sprintf("node %s runs release %s", node.Name, node.Version))
		}
	}
	return blockers
}

func listRouterBlockers(status *api.UpgradeStatus) (blockers []string) {
	for _, router := range status.Routers {
		if !router.Supports(status.ClusterVersion + 1) {
			blockers = append(blockers, fmt.Sprintf("a router at %s runs release %s", router.Address, router.Version))
		}
	}
	return blockers
}

// listArchiverBlockers takes the Health.ArchiverRelease of each of status.Nodes.
func listArchiverBlockers(status *api.UpgradeStatus, releases []api.Release) (blockers []string) {
	for i, release := range releases {
		if release != (api.Release{}) && !release.Supports(status.ClusterVersion+1) {
			blockers = append(blockers,
				fmt.Sprintf("an archiver of release %.32s has just read from node %s", release.Version, status.Nodes[i].Name))
		}
	}
	return blockers
}

// finalizeUpgrade changes nothing if no member supports a later cluster version, so it can be repeated. A member that
// returns to the earlier release after its probe stops when it learns the new version.
func (c *call) finalizeUpgrade(argument api.FinalizeArgument) (api.UpgradeStatus, error) {
	status, err := c.getUpgradeStatus(struct{}{})
	switch {
	case err != nil || status.State == api.UpgradeFinalized:
		return status, err
	case len(listNodeBlockers(&status)) > 0:
		return status, api.Errorf(api.CodeRefused, "cannot finalize: %s", strings.Join(status.Blockers, "; "))
	case len(status.Blockers) > 0 && !argument.Confirm:
		return status, api.Errorf(api.CodeRefused,
			"cannot finalize: %s. Upgrade the routers and archivers, or confirm with --yes to disconnect them",
			strings.Join(status.Blockers, "; "))
	}
	next := status.ClusterVersion + 1
	if _, err := c.commitCommand(strconv.Itoa(next), metadata.Command{FinalizeUpgrade: next}); err != nil {
		return status, err
	}
	status.ClusterVersion = next
	status.State = api.UpgradeFinalized
	status.Blockers = []string{}
	return status, nil
}
