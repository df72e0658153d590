package sim

import (
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/host"
)

const (
	// linkQuantum is how long a connection uses a link before the next one does.
	linkQuantum = 2 * time.Millisecond
	// messageHeaderBytes is what the transport adds to a payload.
	messageHeaderBytes = 8
)

// limitedLink bounds the bytes per second that one node receives, or sends. As with TCP, each connection has its own
// queue, the busy connections share the bandwidth equally, and a message is delivered when its last byte has arrived.
type limitedLink struct {
	simulation     *simulation
	bytesPerSecond float64
	// output takes each message that has passed.
	output func(*message)
	// busy holds the connections that have messages, in round-robin order. The first is transmitting.
	busy []*connectionQueue
	// turnBytes is what the first of busy has sent in its present turn.
	turnBytes int
}

type connectionQueue struct {
	sender, receiver *process
	connection       host.Channel
	messages         deque.Deque[*message]
	// sentBytes of the first message have arrived.
	sentBytes int
}

// limitBandwidth limits what target receives, and returns a function that removes the limit.
func (n *network) limitBandwidth(target *node, bytesPerSecond float64) (heal func()) {
	return n.addLimit(&n.limits[target.index], bytesPerSecond, (*message).deliver)
}

// limitUplink limits what source sends, and returns a function that removes the limit.
func (n *network) limitUplink(source *node, bytesPerSecond float64) (heal func()) {
	return n.addLimit(&n.uplinks[source.index], bytesPerSecond, n.transmit)
}

func (n *network) addLimit(slot **limitedLink, bytesPerSecond float64, output func(*message)) (heal func()) {
	removeLimit(slot)
	*slot = &limitedLink{simulation: n.simulation, bytesPerSecond: bytesPerSecond, output: output}
	return func() { removeLimit(slot) }
}

func removeLimit(slot **limitedLink) {
	link := *slot
	if link == nil {
		return
	}
	*slot = nil
	for _, queue := range link.busy {
		for queue.messages.Len() > 0 {
			link.output(queue.messages.PopFront())
		}
	}
	link.busy = nil
}

func (l *limitedLink) enqueueMessage(m *message) {
	index := slices.IndexFunc(l.busy, func(queue *connectionQueue) bool {
		return queue.sender == m.sender && queue.receiver == m.receiver.process && queue.connection == m.connection
	})
	if index >= 0 {
		l.busy[index].messages.PushBack(m)
		return
	}
	queue := &connectionQueue{sender: m.sender, receiver: m.receiver.process, connection: m.connection}
	queue.messages.PushBack(m)
	l.busy = append(l.busy, queue)
	if len(l.busy) == 1 {
		l.startQuantum()
	}
}

func (l *limitedLink) getQuantumBytes() int { return 1 + int(l.bytesPerSecond*linkQuantum.Seconds()) }

func (l *limitedLink) startQuantum() {
	queue := l.busy[0]
	remainingBytes := messageHeaderBytes + len(queue.messages.Front().payload) - queue.sentBytes
	size := min(remainingBytes, l.getQuantumBytes()-l.turnBytes)
	l.turnBytes += size
	queue.sentBytes += size
	duration := time.Duration(float64(size) / l.bytesPerSecond * float64(time.Second))
	l.simulation.schedule(duration, func() { l.endQuantum(size == remainingBytes) })
}

func (l *limitedLink) endQuantum(isMessageComplete bool) {
	if len(l.busy) == 0 {
		return // The limit was removed.
	}
	queue := l.busy[0]
	switch {
	case queue.receiver.isStopped || queue.sender.hasLostSendBuffers:
		queue.messages.Clear()
	case isMessageComplete:
		queue.sentBytes = 0
		l.output(queue.messages.PopFront())
	}
	hasMessages := queue.messages.Len() > 0
	if !hasMessages || !l.simulation.network.coalescesMessages || l.turnBytes == l.getQuantumBytes() {
		l.turnBytes = 0
		l.busy = l.busy[1:]
		if hasMessages {
			l.busy = append(l.busy, queue)
		}
	}
	if len(l.busy) > 0 {
		l.startQuantum()
	}
}
