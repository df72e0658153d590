package sim

import (
	"cmp"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// drawSide returns target alone, with one other node, with its group, or with a random set.
func (f *faultInjector) drawSide(target *node) api.NodeSet {
	side := []*node{target}
	switch f.random.IntN(4) {
	case 0:
		side = append(side, f.drawMember(matchAnyNode))
	case 1:
		side = f.listMembers(func(n *node) bool { return n.group == target.group })
	case 2:
		side = f.listMembers(func(n *node) bool { return n == target || f.random.drawBool(0.4) })
	}
	f.tracef("fault: side %v", side)
	return newNodeSet(side...)
}

// blockMessages drops the matching messages, or delivers them all when the fault ends.
func (f *faultInjector) blockMessages(matches func(*message) bool) {
	fault := &linkFault{matches: matches, isBuffering: f.random.drawBool(0.4)}
	if !fault.isBuffering {
		fault.lossProbability = 1
	}
	f.tracef("fault: buffering=%t", fault.isBuffering)
	f.scheduleRepair(f.network.addFault(fault))
}

func (f *faultInjector) partitionBothWays(target *node) {
	side := f.drawSide(target)
	f.blockMessages(matchBothWays(side, ^side))
}

func (f *faultInjector) partitionOneWay(target *node) {
	senders := f.drawSide(target)
	if f.random.drawBool(0.5) {
		f.tracef("fault: inbound")
		senders = ^senders
	}
	f.blockMessages(matchOneWay(senders, ^senders))
}

func (f *faultInjector) partitionPartially(target *node) {
	f.blockMessages(matchBothWays(f.drawSide(target), f.drawSide(f.drawMember(matchAnyNode))))
}

func (f *faultInjector) blockChannel(target *node) {
	side, channel := f.drawSide(target), host.Channel(f.random.IntN(int(host.ChannelRetired)))
	f.tracef("fault: channel %d", channel)
	f.blockMessages(matchChannels(f.drawDirections(side), channel))
}

// stallLeader blocks data channels of the leader for about as long as it needs to resign, or longer. Most other faults
// end before that.
func (f *faultInjector) stallLeader(target *node) {
	channels := drawElement(f.random,
		[]host.Channel{host.ChannelReplication}, []host.Channel{host.ChannelRequest, host.ChannelReply},
		[]host.Channel{host.ChannelReplication, host.ChannelRequest, host.ChannelReply, host.ChannelMerge})
	side, duration := f.drawSide(cmp.Or(f.findLeader(), target)), f.random.drawDuration(2*time.Second, 7*time.Second)
	f.tracef("fault: channels %v for %v", channels, duration)
	matches := matchChannels(f.drawDirections(side), channels...)
	f.schedule(duration, f.network.addFault(&linkFault{matches: matches, lossProbability: 1}))
}

// drawDirections selects what side sends to the other nodes, what it receives from them, or both.
func (f *faultInjector) drawDirections(side api.NodeSet) func(*message) bool {
	index := f.random.IntN(3)
	f.tracef("fault: %s", [...]string{"outbound", "inbound", "both ways"}[index])
	return [...]func(*message) bool{matchOneWay(side, ^side), matchOneWay(^side, side), matchBothWays(side, ^side)}[index]
}

// blockLargeMessages stands for a path that loses large packets. The limits are low, as the workload's values are short.
func (f *faultInjector) blockLargeMessages(target *node) {
	matches, maxBytes := f.drawDirections(f.drawSide(target)), drawElement(f.random, 100, 200, 500, 1400)
	f.tracef("fault: messages over %d bytes", maxBytes)
	f.blockMessages(drawElement(f.random, matchLarge, matchBehindLarge)(matches, maxBytes))
}

func (f *faultInjector) degradeLinks(target *node) {
	fault := &linkFault{
		matches:         matchBothWays(f.drawSide(target), ^api.NodeSet(0)),
		lossProbability: drawElement(f.random, 0, 0.05, 0.3), reorderProbability: drawElement(f.random, 0, 0.05, 0.3),
		delay: f.random.drawLogDuration(time.Millisecond, 300*time.Millisecond),
	}
	f.tracef("fault: loss %v, reordering %v, delay %v", fault.lossProbability, fault.reorderProbability, fault.delay)
	f.scheduleRepair(f.network.addFault(fault))
}

// limitLink slows what target receives to between one and a thousand times the traffic of an idle member.
func (f *faultInjector) limitLink(target *node) {
	bytesPerSecond := float64(time.Second / f.random.drawLogDuration(500*time.Nanosecond, 500*time.Microsecond))
	f.tracef("fault: %.0f bytes per second", bytesPerSecond)
	limit := drawElement(f.random, f.network.limitBandwidth, f.network.limitUplink)
	f.scheduleRepair(limit(target, bytesPerSecond))
}

// confineLog keeps new entries on the leader's side for longer than duration, and sends requests meanwhile.
// Weak rules then get grants, so a failure of the leader leaves acknowledged orphans.
func (f *faultInjector) confineLog(leader *node, duration time.Duration) {
	f.tracef("fault: confine the log")
	side := f.drawSide(leader)
	heal := f.network.addFault(&linkFault{
		matches: matchChannels(matchOneWay(side, ^side), host.ChannelReplication), lossProbability: 1,
	})
	for range 4 {
		f.schedule(f.random.drawDuration(0, duration), f.startBurst)
	}
	f.schedule(duration, func() {
		f.scheduleRepair(heal)
		if !f.isStopped && f.random.drawBool(0.5) {
			f.tracef("fault: isolate the side of the confined log")
			f.blockMessages(matchBothWays(side, ^side))
		}
	})
}
