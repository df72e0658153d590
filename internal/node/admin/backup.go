package admin

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/backup"
	"github.com/tervola/quorate/internal/storage/archive"
)

// backupApplyTimeout bounds the wait for this node to apply what the leader had logged when a backup began.
const backupApplyTimeout = 5 * time.Second

func (c *call) beginBackup(request backup.BeginRequest) (*backup.Description, error) {
	// A fence that this state lacks was lifted, and so merged, before the leader reported its last index.
	before, source := c.GetState(), c.GetBackupSource()
	if err := archive.CheckRelease(request.Release, before.GetClusterVersion()); err != nil {
		return nil, err
	}
	if !request.NeedsCurrent {
		if description := source.FindResumable(request, before); description != nil {
			return description, nil
		}
	}
	leader, err := c.fetchLeaderStatus(leaderApplyTimeout)
	if err != nil {
		return nil, err
	}
	if !c.waitUntil(backupApplyTimeout, 5*time.Millisecond, func() bool {
		return source.Store.GetApplied().Index >= leader.LastIndex
	}) {
		return nil, api.Errorf(api.CodeRefused,
			"node %s has applied index %d, but a backup needs index %d; retry, or use another node",
			c.GetName(), source.Store.GetApplied().Index, leader.LastIndex)
	}
	if description := source.FindResumable(request, c.GetState()); description != nil {
		return description, nil
	}
	return source.OpenSnapshot(request, func() (*metadata.State, error) {
		// The catalog must have every table ID that the snapshot uses, but the control state can lag the log.
		nextTable := source.Store.GetNextTable()
		if !c.waitUntil(backupApplyTimeout, 5*time.Millisecond, func() bool { return c.GetState().NextTable >= nextTable }) {
			return nil, api.Errorf(api.CodeRefused, "the control state of node %s is behind; retry, or use another node",
				c.GetName())
		}
		state := *c.GetState().OmitTokenKey()
		state.Fences = before.Fences
		if before.Leader == api.NoNode || before.Epoch != leader.Epoch || state.Epoch != leader.Epoch {
			return nil, api.Errorf(api.CodeRefused, "a failover interrupted the start of the backup; retry")
		}
		// The upgrade may have been finalized since the first check.
		return &state, archive.CheckRelease(request.Release, state.GetClusterVersion())
	})
}

func (c *call) readBackup(request backup.ChunkRequest) ([]byte, error) {
	return c.GetBackupSource().ReadChunk(request)
}

func (c *call) endBackup(request backup.ChunkRequest) (struct{}, error) {
	return struct{}{}, c.GetBackupSource().CloseSnapshot(request.ID)
}
