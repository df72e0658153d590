package node

import (
	"time"

	"github.com/tervola/quorate/internal/host/eventloop"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/datadir"
)

// maxUnreportedStep is the threshold of the alert QuorateClockWrong.
const maxUnreportedStep = time.Second

// measureWallClockStep returns control.Config.WallClockStep. A cluster's only member has no other member's clock to
// check its own against, so it compares the wall clock with the machine's uptime. See journal/cluster-time.md.
func (i *instance) measureWallClockStep(membership *metadata.Membership) time.Duration {
	n := i.node
	wallTime := n.clock.WallTime()
	current := datadir.ClockAnchor{
		BootID: eventloop.ReadBootID(), BootUnixMicros: wallTime.Add(-eventloop.ReadUptime()).UnixMicro(),
	}
	recorded, err := n.directory.ReadClockAnchor()
	if err != nil {
		n.logger.Warn("cannot read the clock anchor", "error", err)
	}
	isAlone := membership.HasOneMember()
	if isAlone && current.BootID != "" && current.BootID == recorded.BootID {
		step := time.Duration(current.BootUnixMicros-recorded.BootUnixMicros) * time.Microsecond
		if step.Abs() > maxUnreportedStep {
			n.logger.Warn("the wall clock has stepped against the machine's uptime, so rows outlive their TTL by the "+
				"step; correct the clock or, if it is right, delete the file and restart",
				"step", step.Round(time.Millisecond), "file", n.directory.GetClockAnchorPath())
		}
		return step
	}
	if isAlone && i.data != nil && i.data.store.GetAppliedMillis() != 0 {
		storeTime := time.UnixMilli(i.data.store.GetAppliedMillis())
		n.logger.Warn("no second clock shows how long the only member was down: rows expire by its wall clock, "+
			"and early if that is ahead",
			"wall_time", wallTime, "store_time", storeTime, "downtime", wallTime.Sub(storeTime).Round(time.Second))
	}
	// A node must start on a full disk. Without the anchor, its next start counts as a new boot.
	if err := n.directory.WriteClockAnchor(current); err != nil {
		n.logger.Warn("cannot write the clock anchor", "error", err)
	}
	return 0
}
