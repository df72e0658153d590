package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/host"
)

// The other nodes hold the damaged frame, but a1 never learned that.
func TestWritesAfterADamagedReplicatedFrameAreMerged(t *testing.T) {
	s := newScenario(t, threeByThree)
	holder := s.findNode("a1")
	s.commitWrite("async", newPut("events", "k0", "1"))
	s.runFor(50 * time.Millisecond)
	s.blockDelivery("a1", host.ChannelReplication)
	replicated := s.commitWrite("async", newPut("events", "k1", "1")).Position
	s.runFor(5 * time.Millisecond)
	s.createOrphan(newPut("events", "k2", "1"))
	s.network.removeAllFaults()
	require.Equal(t, replicated.Index, s.state.Fences[0].AfterIndex)
	offset, _ := findFrameOffset(holder.disk.log.frames, replicated.Index)
	holder.destroyFrames(offset, offset+1)
	s.requireFenceAfterRejoin()
	s.declareLost(holder)
	s.requireLift()
	s.requireValue("events", "k2", "1")
}
