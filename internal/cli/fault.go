package cli

import (
	"context"

	"github.com/tervola/quorate/internal/devtools/devcluster"
)

// FaultCommand is `quorate fault`.
type FaultCommand struct {
	DevDirectoryFlag
	OneWay    bool     `help:"For partition: block only what the named nodes send."`
	Action    string   `arg:"" help:"One of the actions above."`
	Arguments []string `arg:"" optional:"" help:"Its nodes and value."`
}

// Help implements kong.HelpProvider.
func (*FaultCommand) Help() string {
	return `Actions:

	kill NODE...          SIGKILL; the node stays down until start
	stop NODE...          SIGTERM; a write leader hands over first
	start NODE...
	replace ROUTER...     start a router that takes over from the running one
	pause NODE...         SIGSTOP
	freeze NODE...        pause, and hide the pause from the node's clocks
	resume NODE...
	wipe NODE...          kill, then empty the data directory
	flip-bit NODE [GLOB]  kill, then flip one bit in a random file
	truncate NODE [GLOB]  kill, then cut a random file short
	flip-last-record NODE kill, then flip one bit in the last log record
	save-image NODE...    copy the data directory
	restore-image NODE... kill, then return to that copy
	unmount NODE...       kill, then hide the data behind an empty directory
	mount NODE...         kill, then bring the hidden data back
	delay NODE 30ms       delay what the node sends to other nodes
	loss NODE 5%          packet loss, modelled as retransmission delays
	bandwidth NODE 10MB   bytes per second, in each direction
	slow-disk NODE 30ms   delay every disk write
	clock-ahead NODE 1h   offset the wall clock; also clock-behind
	partition a1,a2,a3    silently separate these nodes from the rest
	stall-log a1,a2       block only the log that these nodes send to the rest
	stall-control c1      block only the control messages to and from these nodes
	heal                  end all link, clock and slow-disk faults`
}

// Run implements the command.
func (c *FaultCommand) Run(ctx context.Context) error {
	arguments := append([]string{c.Action}, c.Arguments...)
	if c.OneWay {
		arguments = append(arguments, devcluster.OneWayFlag)
	}
	return devcluster.SendFault(ctx, c.Dir, arguments...)
}
