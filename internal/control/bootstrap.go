package control

import (
	"errors"
	"fmt"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// ErrInitialized reports a Bootstrap of a disk that is not empty.
var ErrInitialized = errors.New("the node is already initialized")

// Bootstrap initializes the empty disk of the member called name. Every founding member must get an
// identical state. The disk stays empty if the call is interrupted.
func Bootstrap(disk Disk, state *metadata.State, name string) error {
	member := state.FindMember(name)
	if member == nil {
		return metadata.NewUnknownError("node", name)
	}
	if existing, err := ReadDisk(disk); err != nil {
		return err
	} else if existing != nil {
		return fmt.Errorf("%w: it is node %q of cluster %s", ErrInitialized, existing.Name, existing.Membership.ClusterID)
	}
	record := raftRecord{
		sequence: 1, name: name, self: member.ID, incarnation: member.Incarnation,
		term: 1, snapshotIndex: 1, snapshotTerm: 1, snapshot: metadata.EncodeJSON(metadata.ReplicatedState{State: state}),
	}
	if err := disk.Save(RecordRaft, record.encode()); err != nil {
		return err
	}
	return disk.Save(RecordStamp, (&stampRecord{raftSequence: record.sequence}).encode())
}

// DiskInfo describes an initialized disk.
type DiskInfo struct {
	Name        string
	Self        api.NodeID
	Incarnation uint64
	Membership  metadata.Membership
	// State is nil if the incarnation has not yet received the control log.
	State *metadata.State
	Stamp metadata.Stamp
	// Extent is what the data files must hold.
	Extent metadata.Extent
}

// ReadDisk returns nil for an empty disk, and an error that wraps storage.ErrCorrupt for a damaged one.
// If the damage has left the records readable, it returns them as well.
func ReadDisk(disk Disk) (*DiskInfo, error) { return ReadDiskAs(api.GetRelease(), disk) }

// ReadDiskAs is the ReadDisk of another release.
func ReadDiskAs(release api.Release, disk Disk) (*DiskInfo, error) {
	contents, err := loadDisk(disk, release)
	if contents == nil {
		return nil, err
	}
	record := &contents.raft
	return &DiskInfo{
		Name: record.name, Self: record.self, Incarnation: record.incarnation,
		Membership: contents.membership, State: contents.replicated.State, Stamp: contents.stamp.stamps[record.self],
		Extent: contents.stamp.getExtent(contents.replicated.State),
	}, err
}
