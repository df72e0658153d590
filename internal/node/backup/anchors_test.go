package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// newBranchBackup returns a backup of a history that, unless epoch is 0, forks after index 10.
func newBranchBackup(clusterID string, epoch, index uint64) *storedBackup {
	const firstEpoch = 500_000_000_000
	m := &Manifest{Description: Description{NodeHashes: []string{"a1", "b1"}}}
	m.State = &metadata.State{ClusterID: clusterID, History: metadata.History{{Epoch: firstEpoch, FirstIndex: 1}}}
	if epoch > 0 {
		m.State.History = append(m.State.History, metadata.EpochStart{Epoch: firstEpoch + epoch, FirstIndex: 11})
	}
	m.Checkpoint.Applied = api.Position{Epoch: firstEpoch + epoch, Index: index}
	return &storedBackup{Manifest: m}
}

func TestEachHistoryKeepsAnAnchor(t *testing.T) {
	t.Parallel()
	common, original, copied := newBranchBackup("one", 0, 10), newBranchBackup("one", 0, 20), newBranchBackup("one", 1000, 30)
	restored, later := newBranchBackup("two", 2000, 30), newBranchBackup("two", 2000, 40)
	type list = []*storedBackup
	for name, test := range map[string]struct{ earlier, recent, expected list }{
		"one history":                   {list{common, original}, nil, list{original}},
		"a copy":                        {list{common, original, copied}, nil, list{original, copied}},
		"a recent backup needs another": {list{common, copied}, list{original}, list{common, copied}},
		"a trial restore":               {list{common, restored, restored}, nil, list{common, restored}},
		"a restore that has taken over": {list{common, restored, later}, nil, list{later}},
		"an original that continues":    {list{common, original, restored, later}, nil, list{original, later}},
	} {
		require.ElementsMatch(t, test.expected, selectAnchors(test.earlier, test.recent), name)
	}
}

func TestClusterAtOtherAddressesSupersedesNoBackup(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		clusterID                  string
		originalHashes, nodeHashes []string
		isKept                     bool
	}{
		"a copy":                     {"one", []string{"a1"}, []string{"x1"}, true},
		"a restored cluster":         {"two", []string{"a1"}, []string{"x1"}, true},
		"a replaced node":            {"one", []string{"a1", "b1"}, []string{"a1", "x1"}, false},
		"an upgraded cluster":        {"one", nil, []string{"x1"}, false},
		"a restore of unknown nodes": {"two", nil, []string{"x1"}, true},
	} {
		original := newBranchBackup("one", 0, 10)
		first, second := newBranchBackup(test.clusterID, 2000, 30), newBranchBackup(test.clusterID, 2000, 40)
		original.NodeHashes, first.NodeHashes, second.NodeHashes = test.originalHashes, test.nodeHashes, test.nodeHashes
		expected := []*storedBackup{second}
		if test.isKept {
			expected = append(expected, original)
		}
		require.ElementsMatch(t, expected, selectAnchors([]*storedBackup{original, first, second}, nil), name)
	}
}
