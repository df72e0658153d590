package logentry

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
)

// The bounds of the size of an encoded SnapshotLease.
const minLeaseBytes, maxLeaseBytes = 4, 40

// SnapshotLease keeps a snapshot open until ExpiresAt, in Unix milliseconds, or until a later lease ends.
type SnapshotLease struct {
	ID        api.SnapshotID
	ExpiresAt int64
}

// Snapshots is the contents of a KindSnapshot entry.
type Snapshots struct {
	// A lease whose ID has the entry's own position creates a snapshot. The others renew one.
	Leases []SnapshotLease
	// IncompleteTables may lack writes that were acknowledged under a synchronous rule, so the new snapshot refuses them.
	IncompleteTables []api.TableID
}

func (s *Snapshots) estimateSize() int {
	return maxLeaseBytes*len(s.Leases) + 10*len(s.IncompleteTables)
}

func appendSnapshots(buffer []byte, snapshots *Snapshots) []byte {
	buffer = wire.AppendUint(buffer, uint64(len(snapshots.Leases)))
	for _, lease := range snapshots.Leases {
		buffer = wire.AppendPosition(buffer, lease.ID.Position)
		buffer = wire.AppendInt(buffer, lease.ID.UnixMillis)
		buffer = wire.AppendInt(buffer, lease.ExpiresAt)
	}
	return wire.AppendList(buffer, snapshots.IncompleteTables)
}

func readSnapshots(reader *wire.Reader) *Snapshots {
	snapshots := new(Snapshots)
	for range reader.Count(minLeaseBytes) {
		id := api.SnapshotID{Position: reader.Position(), UnixMillis: reader.Int()}
		snapshots.Leases = append(snapshots.Leases, SnapshotLease{ID: id, ExpiresAt: reader.Int()})
	}
	snapshots.IncompleteTables = wire.ReadList[api.TableID](reader)
	return snapshots
}
