package devcluster

import (
	"fmt"
	"syscall"
	"time"

	"github.com/tervola/quorate/internal/base/units"
	"github.com/tervola/quorate/internal/node"
)

// maxClockOffset keeps a clock that is behind after 1970.
const maxClockOffset = 50 * 365 * 24 * time.Hour

// changeFaultFiles changes the faults that nodes inject into themselves, and waits until they have read them.
func changeFaultFiles(nodes []*supervisedNode, change func(*node.Faults)) error {
	for _, n := range nodes {
		if n.Role == routerRole {
			continue // No safeguard of a router uses its clocks.
		}
		faults := node.ReadFaults(n.faultFile)
		change(&faults)
		if err := replaceFile(n.faultFile, []byte(faults.String())); err != nil {
			return err
		}
	}
	time.Sleep(node.FaultPollInterval)
	return nil
}

// freezeNodes pauses nodes as a hypervisor can: their clocks do not count the pause.
func (c *Cluster) freezeNodes(nodes []*supervisedNode) error {
	if err := changeFaultFiles(nodes, func(faults *node.Faults) { faults.Clock.HidePauses = true }); err != nil {
		return err
	}
	c.signalNodes(nodes, syscall.SIGSTOP)
	return nil
}

// parseFaultChange takes the value of slow-disk, clock-ahead or clock-behind.
func parseFaultChange(action, value string) (func(*node.Faults), error) {
	if action == "slow-disk" {
		delay, err := parseDelay(value)
		return func(faults *node.Faults) { faults.DiskDelay = delay }, err
	}
	offset, err := units.ParseDuration(value)
	if err != nil || offset < 0 || offset > maxClockOffset {
		return nil, fmt.Errorf("invalid clock offset %.32q: expected 0 to %s, such as 1h", value, maxClockOffset)
	}
	if action == "clock-behind" {
		offset = -offset
	}
	return func(faults *node.Faults) { faults.Clock.WallOffset = offset }, nil
}
