package sim

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/metadata"
)

// From firstUpgradeSeed on, one seed in upgradeSeedInterval upgrades to api.TestRelease during its faults. The recorded
// seeds are lower, and an upgrade would change what they do.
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
	return control.ReadDiskAs(api.TestRelease, disk)
}

// getInstalledRelease returns the release of the node's next process.
func (n *node) getInstalledRelease() api.Release {
	if n.hasNextRelease {
		return api.TestRelease
	}
	return api.GetRelease()
}

// isOutdatedReleaseError reports whether err is the refusal of the earlier release to run after a finalization.
func (n *node) isOutdatedReleaseError(release api.Release, err error) bool {
	if !errors.Is(err, api.ErrUnsupportedVersion) || release == api.TestRelease || !n.simulation.upgrade.hasProposed {
		return false
	}
	n.simulation.countEvent("outdated_release_stopped")
	return true
}

// checkOutdatedStops checks, on the healed cluster, that only a finalization that committed has stopped the earlier
// release. A controller of that release stops before it announces the commit, which the others then learn only after
// an election.
func (s *simulation) checkOutdatedStops() {
	isFinalized := func() bool { return s.state.GetClusterVersion() == api.TestClusterVersion }
	if count := s.eventCounts["outdated_release_stopped"]; count > 0 && !s.waitUntil(progressTimeout, isFinalized) {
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
	if f.isStopped || f.state.GetClusterVersion() == api.TestClusterVersion {
		return
	}
	members := f.listMembers(matchAnyNode)
	pending := f.listMembers(func(n *node) bool { return !n.isRunning() || n.process.release != api.TestRelease })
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

// finalizeUpgrade is called once every member runs api.TestRelease. Nodes that are added later get it too.
func (s *simulation) finalizeUpgrade() {
	s.upgrade.hasProposed = true
	for _, n := range s.nodes {
		n.hasNextRelease = true
	}
	s.propose(metadata.Command{FinalizeUpgrade: api.TestClusterVersion}, func(err error) {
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
