package sim

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/metadata"
)

// A rollback takes from a disk what it had synced, and may leave no trace: an image of any age replaces the disk,
// or the last frames of the log are damaged, which looks like a torn write. The design tolerates
// State.GetRollbackLimit such disks at a time. Beside other damaged disks, only images are injected that the disk check
// is certain to reject.

// restoreOldDisk takes an image of the disk, and puts it back between a millisecond and seconds later.
func (f *faultInjector) restoreOldDisk(target *node) {
	age := f.random.drawLogDuration(time.Millisecond, 6*time.Second)
	var image *disk
	takeImage := func() {
		if !f.isStopped && f.random.drawBool(0.3) {
			target.stopCleanly()
			f.schedule(f.random.drawDuration(0, min(age, 100*time.Millisecond)), target.start)
		}
		image = f.takeImage(target)
	}
	f.scheduleRollback([]*node{target}, age, takeImage, func() bool { return f.restoreImage(target, image) })
}

func (s *simulation) takeImage(target *node) *disk {
	image, err := target.disk.clone()
	s.checkError("copy a disk", err)
	image.intactIncarnations = nil
	return image
}

// restoreImage stops target and gives it image, if the design tolerates that. It reports whether it did.
func (s *simulation) restoreImage(target *node, image *disk) bool {
	info, err := readControlDisk(image.control)
	if !s.checkError("read a disk image", err) || info == nil {
		return false
	}
	isRefuted := s.isImageRefuted(target, info)
	switch {
	// Until a member has published a state, a second faulty disk has nothing to lose.
	case s.toleratesRollback(target) || (len(s.oracle.controlStates) == 0 && s.toleratesLoss(target, nil)):
		target.rollBackDisk(image)
		// The image may bring back an incarnation whose disk was destroyed, before another has replaced it.
		if info.Incarnation == target.getMember().Incarnation {
			target.lostIncarnation = min(target.lostIncarnation, info.Incarnation-1)
		}
	case s.toleratesLoss(target, nil) && isRefuted:
		target.replaceDiskWithImage(image)
	default:
		return false
	}
	s.tracef("fault: %s gets its disk image with stamp %v", target, info.Stamp)
	s.countEvent("old_disk_restored")
	if !isRefuted && slices.ContainsFunc(info.Membership.Members, func(member metadata.Member) bool {
		return s.state.FindMember(member.Name) == nil
	}) {
		s.countEvent("unrefuted_image_from_before_a_removal")
	}
	return true
}

func (f *faultInjector) damageLogTail(target *node) {
	f.scheduleRollback([]*node{target}, 0, func() {}, func() bool {
		if len(target.disk.log.frames) == 0 || !f.toleratesRollback(target) {
			return false
		}
		f.countEvent("log_tail_damaged")
		if f.random.drawBool(0.2) {
			target.stopCleanly()
		}
		damage := drawElement(f.random, target.dropLastFrames, target.tearLastFrames)
		damage(drawElement(f.random, 1, 1, 2, 5))
		return true
	})
}

// scheduleRollback calls prepare, and rollBack after age. rollBack reports whether it has stopped targets.
//
// A rollback matters if targets are all that two majorities share. So the cluster is often split first, with them in
// a bare majority that may remove some of the others. They then restart on the side of those others.
func (f *faultInjector) scheduleRollback(targets []*node, age time.Duration, prepare func(), rollBack func() bool) {
	startTargets := func() {
		for _, target := range targets {
			target.start()
		}
	}
	var outsiders []*node
	heal, delay := func() {}, age
	if f.random.drawBool(0.75) {
		splitDuration := f.random.drawLogDuration(20*time.Millisecond, 3*time.Second)
		delay = max(age, splitDuration)
		f.schedule(delay-splitDuration, func() { outsiders, heal = f.confineToMajority(targets, splitDuration) })
	}
	f.schedule(delay-age, prepare)
	f.schedule(delay-min(delay, f.random.drawLogDuration(time.Millisecond, 100*time.Millisecond)), f.startBurst)
	f.schedule(delay+1, func() {
		heal()
		if f.isStopped || targets[0].getMember() == nil || !rollBack() {
			return
		}
		if len(outsiders) == 0 {
			f.scheduleRepair(startTargets)
			return
		}
		side := newNodeSet(append(outsiders, targets...)...)
		if witness := f.drawMember(func(n *node) bool { return n.isWitness }); witness != nil && f.random.drawBool(0.7) {
			side |= newNodeSet(witness)
		}
		f.blockMessages(matchBothWays(side, ^side))
		f.schedule(f.random.drawLogDuration(time.Millisecond, 100*time.Millisecond), startTargets)
	})
}

// confineToMajority cuts off as many data nodes as a majority that includes targets can spare.
func (f *faultInjector) confineToMajority(targets []*node, duration time.Duration) (outsiders []*node, heal func()) {
	if f.isStopped {
		return nil, func() {}
	}
	spared := f.findLeader()
	if f.random.drawBool(0.3) {
		spared = nil
	}
	outsiders = f.listMembers(func(n *node) bool { return n.isVotingReplica() && !slices.Contains(targets, n) && n != spared })
	f.random.Shuffle(len(outsiders), func(i, j int) { outsiders[i], outsiders[j] = outsiders[j], outsiders[i] })
	outsiders = outsiders[:min(len(outsiders), (len(f.listMembers((*node).mayVote))-1)/2)]
	f.tracef("fault: cut off %v before a rollback of %v", outsiders, targets)
	if f.random.drawBool(0.3) {
		for _, outsider := range outsiders {
			f.schedule(f.random.drawDuration(0, duration), func() {
				if !f.isStopped && outsider.getMember() != nil {
					f.removeMember(outsider)
				}
			})
		}
	}
	side := newNodeSet(outsiders...)
	return outsiders, f.network.addFault(&linkFault{matches: matchBothWays(side, ^side), lossProbability: 1})
}

// toleratesRollback reports whether target's would be the only faulty disk. It may hold the only current log.
func (s *simulation) toleratesRollback(target *node) bool {
	isFaulty := func(n *node) bool {
		return n != target && n.isDamaged() &&
			(!n.getMember().Adding || n.lostIncarnation != 0 || n.isDeclaredLost || n.isRolledBack)
	}
	_, isMinority := s.findDamaged(target, nil)
	return isMinority && len(s.listMembers(isFaulty)) == 0
}

// isImageRefuted reports whether a majority of the other members has a later stamp, in every membership since the
// image's own.
func (s *simulation) isImageRefuted(target *node, image *control.DiskInfo) bool {
	refuting := s.listMembers(func(n *node) bool {
		return n != target && n.isRunning() && !n.isDamaged() && !n.isRemovalRequested &&
			image.Stamp.Less(n.process.control.GetStamp(target.slot))
	})
	// No member may have published the latest state yet.
	for _, state := range append(slices.Collect(maps.Values(s.oracle.controlStates)), s.state) {
		isOutside := func(n *node) bool { return state.FindMember(n.name) == nil || state.GetReadReplicas().Contains(n.slot) }
		members := slices.DeleteFunc(slices.Clone(refuting), isOutside)
		if state.MembershipVersion >= image.Membership.Version && 2*len(members) <= len(state.Members)-1-state.GetReadReplicas().Without(target.slot).Count() {
			return false
		}
	}
	return true
}

// replaceDiskWithImage treats an image that the disk check must reject as the loss of the node's disk.
func (n *node) replaceDiskWithImage(image *disk) {
	n.replaceDisk(image)
	n.hasOldDisk = true
	n.lossImage = image
}

// rollBackDisk kills the node and gives it an earlier state of its disk, which may pass the disk check.
func (n *node) rollBackDisk(earlier *disk) {
	n.kill()
	n.isRollbackEvident = n.isRollbackEvident || n.hasEvidenceAgainst(earlier)
	n.recordVanishedWrites()
	n.disk = earlier
	n.hasOldDisk = true
	n.isRolledBack = true
	n.disk.intactIncarnations = nil
	n.simulation.oracle.recordRollback(n)
	n.simulation.oracle.revertDestroyedFrames(n)
}

// hasEvidenceAgainst reports whether earlier, which is about to replace the node's disk, belongs to another
// incarnation than that disk, or has an older stamp than the members know of its incarnation.
func (n *node) hasEvidenceAgainst(earlier *disk) bool {
	s := n.simulation
	image, imageErr := readControlDisk(earlier.control)
	current, currentErr := readControlDisk(cmp.Or(n.unmountedDisk, n.disk).control)
	member := n.getMember()
	if !s.checkError("read the disks of "+n.name, errors.Join(imageErr, currentErr)) {
		return false
	}
	switch {
	case image == nil || current == nil || member == nil || image.Incarnation != current.Incarnation:
		return true
	case image.Incarnation == member.Incarnation:
		return s.isImageRefuted(n, image)
	}
	return image.Incarnation == member.Predecessor.Incarnation && image.Stamp.Less(member.Predecessor.Stamp)
}

// dropLastFrames kills the node and shortens its log.
func (n *node) dropLastFrames(count int) {
	n.kill()
	log := n.disk.log
	log.frames = log.frames[:max(len(log.frames)-count, 0)]
	n.simulation.tracef("fault: the log of %s now ends at %v", n, log.getLast())
	n.rollBackDisk(n.disk)
}

// tearLastFrames is dropLastFrames that leaves an invalid record, so every write that it destroys needs a loss record.
func (n *node) tearLastFrames(count int) {
	n.kill()
	frames := n.disk.log.frames
	destroyed := frames[max(len(frames)-count, 0):]
	var traced []*loggedWrite
	for _, write := range n.simulation.oracle.writeList {
		if !write.wasRolledBack && containsPosition(destroyed, write.version) {
			traced = append(traced, write)
		}
	}
	n.dropLastFrames(count)
	n.disk.log.markTorn()
	for _, write := range traced {
		write.isRollbackTraced = true
	}
}

// recordRollback records the loss of the writes that n's disk no longer holds.
func (o *oracle) recordRollback(n *node) {
	held := map[*loggedWrite]bool{}
	for _, frames := range append(slices.Collect(maps.Values(n.disk.log.orphans)), n.disk.log.frames) {
		for i := range frames {
			for _, write := range o.frames[getFirstPosition(&frames[i])].writes {
				held[write] = true
			}
		}
	}
	for _, write := range o.writeList {
		if write.holders.Contains(n.index) && !held[write] {
			if !write.wasRolledBack {
				n.rolledBackWrites = append(n.rolledBackWrites, write)
			}
			write.lostHolders = write.lostHolders.With(n.index)
			write.wasRolledBack = true
			write.isRollbackTraced = false
		}
	}
}

// recordVanishedWrites runs before the node's disk is replaced.
func (n *node) recordVanishedWrites() {
	info, err := readControlDisk(n.disk.control)
	if !n.simulation.checkError("read the disk of "+n.name, err) || info == nil {
		return
	}
	for _, write := range n.simulation.oracle.writeList {
		if (write.holders &^ write.lostHolders).Contains(n.index) {
			n.vanishedWrites[write] = info.Incarnation
		}
	}
	n.recordSpreadStamp(*info)
}

// recordSpreadStamp updates spreadStamps for the disk that info describes.
func (n *node) recordSpreadStamp(info control.DiskInfo) {
	for _, peer := range n.simulation.listMembers((*node).isRunning) {
		seen := peer.process.control.GetStamp(n.slot)
		isLater := seen.GetIncarnation() == info.Incarnation && n.spreadStamps[info.Incarnation].Less(seen)
		if !isLater || seen.Counter == 0 {
			continue
		}
		info.Stamp = metadata.Stamp{Run: seen.Run, Counter: seen.Counter - 1}
		if n.simulation.isImageRefuted(n, &info) {
			n.spreadStamps[info.Incarnation] = seen
		}
	}
}

// findRemountedIncarnation returns the incarnation of the disk that was rejected for reason, if the cluster must take
// it for that incarnation's last disk, returning after a failed mount. Otherwise it returns 0.
func (n *node) findRemountedIncarnation(reason error) uint64 {
	s, member := n.simulation, n.getMember()
	info, err := readControlDisk(n.disk.control)
	if !s.checkError("read the disk of "+n.name, err) || info == nil || member == nil {
		return 0
	}
	isRefutedBy := func(predecessor metadata.Predecessor) bool {
		return predecessor.Incarnation == info.Incarnation && info.Stamp.Less(predecessor.Stamp)
	}
	isRefutedByFence := func(fence metadata.Fence) bool { return isRefutedBy(fence.Predecessors[n.slot]) }
	isRefuted := info.Stamp.Less(n.spreadStamps[info.Incarnation]) ||
		isRefutedBy(member.Predecessor) || slices.ContainsFunc(s.state.Fences, isRefutedByFence)
	if isRefuted || n.isDeclaredLost || !errors.Is(reason, control.ErrReplaced) {
		return 0
	}
	return info.Incarnation
}

// recordNoticedRollback makes a rollback that the disk check has rejected for reason an ordinary loss, which needs a
// loss record. That excludes the writes that vanished with the disk for which the rejected one passes.
func (n *node) recordNoticedRollback(reason error) {
	remounted := n.findRemountedIncarnation(reason)
	for _, write := range n.rolledBackWrites {
		if remounted == 0 || n.vanishedWrites[write] != remounted {
			write.wasRolledBack = false
		} else {
			write.remountedSlots = write.remountedSlots.With(n.slot)
		}
	}
}

// recordUnnoticedImage applies the exclusion of recordNoticedRollback to an image that was injected as the loss of a
// disk, because the stamps of a later incarnation refute it.
func (n *node) recordUnnoticedImage(reason error) {
	remounted := n.findRemountedIncarnation(reason)
	if remounted == 0 {
		return
	}
	for write, incarnation := range n.vanishedWrites {
		if incarnation == remounted && !write.wasRolledBack && !n.disk.holdsWrite(write.version) {
			write.wasRolledBack = true
			write.remountedSlots = write.remountedSlots.With(n.slot)
		}
	}
}
