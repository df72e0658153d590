package rebuild

import (
	"math"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// logPins keeps this node's log from being trimmed while a target needs it.
type logPins struct {
	*environment
	// targets have an active element in pins.
	targets api.NodeSet
	pins    [api.MaxMembers]logPin
}

type logPin struct {
	// index is at most the index after which the target continues in the log.
	index uint64
	// smallestLag is the least number of entries by which the target has trailed since its install.
	smallestLag uint64
	// The pin ends at deadline, or once environment.usableBytes is below minUsableBytes.
	minUsableBytes         int64
	deadline, announceTime host.Time
	// minIndex is above each index that was released for lack of space, so that a repeated request does not pin it again.
	minIndex uint64
}

// pinLog begins or extends the pin for a target that copies a checkpoint at index.
func (p *logPins) pinLog(target api.NodeID, index uint64) {
	pin := &p.pins[target]
	if !p.targets.Contains(target) {
		// A log that does not reach index may be about to be replaced. The target asks again if it was only late.
		if index < max(p.log.BaseIndex, pin.minIndex) || index > p.getHeldIndex() {
			p.sendMessage(target, message{kind: kindUnpinned})
			return
		}
		p.targets = p.targets.With(target)
		*pin = logPin{minUsableBytes: p.getMinUsableBytes()}
	}
	pin.index = max(pin.index, index)
	pin.smallestLag = math.MaxUint64
	pin.deadline = p.host.Now() + p.options.SessionTimeout
}

// pinNewCheckpoint is pinLog for a checkpoint that this node is about to create. It replaces any earlier pin.
func (p *logPins) pinNewCheckpoint(target api.NodeID) {
	p.targets = p.targets.Without(target)
	p.pins[target] = logPin{}
	p.pinLog(target, p.store.GetApplied().Index)
}

// movePin follows a target that has the log up to index. The pin expires once the lag stops shrinking.
func (p *logPins) movePin(target api.NodeID, index uint64) {
	if !p.targets.Contains(target) {
		return
	}
	appliedIndex := p.store.GetApplied().Index
	if index >= appliedIndex {
		p.releasePin(target)
		return
	}
	pin := &p.pins[target]
	pin.index = max(pin.index, index)
	if lag := appliedIndex - index; lag < pin.smallestLag {
		pin.smallestLag = lag
		pin.deadline = p.host.Now() + p.options.SessionTimeout
	}
}

func (p *logPins) releasePin(target api.NodeID) {
	p.targets = p.targets.Without(target)
	p.sendMessage(target, message{kind: kindUnpinned})
}

func (p *logPins) advance() {
	for target := range p.targets.All() {
		pin, now := &p.pins[target], p.host.Now()
		switch {
		case p.usableBytes < pin.minUsableBytes:
			p.host.CountEvent("rebuild_log_released_for_space")
			p.host.Logger().Warn("released the log of a rebuild to free disk space", "target", target,
				"usable_bytes", p.usableBytes)
			pin.minIndex = pin.index + 1
			p.releasePin(target)
		case now >= pin.deadline || pin.index < p.log.BaseIndex || p.log.AwaitsPeer:
			p.releasePin(target)
		case now >= pin.announceTime:
			pin.announceTime = now + keepAliveInterval
			p.sendMessage(target, message{kind: kindPinned, index: pin.index})
		}
	}
}

func (p *logPins) getLowestIndex() uint64 {
	index := uint64(math.MaxUint64)
	for target := range p.targets.All() {
		index = min(index, p.pins[target].index)
	}
	return index
}
