package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// oldImageCase describes how an old image of a1 runs, after it has overwritten the only disk with an ASYNC write.
type oldImageCase struct {
	// isOfEarlierRun takes the image between two processes, so its query looks like a delayed one.
	isOfEarlierRun bool
	// followsJoin lets an empty disk join before the image runs.
	followsJoin bool
	// hearsNothing drops every message to the image's process.
	hearsNothing bool
	// restartsPeers kills every other member after the image has run.
	restartsPeers bool
}

// runOldImage ends with a1 stopped and wiped. The old image has not joined. recentImage lacks the write after kept.
func (s *scenario) runOldImage(test oldImageCase) (recentImage *disk, kept api.Position) {
	const peers = "a2,a3,b1,b2,b3,c1,c2,c3,w1"
	holder := s.findNode("a1")
	oldImage := s.takeImage(holder)
	if test.isOfEarlierRun {
		holder.kill()
		oldImage = s.takeImage(holder)
		holder.start()
		if s.waitForLeader(2) != "a1" {
			s.requireSuccess(s.startCall("a2", api.Request{Kind: api.KindSwitchover, Key: []byte("a1")}))
			s.waitForLeader(3)
		}
	}
	s.commitWrite("", newPut("bookings", "k", "1"))
	s.runFor(2 * time.Second)
	recentImage, kept = s.createOrphanAfterImage()
	s.waitForLeader(kept.Epoch + 1)
	if test.followsJoin {
		holder.wipeDisk()
		s.requireFenceAfterRejoin()
	}
	incarnation := holder.getMember().Incarnation
	holder.rollBackDisk(oldImage)
	holder.start()
	if test.hearsNothing {
		s.dropMessages(matchOneWay(^newNodeSet(holder), newNodeSet(holder)))
		s.runFor(20 * time.Millisecond)
	} else {
		s.requireCondition(func() bool { return s.eventCounts["disk_rejected"] > 0 })
	}
	holder.wipeDisk()
	s.isolateNodes("a1")
	if test.restartsPeers {
		s.killNodes(peers)
		s.startNodes(peers)
	}
	s.runFor(2 * time.Second)
	holder.kill()
	s.network.removeAllFaults()
	require.Equal(s.t, incarnation, holder.getMember().Incarnation)
	return recentImage, kept
}

func TestOldImageThatIsWipedBeforeItJoinsLeadsToALossRecord(t *testing.T) {
	for name, test := range map[string]oldImageCase{
		"same run":                    {},
		"same run, unanswered":        {hearsNothing: true},
		"earlier run":                 {isOfEarlierRun: true},
		"earlier run, peers restart":  {isOfEarlierRun: true, restartsPeers: true},
		"replaced":                    {followsJoin: true},
		"replaced, unanswered":        {followsJoin: true, hearsNothing: true},
		"replaced, of an earlier run": {followsJoin: true, isOfEarlierRun: true, restartsPeers: true},
	} {
		t.Run(name+", the empty disk joins", func(t *testing.T) {
			s := newScenario(t, threeByThree)
			holder := s.findNode("a1")
			recentImage, kept := s.runOldImage(test)
			s.requireFenceAfterRejoin()
			holder.rollBackDisk(recentImage)
			s.requireFenceAfterRejoin()
			s.declareLost(holder)
			s.requireLossAfter(kept)
		})
		if test.followsJoin {
			continue
		}
		t.Run(name+", the recent image passes its check", func(t *testing.T) {
			s := newScenario(t, threeByThree)
			holder := s.findNode("a1")
			recentImage, kept := s.runOldImage(test)
			require.True(t, s.restoreImage(holder, recentImage))
			s.blockChannel("a1", host.ChannelMerge)
			holder.start()
			s.runFor(time.Second)
			holder.kill()
			s.requireLossAfter(kept)
			require.EqualValues(t, 1, holder.getMember().Incarnation)
		})
	}
}

// No failover is possible until the recent image has started, so its report would cover the grant.
func TestOldImageBeforeTheFailoverLeadsToALossRecord(t *testing.T) {
	t.Run("with a mirror", func(t *testing.T) { newScenario(t, threeNodes).runOldImageBeforeTheFailover() })
	// A mirror's report reveals the loss by itself. Without one, only the evidence against the image does.
	t.Run("without a mirror", func(t *testing.T) {
		newScenarioWithoutMirrors(t, threeNodes).runOldImageBeforeTheFailover()
	})
}

func (s *scenario) runOldImageBeforeTheFailover() {
	holder := s.findNode("a1")
	oldImage := s.takeImage(holder)
	s.commitWrite("", newPut("bookings", "k", "1"))
	s.runFor(2 * time.Second)
	recentImage, kept := s.createOrphanAfterImage()
	s.killNodes("a3")
	holder.rollBackDisk(oldImage)
	holder.start()
	s.requireCondition(func() bool { return s.eventCounts["disk_rejected"] > 0 })
	require.True(s.t, s.restoreImage(holder, recentImage))
	s.startNodes("a1,a3")
	s.requireCondition(func() bool { return len(s.state.Losses) > 0 })
	s.requireLossAfter(kept)
}

func TestOldImageCausesNoLossRecordInALaterEpoch(t *testing.T) {
	s := newScenario(t, threeByThree)
	holder := s.findNode("a1")
	oldImage := s.takeImage(holder)
	s.commitWrite("", newPut("bookings", "k", "1"))
	s.runFor(2 * time.Second)
	holder.rollBackDisk(oldImage)
	holder.start()
	s.waitForLeader(2)
	s.requireCondition(s.isRecovered)
	s.runFor(time.Second)
	s.requireSuccess(s.startCall("a2", api.Request{Kind: api.KindSwitchover, Key: []byte("a1")}))
	s.waitForLeader(3)
	s.createOrphanAfterImage()
	s.waitForLeader(4)
	require.Len(t, s.state.Fences, 1)
	s.restartUntilLifted("a1")
	s.requireValue("events", "k", "2")
	require.Empty(t, s.state.Losses)
}
