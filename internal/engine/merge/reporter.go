package merge

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

const (
	reportInterval = 100 * time.Millisecond
	maxFetchBytes  = 4 << 20
)

// Reporter offers a node's orphan logs to one epoch's leader. It exists only while the node's log is
// reconciled with that epoch's history, so every orphaned entry is in an orphan log.
type Reporter struct {
	host     host.Host
	disk     storage.Log
	leader   api.NodeID
	template Message
	reportAt host.Time
	// pendingReads holds the start of each read that is in progress.
	pendingReads map[api.Position]bool
}

// NewReporter returns a Reporter for view's leader.
func NewReporter(h host.Host, disk storage.Log, view *metadata.View, inheritedStamps []metadata.Stamp) *Reporter {
	template := Message{Epoch: view.State.Epoch, Incarnation: view.Incarnation, InheritedStamps: inheritedStamps}
	template.FollowsCleanStop = view.FollowsCleanStop
	template.CrashRecoveryEpoch = view.CrashRecoveryEpoch
	return &Reporter{
		host: h, disk: disk, leader: view.State.Leader, template: template, pendingReads: map[api.Position]bool{},
	}
}

// Report periodically sends report, which describes the node's files. Call it while any fence stands, a loss
// check awaits the node, or report has Orphans or SetAsideBytes.
func (r *Reporter) Report(now host.Time, report Message) {
	if now >= r.reportAt {
		r.reportAt = now + reportInterval
		report.Kind = KindReport
		report.Epoch = r.template.Epoch
		report.Incarnation = r.template.Incarnation
		report.FollowsCleanStop = r.template.FollowsCleanStop
		report.CrashRecoveryEpoch = r.template.CrashRecoveryEpoch
		report.InheritedStamps = r.template.InheritedStamps
		r.host.Send(r.leader, host.ChannelMerge, report.encode()...)
	}
}

// HandleCopyProbe replies after the pending appends to the orphan logs.
func (r *Reporter) HandleCopyProbe(start api.Position) {
	reply := r.template
	reply.Kind, reply.Start = KindCopyProbeReply, start
	r.host.Run(host.QueueLog, func() {}, func() { r.host.Send(r.leader, host.ChannelMerge, reply.encode()...) })
}

// HandleFetch sends the leader a part of an orphan log. Fetches that are repeated during a slow read share its reply.
func (r *Reporter) HandleFetch(start api.Position) {
	if r.pendingReads[start] {
		return
	}
	r.pendingReads[start] = true
	reply := r.template
	reply.Kind = KindFrames
	reply.Start = start
	host.RunChecked(r.host, host.QueueBulk, "read an orphan log", func() (err error) {
		reply.Frames, err = r.disk.ReadOrphans(start.Epoch, start.Index, maxFetchBytes)
		return err
	}, func() {
		delete(r.pendingReads, start)
		r.host.Send(r.leader, host.ChannelMerge, reply.encode()...)
	})
}
