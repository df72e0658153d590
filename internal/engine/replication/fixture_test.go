package replication

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/replicastate"
	"github.com/tervola/quorate/internal/host/hosttest"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

// idleStore is the store of a test that applies nothing.
type idleStore struct{ storage.Store }

func (idleStore) GetPressure() float64 { return 0 }

// The nodes of the scripted tests. a1 leads.
const (
	a1 api.NodeID = iota
	a2
	a3
	b1
	b2
	b3
	c1
	c2
	c3
)

const (
	allReplicas   api.NodeSet = 1<<(c3+1) - 1<<a2
	frameInterval             = time.Millisecond
)

var firstSession = Session{Run: 1, Number: 1}

// sentMessage is a decoded call of Send.
type sentMessage struct {
	to api.NodeID
	Message
}

// logFixture is a Log in memory, whose positions a test sets.
type logFixture struct {
	t     *testing.T
	host  *hosttest.Host
	log   *Log
	state *metadata.State
}

func newLogFixture(t *testing.T, options Options) logFixture {
	f := logFixture{t: t, host: hosttest.New(), state: &metadata.State{}}
	f.state.Epoch = 1
	f.state.Leader = a1
	for id, name := range strings.Fields("a1 a2 a3 b1 b2 b3 c1 c2 c3") {
		member := metadata.Member{ID: api.NodeID(id), Name: name, Group: name[:1], CaughtUp: true}
		f.state.Members = append(f.state.Members, member)
	}
	options.TailBytes = 16 << 20
	options.WindowBytes = 1 << 20
	f.log = &Log{host: f.host, store: idleStore{}, options: options}
	return f
}

func encodeFrameAt(index uint64) logentry.Frame {
	header := logentry.Header{Epoch: 1, FirstIndex: index}
	return logentry.EncodeFrame(header, []*logentry.Entry{{Kind: logentry.KindNoop}}, logentry.CompressionNone)
}

func (f *logFixture) takeMessages() (messages []sentMessage) {
	for _, sent := range f.host.TakeSent() {
		message, err := DecodeMessage(sent.Payload)
		require.NoError(f.t, err)
		messages = append(messages, sentMessage{sent.To, message})
	}
	return messages
}

// leaderFixture connects a Sender and a Progress as the engine does. A test scripts the replicas' messages.
type leaderFixture struct {
	logFixture
	states   *replicastate.Tracker
	progress *Progress
	sender   *Sender
}

// newLeaderFixture returns a leader whose replicas have all confirmed its log for a second.
func newLeaderFixture(t *testing.T, options Options) *leaderFixture {
	f := &leaderFixture{logFixture: newLogFixture(t, options)}
	f.states = replicastate.NewTracker(f.host.Time, f.state.GetVotingReplicas())
	f.progress = NewProgress(f.log, f.states)
	f.progress.SetState(f.host.Time, f.state)
	f.sender = NewSender(f.log, 1, a1)
	f.sender.SetProgress(f.progress, 20*time.Millisecond)
	f.streamFrames(time.Second, allReplicas)
	return f
}

func (f *leaderFixture) receiveConfirm(node api.NodeID, session Session, confirm Confirm) {
	now := f.host.Time
	confirm.SentAt = now
	confirm.Echo = now - frameInterval
	f.sender.HandleConfirm(now, node, session, &confirm)
	f.progress.HandleConfirm(now, node, session, &confirm, 0)
	f.sender.SetRedirected(node, f.progress.IsRedirected(node))
}

func (f *leaderFixture) confirmIndex(node api.NodeID, index uint64) {
	f.receiveConfirm(node, firstSession, Confirm{Received: index, Durable: index, Source: a1})
}

// appendFrame runs one pass of the leader with a new frame, and returns what that pass sends.
func (f *leaderFixture) appendFrame() []sentMessage {
	f.host.TakeSent()
	f.host.Time += frameInterval
	now, frame := f.host.Time, encodeFrameAt(f.log.Last.Index+1)
	f.states.ObserveAppend(now, frame.LastIndex, len(frame.Data))
	f.log.Append(frame)
	f.log.Durable = f.log.Last
	f.progress.RecordLocal(now)
	f.states.Update(now)
	f.sender.Advance(now)
	return f.takeMessages()
}

// streamFrames appends frames for duration, each of which confirming confirm at once. It returns the relays used.
func (f *leaderFixture) streamFrames(duration time.Duration, confirming api.NodeSet) (relays api.NodeSet) {
	for range duration / frameInterval {
		relays |= selectRelays(f.appendFrame())
		for node := range confirming.All() {
			f.confirmIndex(node, f.log.Last.Index)
		}
	}
	return relays
}

// requestDirective confirms index in a new session, which the leader answers at once.
func (f *leaderFixture) requestDirective(node api.NodeID, index uint64) *Directive {
	f.host.TakeSent()
	session := f.progress.replicas[node].session
	session.Number++
	f.receiveConfirm(node, session, Confirm{Received: index, Durable: index, Source: a1})
	messages := f.takeMessages()
	require.Len(f.t, messages, 1)
	return messages[0].Directive
}

func selectRelays(messages []sentMessage) (relays api.NodeSet) {
	for _, message := range messages {
		if message.Shard != nil {
			relays = relays.With(message.to)
		}
	}
	return relays
}

func selectDirectRecipients(messages []sentMessage) (recipients api.NodeSet) {
	for _, message := range messages {
		if message.Append != nil && len(message.Append.Frames) > 0 {
			recipients = recipients.With(message.to)
		}
	}
	return recipients
}
