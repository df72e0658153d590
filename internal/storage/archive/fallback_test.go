package archive

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/metadata"
)

func TestArchiverDecidesAGapByTheMembers(t *testing.T) {
	for name, test := range map[string]struct {
		ownCount, memberCount, trimmedCount int
		isLastFrozen, isGap, advances       bool
	}{
		"an unlisted member has the log":  {1, 3, 2, false, false, true},
		"every member has trimmed it":     {1, 3, 3, false, true, false},
		"a silent member may have it":     {1, 3, 2, true, false, false},
		"the silent node is not a member": {3, 2, 2, true, true, false},
	} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			var members []metadata.Member
			for i, node := range f.nodes {
				if i < test.memberCount {
					members = append(members, metadata.Member{Name: node.Address, ClientAddress: node.Address})
				}
				f.mocks[i].source.NodeName = node.Address
				f.mocks[i].source.LocateMembers = func([]metadata.Member) []metadata.Member { return members }
			}
			f.archiveFor(3 * time.Second)
			time.Sleep(20 * time.Second)
			trimmedIndex := f.mocks[0].getLeaderIndex()
			for _, mock := range f.mocks[:test.trimmedCount] {
				mock.trimmedIndex.Store(trimmedIndex)
			}
			f.mocks[2].isFrozen.Store(test.isLastFrozen)

			ctx, cancel := context.WithTimeout(t.Context(), 2*readTimeout)
			defer cancel()
			archiver, err := NewArchiver(ctx, f.Archive, "one", f.nodes[:test.ownCount], slog.New(slog.DiscardHandler))
			require.NoError(t, err)
			openCount := 0
			archiver.ConnectMember = func(address string) (AdminFunc, func(), error) {
				openCount++
				offset := slices.IndexFunc(f.nodes, func(node Node) bool { return node.Address == address })
				return f.nodes[offset].RunAdmin, func() { openCount-- }, nil
			}
			if err = archiver.Run(ctx); test.isGap {
				require.ErrorIs(t, err, ErrGap, name)
			} else {
				require.NoError(t, err, name)
			}
			require.Zero(t, openCount, name)
			extent, err := f.verifyAfter(baseIndex, 0)
			require.NoError(t, err, name)
			require.Equal(t, test.advances, extent.Last.Index > trimmedIndex, name)
			if test.advances { // The archiver has returned to its own node.
				require.Greater(t, f.mocks[0].source.GetReadProgress().AfterIndex, trimmedIndex, name)
			}
		})
	}
}
