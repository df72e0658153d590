package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestRemovedNameNeedsItsRecordedAddress(t *testing.T) {
	s := &State{ClusterVersion: api.ClusterVersion4}
	s.recordRemoval(&Member{ID: 1, Name: "early", PeerAddress: "early:1"})
	require.Empty(t, s.RemovedAddresses, "release 0.4.0 derives a state without them")
	s.ClusterVersion = api.ClusterVersion5
	s.recordRemoval(&Member{ID: 2, Name: "late", PeerAddress: "late:1"})
	addNode := func(name, address string) error {
		return s.clone().addMember(&Member{Name: name, Group: "a", PeerAddress: address})
	}
	require.NoError(t, addNode("late", "late:1"))
	require.ErrorContains(t, addNode("late", "other:1"), "had the peer address late:1")
	require.ErrorContains(t, addNode("early", "early:1"), "before cluster version 5")

	s.recordRemoval(&Member{ID: 2, Name: "later", PeerAddress: "later:1"})
	require.Equal(t, map[string]string{"later": "later:1"}, s.RemovedAddresses, "the slots bound the record")
}
