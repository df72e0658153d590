package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/metadata"
)

// From firstUpgradeSeed on, one seed in upgradeSeedInterval upgrades during its faults, and every second of those starts
// on api.PreviousRelease. The recorded seeds are lower, and an upgrade would change what they do.
const firstUpgradeSeed, upgradeSeedInterval = 20_000_000, 4

// upgrade is an operator who changes the nodes' binaries in both directions, and then finalizes.
type upgrade struct {
	// random is nil unless the seed upgrades.
	random *rand.Rand
	// hasProposed says that a finalization may commit, after which the earlier release must stop.
	hasProposed bool
}

func newUpgrade(seed uint64) upgrade {
	if seed < firstUpgradeSeed || seed%upgradeSeedInterval != 0 {
		return upgrade{}
	}
	return upgrade{random: rand.New(rand.NewPCG(seed, 2))}
}

// readControlDisk reads the records of every release.
func readControlDisk(disk control.Disk) (*control.DiskInfo, error) {
	if info, err := control.ReadDisk(disk); !errors.Is(err, api.ErrUnsupportedVersion) {
		return info, err
	}
	return control.ReadDiskAs(api.TestRelease, disk)
}

// getInstalledRelease returns the release of the node's next process.
func (n *node) getInstalledRelease() api.Release {
	if n.hasNextRelease {
		return n.simulation.config.getLaterRelease()
	}
	return n.simulation.config.getEarlierRelease()
}

func (c *clusterConfig) getEarlierRelease() api.Release {
	if c.earlierVersion != 0 {
		return newRelease(c.earlierVersion)
	}
	return api.GetRelease()
}

func (c *clusterConfig) getLaterRelease() api.Release {
	if c.earlierVersion != 0 {
		return newRelease(c.earlierVersion + 1)
	}
	return api.TestRelease
}

// newRelease returns the release that introduced clusterVersion.
func newRelease(clusterVersion int) api.Release {
	return api.Release{Version: fmt.Sprintf("0.%d.0", clusterVersion), MaxClusterVersion: clusterVersion}
}

func (s *simulation) isFinalized() bool {
	return s.state.GetClusterVersion() == s.config.getLaterRelease().MaxClusterVersion
}

// isOutdatedReleaseError reports whether err is the refusal of the earlier release to run after a finalization.
func (n *node) isOutdatedReleaseError(release api.Release, err error) bool {
	s := n.simulation
	if !errors.Is(err, api.ErrUnsupportedVersion) || release == s.config.getLaterRelease() || !s.upgrade.hasProposed {
		return false
	}
	s.countEvent("outdated_release_stopped")
	return true
}

// checkOutdatedStops checks, on the healed cluster, that only a finalization that committed has stopped the earlier
// release. A controller of that release stops before it announces the commit, which the others then learn only after
// an election.
func (s *simulation) checkOutdatedStops() {
	if count := s.eventCounts["outdated_release_stopped"]; count > 0 && !s.waitUntil(progressTimeout, s.isFinalized) {
		s.fail(CheckerCrash, "the earlier release stopped %d times, but the cluster version is still %d", count,
			s.state.GetClusterVersion())
	}
}

// checkRelease runs for each view that a process publishes.
func (p *process) checkRelease(view *metadata.View) {
	s := p.simulation
	if err := p.release.CheckClusterVersion(view.LatestState.GetClusterVersion()); err != nil {
		s.fail(CheckerControlState, "%s published a state: %v", p.node, err)
	}
	if count := s.eventCounts["control_malformed_message"]; count > 0 && !s.upgrade.hasProposed {
		s.fail(CheckerControlState, "%d control messages had an unknown format before any finalization", count)
	}
}

// runUpgrade changes the binary of one node at a time. It reverts some of the first revertibleCount changes.
func (f *faultInjector) runUpgrade(revertibleCount int) {
	random := randomSource{f.upgrade.random}
	if f.isStopped || f.isFinalized() {
		return
	}
	members := f.listMembers(matchAnyNode)
	later := f.config.getLaterRelease()
	var pending []*node
	for _, n := range f.nodes {
		isChecked := slices.ContainsFunc(f.state.ListMembersWithDemoted(), func(m metadata.Member) bool { return m.Name == n.name })
		if isChecked && (!n.isRunning() || n.process.release != later) {
			pending = append(pending, n)
		}
	}
	switch {
	case revertibleCount > 0:
		target := drawElement(random, members...)
		target.hasNextRelease = !target.hasNextRelease
		if !target.hasNextRelease {
			f.countEvent("release_reverted")
		}
		f.shutDownNode(target)
	case len(pending) == 0:
		f.finalizeUpgrade()
		if random.drawBool(0.5) {
			target := drawElement(random, members...)
			f.schedule(random.drawLogDuration(100*time.Microsecond, 20*time.Millisecond), func() {
				f.revertDuringFinalization(target)
			})
		}
	default:
		if target := drawElement(random, pending...); !target.hasNextRelease || target.isRunning() {
			target.hasNextRelease = true
			f.shutDownNode(target)
		}
	}
	f.schedule(random.drawDuration(50*time.Millisecond, 400*time.Millisecond), func() {
		f.runUpgrade(revertibleCount - 1)
	})
}

// finalizeUpgrade is called once every member runs the later release. Nodes that are added later get it too.
func (s *simulation) finalizeUpgrade() {
	s.upgrade.hasProposed = true
	for _, n := range s.nodes {
		n.hasNextRelease = true
	}
	s.propose(metadata.Command{FinalizeUpgrade: s.config.getLaterRelease().MaxClusterVersion}, func(err error) {
		if err == nil {
			s.countEvent("upgrade_finalized")
		}
	})
}

// revertDuringFinalization starts the earlier release after the operator's check has passed. The server would stop
// once a peer tells it the cluster version, and the operator then installs the later release again.
func (f *faultInjector) revertDuringFinalization(target *node) {
	if f.isStopped || !target.isRunning() {
		return
	}
	target.kill()
	target.hasNextRelease = false
	target.start()
	f.schedule(settleDuration/2, func() {
		target.kill()
		target.hasNextRelease = true
		target.start()
	})
}
