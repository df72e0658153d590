// Package rebuild copies a checkpoint of one node's store (the source) to another node (the target)
// whose log is too far behind. The target pulls: it requests chunks within a window and a rate limit,
// and requests lost ones again, so the source keeps no buffers and no timers per chunk.
//
// The source deletes each file of the checkpoint once the target has it. Two other replicas (the holders) pin the log
// that follows the checkpoint, and feed the catch-up. See journal/rebuild.md.
package rebuild

import (
	"cmp"
	"errors"
	"math"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/storage"
)

// Errors passed to the callback of Transfer.Start.
var (
	ErrCanceled     = errors.New("rebuild was canceled")
	ErrSourceSilent = errors.New("rebuild source does not respond")
	ErrInProgress   = errors.New("a rebuild is already in progress")
)

// Options configures a Transfer. A zero field selects its default.
type Options struct {
	// BytesPerSecond limits the rate at which this node fetches. The default, 500 MiB/s, copies 1 TB in 32 minutes,
	// and leaves half of a 10 Gbit/s link. On a slower link or disk, the window and the disk's budget set the rate.
	BytesPerSecond int64
	// ChunkBytes is the size of one message, at most 4 MiB. The default is 256 KiB.
	ChunkBytes int64
	// WindowChunks bounds the chunks that are requested but not yet staged. The default is 128.
	WindowChunks int
	// SilenceTimeout ends an attempt whose source sends nothing, unless much is staged. The default is 2 s.
	SilenceTimeout time.Duration
	// SessionTimeout is how long a source keeps its checkpoint for a target that requests nothing new, and a holder its
	// log for a target that is silent or, after the install, does not gain on it. The default is 1 minute.
	SessionTimeout time.Duration
}

// LogRange says that a node's log has the entries in (BaseIndex, DurableIndex].
type LogRange struct {
	BaseIndex, DurableIndex uint64
	// AwaitsPeer says that the log cannot grow until a peer has copied a checkpoint. The node then pins it for no target,
	// because that peer may be the target, and starts no copy while it has a pin.
	AwaitsPeer bool
}

// Transfer is all roles of one node. It runs inside the engine's state machine.
type Transfer struct {
	source source
	target target
	pins   logPins
}

// environment is what all roles use.
type environment struct {
	host    host.Host
	store   storage.Store
	options Options
	// lastDictionary is the newest compression dictionary in the node's durable control state.
	lastDictionary uint64
	// stateVersion numbers the durable control state. accessVersion covers each revocation that preceded an entry.
	stateVersion, accessVersion uint64
	// usableBytes is the free disk space above the node's reserve.
	usableBytes int64
	log         LogRange
	// followers are the data nodes other than this one and the leader.
	followers api.NodeSet
	// unusableHolders cannot feed this node, so their pins would only keep it from the checkpoint that it needs.
	unusableHolders api.NodeSet
}

// getMinUsableBytes returns the usableBytes below which a checkpoint or a pin that begins now is released.
func (e *environment) getMinUsableBytes() int64 { return e.usableBytes / 4 }

func (e *environment) sendMessage(to api.NodeID, m message) {
	e.host.Send(to, host.ChannelRebuild, m.encode())
}

// New returns an idle Transfer.
func New(h host.Host, store storage.Store, options Options) *Transfer {
	shared := &environment{host: h, store: store, usableBytes: math.MaxInt64, options: Options{
		BytesPerSecond: cmp.Or(options.BytesPerSecond, 500<<20),
		ChunkBytes:     min(cmp.Or(options.ChunkBytes, 256<<10), maxChunkBytes),
		WindowChunks:   cmp.Or(options.WindowChunks, 128),
		SilenceTimeout: cmp.Or(options.SilenceTimeout, 2*time.Second),
		SessionTimeout: cmp.Or(options.SessionTimeout, time.Minute),
	}}
	t := &Transfer{
		target: target{environment: shared, holders: logHolders{environment: shared}, stagingBytes: math.MaxInt64},
		pins:   logPins{environment: shared},
	}
	t.source = source{environment: shared, pins: &t.pins}
	return t
}

// SetLastDictionary records the last compression dictionary on this node's disk. A target accepts a checkpoint
// only once it has every dictionary that the source had, so that its disk can be decoded alone.
func (t *Transfer) SetLastDictionary(id uint64) { t.source.lastDictionary = id }

// SetVersions makes a target accept a checkpoint only once its stateVersion has reached the source's accessVersion.
func (t *Transfer) SetVersions(stateVersion, accessVersion uint64) {
	t.source.stateVersion = stateVersion
	t.source.accessVersion = accessVersion
}

// SetUsableBytes records the free disk space above the node's reserve. A source gives up a checkpoint, and a
// holder its log, once three quarters of the space that it began with are gone.
func (t *Transfer) SetUsableBytes(byteCount int64) { t.source.usableBytes = byteCount }

// SetFollowers records the data nodes other than this one and the leader. A target asks them to pin their log.
func (t *Transfer) SetFollowers(nodes api.NodeSet) { t.source.followers = nodes }

// SetUnusableHolders records the nodes that cannot feed this one. A change of role may have left one with a pin.
func (t *Transfer) SetUnusableHolders(nodes api.NodeSet) { t.source.unusableHolders = nodes }

// Receive handles a message from host.ChannelRebuild. A damaged message is treated as lost.
func (t *Transfer) Receive(from api.NodeID, payload []byte) {
	switch m, err := decodeMessage(payload); {
	case err != nil:
		t.source.host.CountEvent("rebuild_invalid_message")
		t.source.host.Logger().Warn("discarded rebuild message", "from", from, "error", err)
	case m.kind < kindPin:
		t.source.receive(from, m)
	case m.kind == kindPin:
		t.pins.pinLog(from, m.index)
	case m.kind == kindLogProgress:
		t.pins.movePin(from, m.index)
	default:
		t.target.receive(from, m)
	}
}

// Advance runs the timers. Call it at least every 50 ms.
func (t *Transfer) Advance(log LogRange) {
	t.source.log = log
	t.source.expireSessions()
	t.pins.advance()
	t.target.advance()
}

// Start fetches from source, and durably installs, a checkpoint whose applied index exceeds minIndex.
// The caller does not apply until done is called, which happens once and never inside Start or Cancel.
// After an error the store is unchanged, unless the error wraps storage.ErrCorrupt, and a later Start
// with the same source resumes. An error that wraps storage.ErrDiskFull is no fault of the source.
func (t *Transfer) Start(source api.NodeID, minIndex uint64, done func(applied api.Position, err error)) {
	t.target.start(source, minIndex, done)
}

// Cancel ends the current attempt with ErrCanceled, unless its install has begun.
func (t *Transfer) Cancel() {
	if current := t.target.attempt; current != nil && !current.isInstalling {
		t.target.finishAttempt(api.Position{}, ErrCanceled)
	}
}

// GetPinnedIndex returns the highest index that this node may trim from its log without stranding a
// target, or math.MaxUint64. The pin follows a target after its install, until it has caught up.
func (t *Transfer) GetPinnedIndex() uint64 { return t.pins.getLowestIndex() }

// IsLogPinned reports whether a peer retains this node's next entry, so that it needs no checkpoint. A silent peer
// counts for as long as the last copy took.
func (t *Transfer) IsLogPinned() bool { return t.target.holders.nodes != 0 }

// GetProgress returns the staged and the total bytes of the current attempt, or zeros.
func (t *Transfer) GetProgress() (stagedBytes, totalBytes int64) {
	if current := t.target.attempt; current != nil && current.window != nil {
		return current.getStagedBytes(), current.totalBytes
	}
	return 0, 0
}
