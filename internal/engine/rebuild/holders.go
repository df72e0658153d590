package rebuild

import (
	"math"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/storage"
)

// holderCount replicas pin the log, so that the loss of one does not waste the copy. More would cost each disk the
// space.
const holderCount = 2

// logHolders is a target's record of the peers that pin their log for it. Holders announce their pins and the target
// answers, so a target that restarts finds them again.
type logHolders struct {
	*environment
	// nodes have announced a pin, the last time at their heardTimes.
	nodes      api.NodeSet
	heardTimes [api.MaxMembers]host.Time
	// asked have had their turn in this pass over the candidates.
	asked api.NodeSet
}

// listHeard returns the holders that have announced their pin within timeout.
func (h *logHolders) listHeard(timeout time.Duration) (nodes api.NodeSet) {
	for node := range h.nodes.All() {
		if h.host.Now()-h.heardTimes[node] < timeout {
			nodes = nodes.With(node)
		}
	}
	return nodes
}

func (h *logHolders) addHolder(node api.NodeID) {
	h.nodes = h.nodes.With(node)
	h.heardTimes[node] = h.host.Now()
}

// getHeldIndex returns the index up to which this node needs no entry.
func (e *environment) getHeldIndex() uint64 {
	return max(e.log.DurableIndex, e.store.GetApplied().Index)
}

// renewSilentPins asks the holders that have stopped announcing, because a restart forgets a pin. It gives up each
// after timeout.
func (h *logHolders) renewSilentPins(timeout time.Duration) {
	h.nodes = h.listHeard(timeout)
	for node := range (h.nodes &^ h.listHeard(2*keepAliveInterval)).All() {
		h.sendMessage(node, message{kind: kindPin, index: h.getHeldIndex()})
	}
}

func (h *logHolders) releaseHolder(node api.NodeID) {
	h.sendMessage(node, message{kind: kindLogProgress, index: math.MaxUint64})
}

// handlePinned answers an announcement. copied is the manifest of the copy in progress, or nil.
func (h *logHolders) handlePinned(from api.NodeID, pinnedIndex uint64, copied *storage.Manifest) {
	h.nodes = h.nodes.Without(from)
	if h.unusableHolders.Contains(from) {
		h.releaseHolder(from)
		return
	}
	reply := message{kind: kindLogProgress, index: h.getHeldIndex()}
	if copied != nil {
		// The source yields to the others, because its disk also has the checkpoint.
		if h.listHeard(h.options.SilenceTimeout).Without(copied.Source).Count() >= holderCount {
			h.releaseHolder(from)
			return
		}
		reply = message{kind: kindPin, index: copied.Applied.Index}
	}
	if pinnedIndex <= reply.index {
		h.addHolder(from)
	}
	h.sendMessage(from, reply)
}

// requestPins asks the next candidates, one for each holder that is missing.
func (h *logHolders) requestPins(copied *storage.Manifest) {
	heard := h.listHeard(h.options.SilenceTimeout).Without(copied.Source)
	candidates := h.followers.Without(copied.Source) &^ heard
	if candidates&^h.asked == 0 {
		h.asked = 0
	}
	missingCount := holderCount - heard.Count()
	for node := range (candidates &^ h.asked).All() {
		if missingCount <= 0 {
			return
		}
		missingCount--
		h.asked = h.asked.With(node)
		h.sendMessage(node, message{kind: kindPin, index: copied.Applied.Index})
	}
}
