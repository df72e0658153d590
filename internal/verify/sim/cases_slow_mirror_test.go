package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/host"
)

// drawLargeValue returns 1 MB of random letters.
func (s *scenario) drawLargeValue() string {
	value := make([]byte, 1_000_000)
	for i := range value {
		value[i] = 'a' + byte(s.random.IntN(26))
	}
	return string(value)
}

// Each link needs over forward.HoldTimeout for one value. The writes outlast the mirror's penalty (F387).
func TestAsyncWritesContinueWhileLinksAreTooSlowForTheMirrorsValues(t *testing.T) {
	const bytesPerSecond = 400_000
	limits := map[string]func(s *scenario){
		"leader": func(s *scenario) { s.t.Cleanup(s.network.limitUplink(s.findNode("a1"), bytesPerSecond)) },
		"replicas": func(s *scenario) {
			for _, n := range s.nodes[1:] {
				s.t.Cleanup(s.network.limitBandwidth(n, bytesPerSecond))
			}
		},
	}
	for _, topology := range []topology{threeByThree, threeNodes, twoNodes} {
		for name, limitLinks := range limits {
			t.Run(fmt.Sprint(topology, ",", name), func(t *testing.T) {
				s := newScenario(t, topology)
				s.commitUnsafeWrite("a1", "first", "1")
				limitLinks(s)
				for i := range 24 {
					startedAt := s.now
					s.commitUnsafeWrite("a1", fmt.Sprint(i), s.drawLargeValue())
					s.commitUnsafeWrite(s.nodes[1].name, fmt.Sprint("mirror's client ", i), "1")
					require.Less(t, s.now-startedAt, time.Second)
					s.runFor(500 * time.Millisecond)
				}
			})
		}
	}
}

func TestLateMirrorCostsOnlyLargeValuesAndOnlyDuringItsPenalty(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.confineLog("a1")
	s.commitUnsafeWrite("a1", "first", "1")
	mirror := newNodeSet(s.findNode("b1"))
	heal := s.dropMessages(matchChannels(matchOneWay(^mirror, mirror), host.ChannelReply))
	s.commitUnsafeWrite("a1", "small", "1")
	s.commitUnsafeWrite("a1", "large", s.drawLargeValue())
	heal()
	keys := []string{"first", "small", "large"}
	for i := range 22 { // Weak receipts keep the leader from resigning.
		s.runFor(500 * time.Millisecond)
		keys = append(keys, fmt.Sprint(i))
		s.commitUnsafeWrite("a1", fmt.Sprint(i), "1")
	}
	s.commitUnsafeWrite("a1", "later", s.drawLargeValue())
	s.destroyLeader()

	list := s.declareLeaderLost()
	s.requireCompleteList(list, append(keys, "later")...)
	for _, write := range list.Writes {
		key := string(write.Operations[0].Key)
		require.Equal(t, key == "large", write.Abridged, key)
	}
}

// The small writes of a2 pass the large one of a1 on the way to the mirror, which therefore keeps answering (F403).
func TestMirrorsAnswersToAnotherGatewayDoNotHideALateOne(t *testing.T) {
	config := newScenarioConfig(threeByThree)
	config.colocatedNodes = []string{"a1", "a2"}
	s := startScenario(t, config)
	s.commitUnsafeWrite("a1", "first", "1")
	for _, n := range s.nodes[2:] {
		t.Cleanup(s.network.limitBandwidth(n, 400_000))
	}
	startedAt := s.now
	large := s.startCall("a1", newIDWrite("alice", "large", "async", newPut("events", "large", s.drawLargeValue())))
	for i := 0; !large.isCompleted(); i++ {
		s.commitUnsafeWrite("a2", fmt.Sprint(i), "1")
		s.runFor(20 * time.Millisecond)
	}
	s.requireSuccess(large)
	require.Less(t, s.now-startedAt, time.Second)
}
