// Package host is the boundary between the protocol state machines and the machine that runs them.
// The server implements it with goroutines and sockets, the simulator with a seeded event queue.
//
// A state machine is single-threaded and deterministic: it starts no goroutine, reads no clock but
// its Host's, and never lets map iteration order affect what it does.
package host

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/tervola/quorate/internal/api"
)

// Time is a reading of a node's monotonic clock, which counts suspend. It is always positive.
type Time = time.Duration

// Channel selects a connection between two nodes, and the state machine that receives from it.
type Channel uint8

// Channels, each with its receiver.
const (
	ChannelControl     Channel = iota // control.Node
	ChannelReplication                // engine.Engine: log batches and confirmations
	ChannelRequest                    // engine.Engine: request batches from gateways
	ChannelReply                      // gateway.Gateway: reply batches from the leader
	ChannelRebuild                    // engine.Engine: checkpoint transfer
	ChannelMerge                      // engine.Engine: orphan reports and orphan logs
	// ChannelRetired has no sender, and the engine discards its messages. A leader of release 0.4.0 asks replicas for rows
	// on it, and reads them itself when no reply arrives. The number stays, because the rebuild's connections follow it.
	ChannelRetired
	ChannelCount
)

// ChannelRebuild has RebuildConnectionCount connections, because one loss or one window limits a connection's rate. The
// further ones are the Channel values from ChannelCount up to ConnectionBulkReply, which only Host.Send and the
// transport see.
const (
	RebuildConnectionCount = 4
	// ConnectionBulkReply is a second connection of ChannelReply, for large messages that must not delay the replies.
	// It needs api.ClusterVersion5.
	ConnectionBulkReply = ChannelCount + RebuildConnectionCount - 1
	ConnectionCount     = ConnectionBulkReply + 1
)

// GetRebuildConnection returns the argument of Host.Send for a connectionIndex below RebuildConnectionCount.
func GetRebuildConnection(connectionIndex uint64) Channel {
	if connectionIndex == 0 {
		return ChannelRebuild
	}
	return ChannelCount + Channel(connectionIndex) - 1
}

// GetReceivingChannel returns the channel on which messages sent on c are delivered.
func (c Channel) GetReceivingChannel() Channel {
	switch {
	case c == ConnectionBulkReply:
		return ChannelReply
	case c >= ChannelCount:
		return ChannelRebuild
	}
	return c
}

// MaxMessageBytes bounds one message on any channel.
const MaxMessageBytes = 16 << 20

// Queue selects the workers that run blocking work.
type Queue uint8

// Work queues. A serial queue runs its work, and then its completions, in submission order.
const (
	QueueControl Queue = iota // Serial: Raft log and disk stamps.
	QueueLog                  // Serial: every change to the data log and the orphan logs.
	QueueApply                // Serial: every change to the store.
	QueueRead                 // Parallel: short reads on the commit path.
	QueueBulk                 // Parallel: catch-up reads, checkpoints and scans.
	QueueFrame                // Serial: the encoding of large frames, which no read may delay.
	QueueCount
)

// Host serves one state machine. Call its methods only from that machine. Work may call Now.
type Host interface {
	Now() Time
	// WallTime may be wrong by any amount. Expiry and retention use metadata.ClusterTime.
	WallTime() time.Time
	// Send transmits the concatenation of parts as one message, to any node including this one. It
	// never blocks. The message may be lost, and after a reconnection it may overtake earlier
	// messages. The caller never modifies parts or their bytes afterwards.
	Send(to api.NodeID, channel Channel, parts ...[]byte)
	// GetNetworkBacklog returns the bytes that Send has taken and that are in the network or wait for it. It omits
	// those that wait for a process at either end. It costs system calls, so it is not for each message.
	GetNetworkBacklog(to api.NodeID, channel Channel) (byteCount int)
	// Run calls work outside the state machine, and later done (if not nil) inside it.
	Run(queue Queue, work, done func())
	// Fail stops the node after an unrecoverable error, such as a failed fsync. If err wraps
	// storage.ErrCorrupt, the node's next start treats its disk as damaged.
	Fail(err error)
	// CountEvent counts a rare event, named in snake_case, for metrics and simulator coverage.
	CountEvent(name string)
	Logger() *slog.Logger
}

// Machine is a state machine that a Host drives.
type Machine interface {
	// Receive delivers a message. The machine may keep payload but does not modify it.
	Receive(from api.NodeID, channel Channel, payload []byte)
	// Advance runs timers and sends batched output. The host calls it once at the start, after each
	// group of other calls and completions, and no later than the time that it last returned.
	Advance() (deadline Time)
}

// Preparer is a Machine that does part of the work for a message outside itself.
type Preparer interface {
	// Prepare runs on the goroutine that has received a message, concurrently with the machine, and does not block.
	// Unless the result is nil, the host calls it in place of Receive. The host may also skip Prepare.
	Prepare(from api.NodeID, channel Channel, payload []byte) (receive func())
}

// SendFunc is Host.Send.
type SendFunc func(to api.NodeID, channel Channel, parts ...[]byte)

// OutputStage is a Host that computes and sends a machine's messages outside that machine.
type OutputStage interface {
	// QueueOutput has the meaning of RunOutput.
	QueueOutput(work func(send SendFunc))
}

// RunOutput calls work at once, or later outside the machine, in the order of the machine's calls of Send and RunOutput.
// So work must not block, and may use only immutable values and state that belongs to such work.
func RunOutput(h Host, work func(send SendFunc)) {
	if stage, hasStage := h.(OutputStage); hasStage {
		stage.QueueOutput(work)
	} else {
		work(h.Send)
	}
}

// CheckError reports whether err is nil. Otherwise it stops the node, naming the action that failed.
func CheckError(h Host, action string, err error) bool {
	if err != nil {
		h.Fail(fmt.Errorf("%s: %w", action, err))
	}
	return err == nil
}

// RunChecked runs work on queue and then calls succeeded, or stops the node if work failed.
func RunChecked(h Host, queue Queue, action string, work func() error, succeeded func()) {
	var err error
	h.Run(queue, func() { err = work() }, func() {
		if CheckError(h, action, err) {
			succeeded()
		}
	})
}
