package archive

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// relocateMembers lets every node report a data node at each of addresses.
func (f *fixture) relocateMembers(addresses ...string) {
	for _, mock := range f.mocks {
		mock.source.LocateMembers = func([]metadata.Member) (members []metadata.Member) {
			for _, address := range addresses {
				members = append(members, metadata.Member{ClientAddress: address})
			}
			return members
		}
	}
}

func (f *fixture) requireRefusal(expectedText string) {
	stop := f.startArchiver()
	time.Sleep(3 * time.Second)
	require.ErrorIs(f.t, stop(), ErrOtherCluster)
	require.ErrorContains(f.t, stop(), expectedText)
}

func TestArchiveRefusesNodesAtOtherAddressesWithAdviceThatWorks(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, addresses := range [][]string{{"a1", "b1"}, {"b1", "c1"}, {"c1", "d1"}} {
			f.relocateMembers(addresses...)
			f.archiveFor(time.Second)
		}
		expected, err := f.ReadLastSegment(t.Context())
		require.NoError(t, err)
		f.relocateMembers("a1", "b1")
		f.requireRefusal("delete " + f.store.FormatName(ownerDirectory))
		last, err := f.ReadLastSegment(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, last)

		require.NoError(t, os.RemoveAll(f.store.FormatName(ownerDirectory)))
		f.archiveFor(time.Second)
	})
}

func TestArchiverOfAnotherHistoryStoresNoCatalogAndExits(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.archiveFor(3 * time.Second)
		for sequence := uint64(1); sequence <= 2*maxBatchCatalogs; sequence++ {
			state := newSequencedState(sequence)
			state.History = append(state.History, metadata.EpochStart{Epoch: 5000, FirstIndex: baseIndex + 1})
			for _, mock := range f.mocks {
				mock.source.Catalogs.RecordState(state, 0, time.Now())
			}
		}
		f.requireRefusal("not in the history")
		versions, err := f.listCatalogVersions(t.Context())
		require.NoError(t, err)
		require.Equal(t, []uint64{1}, versions)
	})
}

func TestArchiverDoesNotAdoptTheCatalogOfAnotherHistory(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.archiveFor(3 * time.Second)
		own, other := newSequencedState(1), newSequencedState(1)
		own.Epoch, other.Epoch = 5000, 7000
		data, err := (&Catalog{State: other}).encodeObject()
		require.NoError(t, errors.Join(err, f.store.CreateObject(t.Context(), formatCatalogName(other.Version), data)))
		for _, mock := range f.mocks {
			mock.source.Catalogs.RecordState(own, 0, time.Now())
		}
		f.requireRefusal("differs from the nodes' state")
	})
}

func TestArchiverOfACopyDialsNoAddressOfTheOriginal(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		state := newSequencedState(3)
		state.Members = []metadata.Member{{ClientAddress: "original"}}
		for _, mock := range f.mocks {
			mock.source.Catalogs.RecordState(state, 0, time.Now())
		}
		f.relocateMembers("copy")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		archiver, err := NewArchiver(ctx, f.Archive, "one", f.nodes, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		var addresses []string
		archiver.ConnectMember = func(address string) (AdminFunc, func(), error) {
			addresses = append(addresses, address)
			return nil, nil, os.ErrNotExist
		}
		require.NoError(t, archiver.Run(ctx))
		require.Equal(t, []string{"copy"}, addresses)
	})
}

func TestBackupOfAnotherHistoryDoesNotMatchTheArchive(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.archiveFor(5 * time.Second)
		own := metadata.History{{Epoch: 1, FirstIndex: 1}}
		other := append(own, metadata.EpochStart{Epoch: 5000, FirstIndex: baseIndex + 10})
		for index := uint64(baseIndex + 10); index < baseIndex+100; index++ {
			require.NoError(t, f.CheckHistory(t.Context(), api.Position{Epoch: 1, Index: index}, own))
			require.ErrorIs(t, f.CheckHistory(t.Context(), api.Position{Epoch: 5000, Index: index}, other), ErrOtherCluster)
		}
	})
}
