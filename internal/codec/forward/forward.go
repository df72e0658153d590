// Package forward defines the messages between a gateway and the write leader.
//
// A gateway sends numbered request batches on a stream, and the leader sequences them in that order.
// The leader opens a stream at Sequence 1 if it is newer than the gateway's last, and first discards what
// it has not sequenced of the older one. It answers a gap, or an unknown stream, with Reset. After a Reset,
// a gap in the replies or a change of leader, the gateway opens a new stream and resends every unanswered
// request in its original order. The leader answers an empty request batch with a reply batch, so a
// waiting gateway detects the loss of the last message in either direction by sending one.
//
// A leader that cannot sequence yet (no lease, epoch not started, handover) holds the batches, and
// refuses their requests after HoldTimeout. A node that does not lead Epoch answers with Reset.
//
// A read whose reply exceeds its byte limit is deferred: it gets api.Response.RequiredByteLimit, and the
// leader discards the later requests of its session that were sent before the gateway knew.
package forward

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/stages"
	"github.com/tervola/quorate/internal/flow/overload"
)

// HoldTimeout is how long the leader holds a request that it cannot sequence.
const HoldTimeout = 2 * time.Second

// RouterStreamTimeout is how long the leader keeps a router's idle stream: at least that, and at most twice that.
// Forgetting one is safe: a stream carries requests only after its first batch was answered, so its delayed batches are
// then reset.
const RouterStreamTimeout = 10 * time.Second

// StreamID identifies a stream.
type StreamID struct {
	// Router is 0 for a node's gateway. Otherwise it stands for a router's.
	Router uint64
	// Run is metadata.View.Run of a node's process, or metadata.SharedRouterRun.
	Run    uint64
	Number uint64
}

// Precedes orders the streams of one gateway.
func (id StreamID) Precedes(other StreamID) bool {
	return id.Run < other.Run || (id.Run == other.Run && id.Number < other.Number)
}

// RequestBatch travels on host.ChannelRequest.
type RequestBatch struct {
	// ClusterVersion selects the format. Decoding gives 0 for that of api.FirstClusterVersion.
	ClusterVersion int
	Stream         StreamID
	Epoch          uint64
	Sequence       uint64
	// StateVersion is the gateway's metadata.State.Version, less its GrantUpdateCount. The leader holds the batch until
	// it has applied that version, so a request never misses a table or scope that its gateway knew.
	StateVersion uint64
	// DeferralCount is how many deferrals of requests with a Session the gateway has received on this stream.
	DeferralCount uint64
	// IsUnanswered says that the gateway has had no reply for a while. It needs api.ClusterVersion5.
	IsUnanswered bool
	// HasServedInteractive says that the gateway has answered a client without a pipeline since its last batch.
	HasServedInteractive bool
	// AcceptsWaiting says that the gateway follows ReplyBatch.Waiting. It needs api.ClusterVersion5.
	AcceptsWaiting bool
	// EnforcesRetention says that the gateway follows ReplyBatch.Retention. It needs api.ClusterVersion5, and so do the
	// next two fields.
	EnforcesRetention bool
	// SharesLeaderMachine says that the gateway belongs to a router on the leader's machine.
	SharesLeaderMachine bool
	// MirroredWrites holds writes whose receipts had Retention.NeedsMirror.
	MirroredWrites []RetainedWrite
	// WriteReport is zero in most batches, and in all before api.ClusterVersion6.
	WriteReport overload.WriteReport
	Requests    []api.Request
	// operations backs the Operations of a decoded batch's Requests.
	operations []api.Operation
}

// ReplyBatch travels on host.ChannelReply. Its responses are in no particular order.
type ReplyBatch struct {
	Stream StreamID
	// Sequence counts the stream's reply batches from 1. It is 0 if Reset is set.
	Sequence uint64
	// Sequenced is the Sequence of the last request batch that the leader has sequenced or refused,
	// together with all earlier ones, apart from Waiting. The gateway bounds the bytes that it sends beyond it.
	Sequenced uint64
	Waiting   Waiting
	// Settled is the Sequence up to which the commit index has passed every batch's entries. Those requests use no credit,
	// unless they are in Waiting.
	Settled uint64
	// UnconfirmedTag, unless 0, is the first tag that no confirmation of the epoch has followed. See IsUnconfirmed.
	UnconfirmedTag uint64
	// Credits is nil if the last ones of the stream still apply.
	Credits *overload.Credits
	// NodeNames, unless nil, is the api.Receipt.NodeNames of Responses.
	NodeNames *api.NodeNames
	Reset     bool
	Contact   Contact
	Retention Retention
	Responses []api.Response
	// Runs holds the leader's stage times for Responses.
	Runs []stages.Run
}

// Contact describes the leader's log at the time of a reply. While the leader is not serving, it has
// only WriteOutage and Catalog.
type Contact struct {
	// Position is the end of the log.
	Position api.Position
	// SafeIndex ends the part of the log that a majority holds. A gateway retains the writes that it acknowledges above
	// it.
	SafeIndex uint64
	// ReplicatedIndex ends the part of the log that is safe or that a second machine has stored. The loss of the leader
	// alone loses only later writes, so a gateway may omit no such write from its report.
	ReplicatedIndex uint64
	// StaleIndex was the end of the log about the maximum age of an attempt ago.
	StaleIndex uint64
	// WriteOutage, unless empty, says why writes cannot commit.
	WriteOutage string
	// HasInteractiveClients says that a recent batch of any gateway had HasServedInteractive.
	HasInteractiveClients bool
	// HasParallelReads asks the gateway to send an EpochCheck with its reads. Once set, it stays set in the epoch.
	HasParallelReads bool
	Catalog          Catalog
}

// Catalog describes the leader's tables to a gateway's order check. It is zero before api.ClusterVersion5, which has no
// index.
type Catalog struct {
	// Version is positive, and grows with each creation or drop of a table or an index.
	Version uint64
	// UniqueTables holds the tables that have a unique index.
	UniqueTables TableFilter
}

// MayPrecedeConfirmation reports whether a leader with Contact.HasParallelReads sends response at once.
func MayPrecedeConfirmation(response *api.Response) bool {
	return response.Kind.IsRead() && response.Error == nil && !response.IsDeferred()
}

// IsUnconfirmed reports whether response may be from a deposed leader, given the stream's last
// ReplyBatch.UnconfirmedTag.
func IsUnconfirmed(response *api.Response, unconfirmedTag uint64) bool {
	return unconfirmedTag != 0 && response.Tag >= unconfirmedTag && MayPrecedeConfirmation(response)
}
