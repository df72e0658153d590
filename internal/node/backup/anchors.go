package backup

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage/archive"
)

// The backups of a directory form a tree: a copy of a cluster branches off with the same cluster ID, and a restore with
// another. Prune keeps an anchor for each branch. See journal/archive-owner.md.

// splitAtCutoff returns the backups that precede the span to keep, and the others.
func splitAtCutoff(backups []*storedBackup, logCutoff, clockCutoff time.Time) (earlier, recent []*storedBackup) {
	for _, b := range backups {
		// The log's time trails while the members' clocks disagree, so the clock of the backup's command must agree.
		if b.GetTime().After(logCutoff) || b.CreatedAt.After(clockCutoff) {
			recent = append(recent, b)
		} else {
			earlier = append(earlier, b)
		}
	}
	return earlier, recent
}

// continues reports whether the log of m includes that of other.
func (m *Manifest) continues(other *Manifest) bool {
	own, position := m.Checkpoint.Applied, other.Checkpoint.Applied
	if m.State.ClusterID != other.State.ClusterID && !metadata.IsDrawnEpoch(position.Epoch) {
		return false
	}
	// The summary of an encrypted backup of release 0.5.0 has no history.
	return position.Index <= own.Index && (position.Epoch == own.Epoch || m.State.History.Contains(position))
}

// sharesDataNode reports whether the clusters of m and other have a data node's addresses in common, so that only one of
// them can run. Without that, a copy or a restored cluster may run beside its original.
func (m *Manifest) sharesDataNode(other *Manifest) bool {
	if m.State.ClusterID == other.State.ClusterID && (len(m.NodeHashes) == 0 || len(other.NodeHashes) == 0) {
		return true // Release 0.5.0 recorded no move, and took a cluster ID for one cluster.
	}
	otherHashes := other.listNodeHashes()
	return slices.ContainsFunc(m.listNodeHashes(), func(hash string) bool { return slices.Contains(otherHashes, hash) })
}

// listNodeHashes returns none for an encrypted backup of release 0.5.0.
func (m *Manifest) listNodeHashes() []string {
	if len(m.NodeHashes) > 0 {
		return m.NodeHashes
	}
	return archive.HashDataNodes(m.State.Members)
}

// selectAnchors returns the elements of earlier that end a history, or that are the last one before an element of recent.
// Both are in order of time.
func selectAnchors(earlier, recent []*storedBackup) (anchors []*storedBackup) {
	for i, b := range slices.Backward(earlier) {
		if !isSuperseded(b, earlier[i+1:]) {
			anchors = append(anchors, b)
		}
	}
	for _, tip := range recent {
		for _, b := range slices.Backward(earlier) {
			if !tip.continues(b.Manifest) {
				continue
			}
			if !slices.Contains(anchors, b) {
				anchors = append(anchors, b)
			}
			break
		}
	}
	return anchors
}

// isSuperseded reports whether the cluster of b has a backup in later that continues b, or a restored cluster at its addresses
// has two. One may be that of a trial in another network, while the next backup of the original is not yet due.
func isSuperseded(b *storedBackup, later []*storedBackup) bool {
	firstKeys := map[string]stateKey{}
	for _, other := range later {
		if !other.continues(b.Manifest) || !other.sharesDataNode(b.Manifest) {
			continue
		}
		key := other.getKey()
		firstKey, hasFirst := firstKeys[key.clusterID]
		if key.clusterID == b.State.ClusterID || (hasFirst && firstKey != key) {
			return true
		}
		firstKeys[key.clusterID] = key
	}
	return false
}

// findArchiveAnchor returns the last element of earlier that has the history of pruned, or nil.
func findArchiveAnchor(ctx context.Context, pruned *archive.Archive, earlier []*storedBackup) (*storedBackup, error) {
	clusterID, err := pruned.ReadClusterID(ctx)
	if err != nil {
		return nil, err
	}
	for _, b := range slices.Backward(earlier) {
		if b.State.ClusterID != clusterID {
			continue
		}
		if err := pruned.CheckHistory(ctx, b.Checkpoint.Applied, b.State.History); !errors.Is(err, archive.ErrOtherCluster) {
			return b, err
		}
	}
	return nil, nil
}
