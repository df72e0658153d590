package archive

import (
	"log/slog"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage/encryption"
)

func TestDictionariesAreTrackedWithoutTheIdentity(t *testing.T) {
	identity, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	a, err := Open(t.TempDir())
	require.NoError(t, err)
	a.Recipients = encryption.Recipients{identity.Recipient()}
	dictionary := metadata.Dictionary{ID: 1, Data: []byte("fragments")}
	member := metadata.Member{ClientAddress: "a1:7400"}
	states := []*metadata.State{
		{Version: 1, Tables: []metadata.Table{{ID: 7}}},
		{Version: 2, LastDictionary: 1, Tables: []metadata.Table{{ID: 7, Dictionaries: []metadata.Dictionary{dictionary}}}},
		{Version: 3, LastDictionary: 2, Tables: []metadata.Table{{ID: 7}}, Members: []metadata.Member{member}},
	}
	for _, state := range states {
		catalog := &Catalog{State: state}
		data, err := catalog.encodeObject()
		require.NoError(t, err)
		data, err = a.encryptObject(data, catalog)
		require.NoError(t, err)
		require.NoError(t, a.store.CreateObject(t.Context(), formatCatalogName(state.Version), data))
	}

	gap, err := a.findDictionaryGap(t.Context())
	require.NoError(t, err)
	require.Equal(t, map[uint32]bool{2: true}, gap.isMissing)
	require.Equal(t, []metadata.Member{member}, gap.last.Members)
	objects, err := a.listCatalogObjects(t.Context())
	require.NoError(t, err)
	keptVersion, err := a.findOldestDictionaryVersion(t.Context(), objects, RedactState(states[2]))
	require.NoError(t, err)
	require.EqualValues(t, 2, keptVersion)

	a.Recipients = nil
	_, err = a.FindDictionary(t.Context(), 7, 1) // It would skip a damaged catalog, and a restore would omit the table.
	require.ErrorIs(t, err, encryption.ErrIdentity)
	a.Identities = []age.Identity{identity}
	found, err := a.FindDictionary(t.Context(), 7, 1)
	require.NoError(t, err)
	require.Equal(t, &dictionary, found)
}

func TestArchiverKeepsTheRecipientsOfItsArchive(t *testing.T) {
	choices := []encryption.Recipients{nil}
	for range 2 {
		identity, err := age.GenerateX25519Identity()
		require.NoError(t, err)
		choices = append(choices, encryption.Recipients{identity.Recipient()})
	}
	for firstIndex, first := range choices {
		a, err := Open(t.TempDir())
		require.NoError(t, err)
		a.Recipients = first
		require.NoError(t, a.pinCluster(t.Context(), "cluster"))
		for index, recipients := range choices {
			a.Recipients = recipients
			_, err := NewArchiver(t.Context(), a, "cluster", nil, slog.New(slog.DiscardHandler))
			require.Equal(t, index == firstIndex, err == nil, "recipients %d after %d: %v", index, firstIndex, err)
		}
	}
}
