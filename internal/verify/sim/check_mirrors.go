package sim

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/lostwrite"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// mirrorLog holds what the messages show about the writes of gateways on the leader's machine.
type mirrorLog struct {
	// batches holds each batch of writes that a leader has passed on.
	batches map[mirroredBatch][]mirroredWrite
	// mirrors holds the processes that have confirmed each position, and operationMirrors those of them that were given
	// its operations. The receipt of an AWAIT or an OUTCOME has none.
	mirrors, operationMirrors map[api.Position][]*process
	// delayedCalls holds a copy of each call with each receipt that its gateway had to delay. Its client may not have
	// got that receipt.
	delayedCalls []*call
}

type mirroredBatch struct {
	epoch, sequence uint64
	node            api.NodeID
	stream          forward.StreamID
}

type mirroredWrite struct {
	index         uint64
	hasOperations bool
}

func newMirrorLog() mirrorLog {
	return mirrorLog{
		batches: map[mirroredBatch][]mirroredWrite{},
		mirrors: map[api.Position][]*process{}, operationMirrors: map[api.Position][]*process{},
	}
}

// observeMirror follows each forward.Mirror that sender sends.
func (o *oracle) observeMirror(sender *process, channel host.Channel, payload []byte) {
	message, err := forward.DecodeMirror(payload)
	o.checkError("decode the writes to mirror", err)
	batch := mirroredBatch{message.Epoch, message.Sequence, message.Node, message.Stream}
	for _, write := range message.Writes {
		record, _ := lostwrite.DecodeRecord(write.Record) // An AWAIT has no record.
		o.batches[batch] = append(o.batches[batch], mirroredWrite{write.Index, len(record.Operations) > 0})
	}
	if channel != host.ChannelRequest {
		return
	}
	for _, write := range o.batches[batch] {
		position := api.Position{Epoch: message.Epoch, Index: write.index}
		o.mirrors[position] = append(o.mirrors[position], sender)
		if write.hasOperations {
			o.operationMirrors[position] = append(o.operationMirrors[position], sender)
		}
	}
}

// observeDelayedReceipt follows each response that batch has for c.
func (o *oracle) observeDelayedReceipt(c *call, batch *forward.ReplyBatch, response *api.Response) {
	if batch.Retention.NeedsMirror && response.IsReceiptAbove(batch.Contact.Position.Epoch, batch.Contact.SafeIndex) {
		delayed := &call{process: c.process}
		delayed.Request, delayed.Response = c.Request, *response
		o.delayedCalls = append(o.delayedCalls, delayed)
	}
}

// listRetainers returns the processes that were given what c knows of the write that it has acknowledged.
func (o *oracle) listRetainers(c *call) []*process {
	mirrors := o.mirrors
	if c.Request.Kind == api.KindWrite {
		mirrors = o.operationMirrors
	}
	return append([]*process{c.process}, mirrors[c.Response.GetAcknowledged()]...)
}

// hasRunningMirrors reports whether the write at position has been mirrored, and none of its mirrors has ended.
func (o *oracle) hasRunningMirrors(position api.Position) bool {
	mirrors := o.mirrors[position]
	return len(mirrors) > 0 && !slices.ContainsFunc(mirrors, func(p *process) bool { return !p.isRunningMember() })
}

func (p *process) isRunningMember() bool { return !p.isStopped && p.node.getMember() != nil }

// promisesCompleteList reports whether the loss of one machine must leave a complete list of epoch. That needs cluster
// version 5, and a second data node throughout. With clusterConfig.hasRouters no gateway is a node's, and each stands
// for a machine of its own.
func (o *oracle) promisesCompleteList(epoch uint64) bool {
	for _, state := range o.controlStates {
		runsOnOneNode := slices.ContainsFunc(state.Grants, func(grant metadata.Grant) bool {
			return grant.Epoch == epoch && grant.IsLogGrant() && grant.Eligible.Count() == 1
		})
		if state.Epoch == epoch && (runsOnOneNode || state.GetClusterVersion() < api.ClusterVersion5) {
			return false
		}
	}
	return true
}

// mayOmitWrite reports whether p may have run out of memory for the write at position: the loss of one disk would not
// have lost it.
func (o *oracle) mayOmitWrite(p *process, position api.Position) bool {
	return p.hasOmittedWrite && (o.writes[position].originalHolders.Count() > 1 || !o.promisesCompleteList(position.Epoch))
}

// checkListAvoidsLeader checks that the list of loss does not await a gateway that fails together with its leader.
func (o *oracle) checkListAvoidsLeader(loss *metadata.Loss) {
	for _, leader := range o.leaders[loss.Epoch] {
		if !leader.isRouter() && leader.isRecordedIn(loss) && o.promisesCompleteList(loss.Epoch) {
			o.fail(CheckerLostWrites, "the list of %+v awaits the gateway of its leader, %s", loss, leader.node)
		}
	}
}

func (p *process) isRecordedIn(loss *metadata.Loss) bool {
	return slices.ContainsFunc(loss.Gateways, func(g metadata.Gateway) bool { return g.GatewayID == p.getGatewayID() })
}
