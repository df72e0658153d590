package control

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// maxHeldMessages bounds the Raft messages that wait for a stalled disk. Raft repeats those that are dropped.
const maxHeldMessages = 1024

// raftDurability is the part of a raftGroup that keeps votes and acknowledgements from overtaking the disk.
type raftDurability struct {
	// isDirty says that the raftRecord has changed since its last write began, and isWriting that one is in flight.
	isDirty, isWriting bool
	// sequence numbers the raftRecord on disk.
	sequence uint64
	// held waits for the next write, and is empty unless isDirty. heldInFlight waits for the write in flight.
	held, heldInFlight []*raftpb.Message
}

func (d *raftDurability) isDurable() bool { return !d.isDirty && !d.isWriting }

// dropHeldMessages discards the messages that wait to be sent to peer.
func (d *raftDurability) dropHeldMessages(peer api.NodeID) {
	isForPeer := func(m *raftpb.Message) bool { return getRaftNode(m.GetTo()) == peer }
	d.held = slices.DeleteFunc(d.held, isForPeer)
	d.heldInFlight = slices.DeleteFunc(d.heldInFlight, isForPeer)
}

// deliverWhenDurable delivers m once the Raft state as of now is on disk.
func (g *raftGroup) deliverWhenDurable(m *raftpb.Message) {
	switch {
	case g.isDurable():
		g.deliverRaft(m)
	case len(g.held)+len(g.heldInFlight) >= maxHeldMessages && m.GetTo() != m.GetFrom():
		g.host.CountEvent("control_message_dropped")
	case g.isDirty:
		g.held = append(g.held, m)
	default:
		g.heldInFlight = append(g.heldInFlight, m)
	}
}

// beginWrite returns the next value of RecordRaft, and the function to call once that is on disk.
func (g *raftGroup) beginWrite() (value []byte, finish func(), err error) {
	replicated := g.latest
	record, err := g.buildRecord(g.sequence + 1)
	if err != nil {
		return nil, nil, err
	}
	g.isDirty = false
	g.isWriting = true
	g.heldInFlight = g.held
	g.held = nil
	return g.encodeFormat(record.encode()), func() { g.finishWrite(record.sequence, replicated) }, nil
}

func (g *raftGroup) finishWrite(sequence uint64, replicated metadata.ReplicatedState) {
	// The disk keeps the previous record until the next write, and a dropped dictionary may hold text of rows.
	if replicated.State.CountContentDictionaries() < g.durable.State.CountContentDictionaries() {
		g.isDirty = true
	}
	g.isWriting = false
	g.sequence = sequence
	g.durable = replicated
	for _, m := range g.heldInFlight {
		g.deliverRaft(m)
	}
	g.heldInFlight = nil
}
