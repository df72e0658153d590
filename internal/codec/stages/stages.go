// Package stages divides the latency of a write into consecutive stages. See journal/stage-times.md.
//
// Every write is timed, mostly by clock readings that its whole batch shares. No two machines' clocks are subtracted:
// the leader returns its durations with each reply batch, and Network is what they leave of the gateway's round trip.
package stages

import "time"

// Stage is one part of a write's latency. Each begins where the previous one ends.
type Stage uint8

// Stages, each with the event that ends it. The first begins when the read from the client's socket returns.
const (
	Parse        Stage = iota // The command is parsed and authorized.
	Compress                  // Its values are compressed.
	GatewayQueue              // Its last attempt joins a batch.
	Send                      // The batch is encoded and given to the transport.
	Network                   // Both directions, with the transports' queues.
	LeaderInbox               // The leader has decoded the batch, and its loop has taken it.
	Prefetch                  // Its keys are read or hinted, and its connection's earlier requests are sequenced.
	Sequence                  // The stream's turn in the sequencer ends.
	Frame                     // Its frame is in the leader's log, ready to be sent and written.
	Majority                  // The safe index has passed it.
	Rule                      // The step in force is met, its dependencies have committed, and the reply leaves.
	ReplyQueue                // The gateway encodes the reply, after those of the connection's earlier commands.
	ReplyWrite                // The write to the client's socket returns.
	Count
)

var names = [Count]string{
	"parse", "compress", "gateway_queue", "send", "network", "leader_inbox", "prefetch", "sequence", "frame",
	"majority", "rule", "reply_queue", "reply_write",
}

func (s Stage) String() string { return names[s] }

// Durations holds the time in each Stage.
type Durations [Count]time.Duration

// GetTotal returns the sum of all stages.
func (d *Durations) GetTotal() (total time.Duration) {
	for _, duration := range d {
		total += duration
	}
	return total
}
