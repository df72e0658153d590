package lostwrites

import (
	"github.com/tervola/quorate/internal/api"
)

// currentRow is the state of a key in the order in which the lost writes precede every expiry that has followed them.
type currentRow struct {
	// isFound, version and value describe the row, or else version is that of the key's tombstone.
	isFound bool
	version api.Position
	value   []byte
	// expiredAt is the version of the expiry that has deleted the row since, or zero. isValueKnown is otherwise set.
	expiredAt    api.Position
	isValueKnown bool
	// isExpiring says that a resubmission may have restored the row: it follows the lost write, and has at most that TTL.
	isExpiring bool
}

func (c *currentRow) isExpired() bool { return c.expiredAt != (api.Position{}) }

// readRow returns the state of operation's key for the write at lost.
func (r *resubmitter) readRow(operation *api.Operation, table api.TableID, lost api.Position) (currentRow, error) {
	row, err := r.cluster.Execute(r.ctx, &api.Request{Kind: api.KindGet, Table: operation.Table, Key: operation.Key})
	switch {
	case err != nil:
		return currentRow{}, err
	case row.InDoubt:
		return currentRow{}, api.Errorf(api.CodeRefused, "table %q is fenced", operation.Table)
	case row.Found:
		isExpiring := lost.Less(row.Version) && row.ExpiresAt != 0 && row.ExpiresAt-row.UnixMillis <= restoredTTLSeconds*1000
		return currentRow{isFound: true, version: row.Version, value: row.Value, isValueKnown: true, isExpiring: isExpiring}, nil
	}
	// A guard has the leader verify this node's tombstone, but the skip of a write has no guard.
	if operation.ReadsKey() && operation.Condition != api.IfAbsent {
		if err := r.awaitLeadersLog(); err != nil {
			return currentRow{}, err
		}
	}
	tombstone, err := r.cluster.ReadTombstone(table, operation.Key)
	if err != nil || tombstone.ExpiredVersion == (api.Position{}) || !lost.Less(tombstone.Version) {
		return currentRow{version: tombstone.Version, isValueKnown: true}, err
	}
	return currentRow{
		isFound: true, version: tombstone.ExpiredVersion, value: tombstone.ExpiredValue, expiredAt: tombstone.Version,
		isValueKnown: tombstone.HasExpiredValue(),
	}, nil
}

// awaitLeadersLog returns once this node has applied every entry that the leader had logged at the call.
func (r *resubmitter) awaitLeadersLog() error {
	end, err := r.cluster.Execute(r.ctx, &api.Request{Kind: api.KindPosition})
	deadline := r.scheduler.GetTime().Add(applyTimeout)
	for err == nil && r.cluster.GetAppliedIndex() < end.Version.Index {
		if r.ctx.Err() != nil || r.scheduler.GetTime().After(deadline) {
			return errBehind
		}
		r.scheduler.Sleep(r.ctx, applyPollInterval)
	}
	return err
}
