package sim

import (
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/host"
)

func (f *faultInjector) killNode(target *node) {
	target.kill()
	f.scheduleRepair(target.start)
}

func (f *faultInjector) killGroup(target *node) {
	for _, n := range f.listMembers(func(n *node) bool { return n.group == target.group }) {
		f.killNode(n)
	}
}

func (f *faultInjector) killAllNodes(*node) {
	for _, n := range f.nodes {
		f.killNode(n)
	}
}

func (f *faultInjector) shutDownNode(target *node) {
	if p := target.process; target.hasGateway() {
		p.engineHost.post(p.engine.BeginShutdown)
		f.schedule(f.random.drawDuration(0, 300*time.Millisecond), func() {
			target.kill()
			f.schedule(f.random.drawDuration(0, 200*time.Millisecond), target.start)
		})
	}
}

func (f *faultInjector) pauseProcess(target *node) {
	if p := target.process; p != nil {
		p.setAllPaused(true)
		f.scheduleRepair(func() { p.setAllPaused(false) })
	}
}

// pauseMachine stops one goroutine, which also delays the views or the log reports that it would exchange.
func (f *faultInjector) pauseMachine(target *node) {
	if p := target.process; p != nil {
		h := drawElement(f.random, p.hosts...)
		f.tracef("fault: machine %T", h.machine)
		h.setPaused(true)
		f.scheduleRepair(func() { h.setPaused(false) })
	}
}

func (f *faultInjector) slowDisk(target *node) {
	target.extraDiskDelay = f.random.drawLogDuration(5*time.Millisecond, 300*time.Millisecond)
	f.scheduleRepair(func() { target.extraDiskDelay = 0 })
}

func (f *faultInjector) stallDisk(target *node) {
	queues := allQueues
	if f.random.drawBool(0.7) {
		queues = []host.Queue{drawElement(f.random, allQueues...)}
	}
	f.tracef("fault: queues %v", queues)
	target.setStalled(true, queues...)
	f.scheduleRepair(func() { target.setStalled(false, queues...) })
}

func (f *faultInjector) fillDisk(target *node) {
	target.setDiskFull(true)
	f.scheduleRepair(func() { target.setDiskFull(false) })
}

func (f *faultInjector) wipeDisk(target *node) {
	if f.toleratesLoss(target, nil) {
		f.countEvent("disk_wiped")
		target.wipeDisk()
		f.scheduleRepair(target.start)
	}
}

// restoreOldDisk takes an image of the disk now, and later puts it back if the design guarantees that this
// is detected: a majority of the other members holds a newer stamp.
func (f *faultInjector) restoreOldDisk(target *node) {
	image, err := target.disk.clone()
	if !f.checkError("copy a disk", err) {
		return
	}
	info, err := control.ReadDisk(image.control)
	if !f.checkError("read a disk image", err) || info == nil {
		return
	}
	f.schedule(f.random.drawDuration(200*time.Millisecond, 1500*time.Millisecond), func() {
		if !f.isStopped && target.getMember() != nil && f.toleratesLoss(target, nil) && f.isImageRefuted(target, info) {
			f.tracef("fault: %s gets its disk image with stamp %v", target, info.Stamp)
			f.countEvent("old_disk_restored")
			target.replaceDisk(image)
			target.hasOldDisk = true
			f.scheduleRepair(target.start)
		}
	})
}

// isImageRefuted considers every membership since the image's own. The image and the members that missed a
// change can be a majority of an earlier one, and none of them could know better.
func (s *simulation) isImageRefuted(target *node, image *control.DiskInfo) bool {
	refuting := s.listMembers(func(n *node) bool {
		return n != target && n.isRunning() && !n.isDamaged() && !n.isRemovalRequested && image.Stamp.Less(n.process.control.GetStamp(target.slot))
	})
	for _, state := range s.oracle.controlStates {
		members := slices.DeleteFunc(slices.Clone(refuting), func(n *node) bool { return state.FindMember(n.name) == nil })
		if state.RosterVersion >= image.Roster.Version && 2*len(members) <= len(state.Members)-1 {
			return false
		}
	}
	return true
}

// isDamaged reports whether a member has lost its disk, or is about to, and has not been rebuilt.
func (n *node) isDamaged() bool {
	member := n.getMember()
	return !member.CaughtUp || member.Incarnation <= n.lostIncarnation || n.pendingDeclarationCount > 0
}

// toleratesLoss reports whether the design's assumption still holds after lost loses its disk and removed
// leaves the cluster (either may be nil): the damaged nodes are a minority of the members, are no majority
// of the data nodes, and cannot meet a log grant by themselves.
func (s *simulation) toleratesLoss(lost, removed *node) bool {
	var members, dataNodes, damaged api.NodeSet
	for _, n := range s.listMembers(matchAnyNode) {
		member := n.getMember()
		// A joining member is in no majority, but its promotion may commit just after it has been wiped.
		if n == lost || n.isDamaged() && (!member.Joining || n.lostIncarnation != 0) {
			damaged = damaged.With(n.slot)
		}
		if n != removed && !n.isRemovalRequested && !member.Joining && !member.Adding {
			if members = members.With(n.slot); n.isDataNode() {
				dataNodes = dataNodes.With(n.slot)
			}
		}
	}
	// Until a removal is complete, the other members may still count the removed node's destroyed disk.
	for _, n := range s.nodes {
		if s.state.PendingQuorumVersion != 0 && n.getMember() == nil && n.lostIncarnation != 0 {
			members, damaged = members.With(n.slot), damaged.With(n.slot)
		}
	}
	return 2*damaged.Count() < members.Count() && 2*(damaged&s.state.GetReplicas()).Count() < max(dataNodes.Count(), 3) &&
		!s.meetsLogGrant(damaged)
}

func (s *simulation) meetsLogGrant(slots api.NodeSet) bool {
	for _, grant := range s.state.Grants {
		if grant.IsLogGrant() && grant.Rule.IsMetBy(grant.Eligible&slots) {
			return true
		}
	}
	return false
}
