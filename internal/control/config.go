package control

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// Errors that a Node passes to Host.Fail.
var (
	ErrRemoved     = errors.New("this node is not a member of the cluster")
	ErrForeignDisk = errors.New("the data directory belongs to another cluster or node")
)

// ErrReplaced is the reason for Config.OnDiskRejected that casts no doubt on the data files.
var ErrReplaced = errors.New("the incarnation was replaced")

// ErrDemoted is the ErrReplaced of a voter that has become a read replica. It is no fault.
var ErrDemoted = fmt.Errorf("the node was demoted, so %w", ErrReplaced)

// ErrForked is the reason for Config.OnDiskRejected after which no data file may be reused. The node may have led alone
// since its disk rolled back, and logged other entries under positions that the cluster's history also has.
var ErrForked = errors.New("the node may have run apart from its cluster")

// Config holds the dependencies of a Node. Callbacks run inside the machine, not before its first Advance.
type Config struct {
	Host host.Host
	Disk Disk
	Name string
	// Release is the zero value for that of this binary. Only the simulator sets it.
	Release api.Release
	// Join is required if Disk is empty, and otherwise ignored. It is any Membership, however old, that
	// contains Name and a live member.
	Join *metadata.Membership
	// Extent is what the data files hold at the start; zero on a witness. If Disk is empty, they are the
	// files of an earlier incarnation.
	Extent metadata.Extent
	// DamagedIncarnation is that earlier incarnation if damage or an old image has destroyed a part of its log, or else 0.
	DamagedIncarnation uint64
	// InheritedStamp is the last stamp that a repair has found with an undamaged log in those files, or zero.
	InheritedStamp metadata.Stamp
	// Seed differs for each process. It seeds election timers, nonces and the join token.
	Seed    uint64
	Options Options
	// WallClockStep is how far the wall clock has moved against the machine's uptime before this start, or 0 if that
	// is not known. Only a cluster of one member uses it.
	WallClockStep time.Duration
	// ReadCPUTimes, if not nil, lets a leader notice that it lacks CPU.
	ReadCPUTimes func() CPUTimes

	// OnView receives each View.
	OnView func(metadata.View)
	// OnMembership, if not nil, receives the members and their addresses, also before the first View.
	OnMembership func(metadata.Membership)
	// OnAwaited, if not nil, receives each change of Node.GetAwaited.
	OnAwaited func(api.NodeSet)
	// OnDiskRejected says that the disk is older than its stamp, damaged or barred. The Node does nothing
	// further. The host repairs the node's files, and starts new machines on an empty Disk.
	OnDiskRejected func(reason error)
}

// Options holds the timing and the leader placement of the control plane. A zero field selects its default.
// All members must use the same Lease. The defaults are explained in journal/lease-and-failover.md.
type Options struct {
	// A lease is the length of a promise not to seal, and the silence after which a leader is suspected. The leader
	// chooses it between MinLease and Lease. A Lease above its default is also the default of MinLease.
	Lease, MinLease time.Duration
	// HeartbeatInterval is the period of lease heartbeats and of most retransmissions.
	HeartbeatInterval time.Duration
	// Grace is how long a possible failover waits for reports that would improve it.
	Grace time.Duration
	// FirstGrace replaces Grace in a cluster's first election.
	FirstGrace time.Duration
	// StampInterval is the shortest period of disk stamps.
	StampInterval time.Duration
	// ProposalTimeout bounds Node.Propose.
	ProposalTimeout time.Duration
	// HandsOverWhenSlow makes a leader hand over to a node that reaches a majority much sooner, or has the
	// CPU that it lacks.
	HandsOverWhenSlow bool
	// PreferredGroup, unless empty, is the group to which leadership returns.
	PreferredGroup string
	// TrustClocks lets the nearest member's answer confirm the epoch, as twoClockLease explains. That saves default reads
	// and writes under a table grant the round trip to a majority. It is off because they then use outdated rows if two
	// nodes have wrong clocks at once. Turn it on where the groups are far apart. See journal/two-clock-lease.md.
	TrustClocks bool
	// KeepsEpochsConsecutive disables the skip of epochs after a restart, so copies of the cluster share their positions.
	// Only scripted simulations set it, which name epochs by number. See journal/bugs/f40-new-clusters-share-positions.md.
	KeepsEpochsConsecutive bool
}

// WithDefaults returns the options with a default in each zero field.
func (o Options) WithDefaults() Options {
	lease, minLease := cmp.Or(o.Lease, defaultLease), 200*time.Millisecond
	if lease > defaultLease {
		minLease = lease
	}
	return Options{
		Lease:             lease,
		MinLease:          min(cmp.Or(o.MinLease, minLease), lease),
		HeartbeatInterval: cmp.Or(o.HeartbeatInterval, 50*time.Millisecond),
		Grace:             cmp.Or(o.Grace, 100*time.Millisecond),
		FirstGrace:        cmp.Or(o.FirstGrace, 2*time.Second),
		StampInterval:     cmp.Or(o.StampInterval, 100*time.Millisecond),
		ProposalTimeout:   cmp.Or(o.ProposalTimeout, 5*time.Second),
		HandsOverWhenSlow: o.HandsOverWhenSlow,
		PreferredGroup:    o.PreferredGroup,
		TrustClocks:       o.TrustClocks,

		KeepsEpochsConsecutive: o.KeepsEpochsConsecutive,
	}
}

// getRaftTick returns the period of the controller's Raft heartbeats.
func (o Options) getRaftTick() time.Duration { return 2 * o.HeartbeatInterval }

// getLinkTimeout returns the silence after which a link counts as down: two missed Raft heartbeats.
func (o Options) getLinkTimeout() time.Duration { return 5 * o.HeartbeatInterval }

const defaultLease = 350 * time.Millisecond
