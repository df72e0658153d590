package control

import (
	"encoding/binary"
	"encoding/json"
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// messageVersion is the lowest first byte of a message. encodeFormat raises it.
const messageVersion = 3

type messageKind uint8

// Message kinds, each with the meaning of its fields.
const (
	kindRaft           messageKind = iota + 1 // body: a Raft message; stamps: all
	kindProposal                              // body: a proposal, for the controller
	kindHeartbeat                             // epoch; value: send time; flag: a majority is answering; stamps: some voters'; body: cluster time, lease, slow nodes[, probe[, hold[, clock offset[, silence timeout]]]]
	kindPromise                               // epoch and value of the heartbeat; stamps: the sender's and the leader's, as stored; body: wall time, lease[, a probeReport[, a clockReading[, available millicores]]]
	kindSuspicion                             // epoch; flag: its leader is silent
	kindSealReport                            // epoch; body: a sealReport
	kindStamps                                // stamps: gossip
	kindStampQuery                            // value: nonce; epoch: the sender's Membership.Version; stamps: the sender's; body: a checkQuery
	kindStampReply                            // value: nonce; stamps: all; body: a checkAnswer
	kindMembership                            // body: a Membership that bars the recipient's incarnation
	kindVersionQuery                          // no fields
	kindVersionReply                          // value: the sender's published State.Version
	kindRelayRequest                          // value: destination; body: a message
	kindRelayed                               // value: origin; body: a message
	kindForeignCluster                        // no fields: the answer to another cluster's kindStampQuery
	kindAwaited                               // value: nonce; epoch: send time; stamps: the sender's; body: nodes
	kindWaiver                                // value and epoch: the ID and incarnation of a member that is declared lost
	kindLogQuery                              // no fields
	kindLogReply                              // body: the sender's raftRecord
	kindEpochQuery                            // epoch; value: send time; flag: set only by release 0.4.0, which needs it in the reply
	kindEpochReply                            // epoch, value and flag of the query; body: wall time[, a clockReading]
	kindPing                                  // value: send time
	kindPong                                  // value of the ping
	kindSuccessorQuery                        // epoch; value: SuccessorQuery.Nodes; body: its LogRate[, its MaxRoundTrip]; from cluster version 5 on
	kindSuccessorReply                        // epoch of a query whose check the sender passes
	kindLimit
)

// message is the one layout of all control messages.
type message struct {
	kind messageKind
	// clusterHash and incarnation identify the sender. The incarnation of an empty node is 0.
	clusterHash, incarnation uint64
	// hearsRecipient says that the sender has recently received a message directly from the recipient.
	hearsRecipient bool
	flag           bool
	epoch, value   uint64
	// stampNodes selects the stamps to send; stamps holds those received.
	stampNodes api.NodeSet
	stamps     []nodeStamp
	body       []byte

	// Decoding sets the field that body holds.
	raft        *raftpb.Message
	proposal    *metadata.Proposal
	membership  *metadata.Membership
	query       *checkQuery
	answer      *checkAnswer
	log         *raftRecord
	report      metadata.SealReport
	unixMicros  int64
	reading     clockReading
	leaseLength time.Duration
	probe       probeReport
	isProbe     bool
	// clockOffset is a result of encodeClockOffset. It is empty before cluster version 5.
	clockOffset []byte
	// silenceTimeout is a result of placementProbe.getSilenceTimeout. It is 0 before cluster version 6.
	silenceTimeout time.Duration
	// hold.EndsAt is relative to the time of sending.
	hold      metadata.Hold
	slowNodes api.NodeSet
	awaited   api.NodeSet
	logRate   uint64
	// maxRoundTrip is metadata.SuccessorQuery.MaxRoundTrip. It is 0 before cluster version 6.
	maxRoundTrip time.Duration
}

// findStamp returns the received stamp of node, or the zero Stamp.
func (m *message) findStamp(node api.NodeID) metadata.Stamp {
	if record := metadata.FindElement(m.stamps,
		func(record *nodeStamp) bool { return record.node == node }); record != nil {
		return record.stamp
	}
	return metadata.Stamp{}
}

func (m *message) encode(stamps *stampTable) []byte {
	buffer := make([]byte, 0, 32+len(m.body)+12*m.stampNodes.Count())
	buffer = binary.LittleEndian.AppendUint64(append(buffer, messageVersion, byte(m.kind)), m.clusterHash)
	buffer = wire.AppendBool(wire.AppendBool(buffer, m.hearsRecipient), m.flag)
	buffer = appendUints(buffer, m.incarnation, m.epoch, m.value)
	return append(stamps.appendTo(buffer, m.stampNodes), m.body...)
}

// decode replaces m, reusing the capacity of m.stamps. The body aliases payload.
func (m *message) decode(payload []byte) error {
	const fixedBytes = 10
	if len(payload) < fixedBytes || payload[0] < messageVersion || payload[1] == 0 || payload[1] >= byte(kindLimit) {
		return wire.ErrMalformed
	}
	*m = message{kind: messageKind(payload[1]), clusterHash: binary.LittleEndian.Uint64(payload[2:]), stamps: m.stamps[:0]}
	reader := wire.NewReader(payload[fixedBytes:])
	m.hearsRecipient = reader.Bool()
	m.flag = reader.Bool()
	readUints(reader, &m.incarnation, &m.epoch, &m.value)
	m.stamps = readStamps(reader, m.stamps)
	m.body = reader.Rest()
	if err := reader.Err(); err != nil {
		return err
	}
	return m.decodeBody(int(payload[0]))
}

func (m *message) decodeBody(formatVersion int) error {
	switch {
	case m.kind == kindRaft:
		m.raft = &raftpb.Message{}
		return proto.Unmarshal(m.body, m.raft)
	case m.kind == kindHeartbeat, m.kind == kindPromise, m.kind == kindEpochReply:
		reader := wire.NewReader(m.body)
		m.unixMicros = reader.Int()
		if m.kind != kindEpochReply {
			m.leaseLength = time.Duration(min(reader.Uint(), math.MaxInt64))
		}
		if m.kind == kindHeartbeat {
			m.slowNodes = api.NodeSet(reader.Uint())
			m.isProbe = reader.Len() > 0 && reader.Bool()
		}
		if m.kind == kindHeartbeat && reader.Len() > 0 {
			m.hold.Nodes = api.NodeSet(reader.Uint())
			m.hold.EndsAt = time.Duration(min(reader.Uint(), uint64(time.Minute)))
			m.hold.StepTimeout = time.Duration(min(reader.Uint(), uint64(time.Hour)))
		}
		if m.kind == kindHeartbeat && reader.Len() > 0 {
			m.clockOffset = reader.Bytes()
		}
		if m.kind == kindHeartbeat && reader.Len() > 0 {
			m.silenceTimeout = time.Duration(min(reader.Uint(), uint64(maxSilenceTimeout)))
		}
		if m.kind == kindPromise && reader.Len() > 0 {
			m.probe.delay = time.Duration(min(reader.Uint(), uint64(time.Hour)))
			m.probe.cpuWaitPercent = min(reader.Uint(), maxWaitPercent)
			m.probe.coreCount = reader.Uint()
			m.probe.availableCores = float64(m.probe.coreCount) * 100 / float64(100+m.probe.cpuWaitPercent) // Unless it follows.
			if m.probe.hasStealPercent = reader.Len() > 0; m.probe.hasStealPercent {
				m.probe.stealPercent = min(reader.Uint(), maxWaitPercent)
			}
		}
		if m.kind != kindHeartbeat && formatVersion >= api.ClusterVersion5 {
			m.reading = clockReading{run: reader.Uint(), time: host.Time(min(reader.Uint(), math.MaxInt64))}
		} else if m.kind == kindPromise {
			reader.Rest() // Release 0.4.0 appends a list of refusals.
		}
		if m.kind == kindPromise && formatVersion >= api.ClusterVersion6 && reader.Len() > 0 {
			m.probe.availableCores = float64(reader.Uint()) / 1000
		}
		return reader.Err()
	case m.kind == kindAwaited:
		reader := wire.NewReader(m.body)
		m.awaited = api.NodeSet(reader.Uint())
		return reader.Err()
	case m.kind == kindSuccessorQuery:
		reader := wire.NewReader(m.body)
		m.logRate = reader.Uint()
		if reader.Len() > 0 {
			m.maxRoundTrip = time.Duration(min(reader.Uint(), uint64(time.Hour)))
		}
		return reader.Err()
	case m.kind == kindProposal:
		m.proposal = &metadata.Proposal{}
		return json.Unmarshal(m.body, m.proposal)
	case m.kind == kindSealReport:
		reader := wire.NewReader(m.body)
		m.report = metadata.SealReport{
			Run: reader.Uint(), Backlog: reader.Uint(), Position: reader.Position(),
			Unfit: reader.Bool(), Isolated: reader.Bool(), Uncertain: reader.Bool(), Torn: reader.Bool(),
		}
		return reader.Err()
	case m.kind == kindLogReply:
		reader := wire.NewReader(m.body)
		if reader.Byte() != recordVersion {
			return wire.ErrMalformed
		}
		m.log = &raftRecord{}
		m.log.decode(reader, recordVersion)
		return reader.Err()
	case m.kind == kindMembership:
		m.membership = &metadata.Membership{}
		if err := json.Unmarshal(m.body, m.membership); err != nil {
			return err
		}
	case m.kind == kindStampQuery:
		m.query = &checkQuery{}
		return json.Unmarshal(m.body, m.query)
	case m.kind == kindStampReply:
		m.answer = &checkAnswer{}
		if err := json.Unmarshal(m.body, m.answer); err != nil {
			return err
		}
		m.membership = m.answer.Membership
	case (m.kind == kindRelayRequest || m.kind == kindRelayed || m.kind == kindWaiver) && m.value >= api.MaxMembers:
		return wire.ErrMalformed
	}
	hasInvalidID := func(member *metadata.Member) bool { return member.ID >= api.MaxMembers }
	if m.membership != nil && metadata.FindElement(m.membership.Members, hasInvalidID) != nil {
		return wire.ErrMalformed
	}
	return nil
}

// encode omits Node and Incarnation, which the message's origin gives.
func encodeSealReport(r *metadata.SealReport) []byte {
	buffer := wire.AppendPosition(appendUints(make([]byte, 0, 32), r.Run, r.Backlog), r.Position)
	for _, flag := range []bool{r.Unfit, r.Isolated, r.Uncertain, r.Torn} {
		buffer = wire.AppendBool(buffer, flag)
	}
	return buffer
}

func appendUints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = wire.AppendUint(buffer, value)
	}
	return buffer
}

func readUints(reader *wire.Reader, values ...*uint64) {
	for _, value := range values {
		*value = reader.Uint()
	}
}

func readNode(reader *wire.Reader) api.NodeID {
	node := reader.Byte()
	if node >= api.MaxMembers {
		reader.Fail()
		return 0
	}
	return api.NodeID(node)
}
