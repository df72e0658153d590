package outdated_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
)

func TestSnapshotOutlivesARestartOfTheNextLeader(t *testing.T) {
	f := startFixture(t, devcluster.Options{RouterCount: 1})
	snapshot, err := f.database.TakeSnapshot(t.Context(), time.Hour)
	require.NoError(t, err)
	f.createTable("later")
	_, err = f.database.Commit(t.Context(), everywhereVisible, client.Put("later", "k", nil))
	require.NoError(t, err)
	f.injectFault("stop", f.otherReplica.Name)
	f.injectFault("start", f.otherReplica.Name)
	f.waitUntil("the restarted node leads", func() bool {
		_, err := f.database.SwitchLeader(t.Context(), f.otherReplica.Name)
		return err == nil
	})
	_, err = f.newClient("", f.otherReplica).RenewSnapshot(t.Context(), snapshot.ID, time.Hour)
	require.ErrorIs(t, err, client.ErrLost)

	holder := f.newClient("", f.replica)
	_, err = holder.RenewSnapshot(t.Context(), snapshot.ID, time.Hour)
	require.NoError(t, err)
	// A fenced table's refusal takes the same path.
	f.waitUntil("the holder's own error is returned", func() bool {
		_, err := holder.Get(t.Context(), "later", "k", client.ReadOptions{At: snapshot.ID})
		return errors.Is(err, client.ErrInvalid)
	})
	routed := f.newClient("", devcluster.Node{ClientAddress: f.GetManifest().Routers[0].ClientAddress})
	f.waitUntil("the router uses a node that holds the snapshot", func() bool {
		renewed, err := routed.RenewSnapshot(t.Context(), snapshot.ID, time.Hour)
		return err == nil && renewed == snapshot
	})
}

func TestLaggingReplicaRenewsNoExpiredSnapshot(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	snapshot, err := f.database.TakeSnapshot(t.Context(), 3*time.Second)
	require.NoError(t, err)
	f.waitUntil("another node leads", func() bool {
		_, err := f.database.SwitchLeader(t.Context(), f.otherReplica.Name)
		return err == nil
	})
	// A replica that has not applied the new epoch may yet apply a renewal of the old one, and so answers REFUSED.
	_, err = f.database.Commit(t.Context(), everywhereVisible, client.Put("bookings", "other", nil))
	require.NoError(t, err)
	f.injectFault("stall-log", f.leader.Name, f.otherReplica.Name)
	f.waitUntil("the snapshot expires", func() bool {
		_, err := f.database.Get(t.Context(), "bookings", "k", client.ReadOptions{At: snapshot.ID})
		return errors.Is(err, client.ErrLost)
	})
	_, err = f.newClient("", f.replica).RenewSnapshot(t.Context(), snapshot.ID, time.Minute)
	require.ErrorIs(t, err, client.ErrLost)
}
