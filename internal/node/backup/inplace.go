package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/datadir"
)

// A recovery in place copies and scans no store, so its duration does not depend on the size of the data.
//
// The holder becomes the first node of the new cluster in its own directory. Whatever the recovery decides is also
// appended to its log: the writes that it aborts, in one frame, and then the writes that it merges. So the log of any
// other survivor is a prefix of the new one. That survivor only changes its cluster, joins as a new incarnation that has
// kept its files, and catches up from the log. See journal/recovery-in-place.md.

// JoinToken names a cluster that was recovered in place, and the end of the old log that it continues.
type JoinToken struct {
	ClusterID, ReplacedClusterID string
	Position                     api.Position
	// LossStarts holds the positions, in earlier epochs, after which acknowledged writes may be missing.
	LossStarts []api.Position
}

func (t JoinToken) String() string {
	parts := []string{t.ClusterID, t.ReplacedClusterID, t.Position.String()}
	for _, start := range t.LossStarts {
		parts = append(parts, start.String())
	}
	return strings.Join(parts, "@")
}

// listLossStarts returns JoinToken.LossStarts for a cluster with state that continues the old log up to last.
func listLossStarts(state *metadata.State, last api.Position) (starts []api.Position) {
	for _, loss := range state.Losses {
		start := api.Position{Epoch: loss.Epoch, Index: loss.AfterIndex}
		if loss.Epoch < last.Epoch && loss.LastIndex == 0 && !loss.IsAcknowledged && !slices.Contains(starts, start) {
			starts = append(starts, start)
		}
	}
	return starts
}

// MarshalText implements encoding.TextMarshaler.
func (t JoinToken) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *JoinToken) UnmarshalText(text []byte) (err error) {
	clusterID, rest, _ := strings.Cut(string(text), "@")
	replacedID, rest, _ := strings.Cut(rest, "@")
	positions := strings.Split(rest, "@")
	*t = JoinToken{ClusterID: clusterID, ReplacedClusterID: replacedID}
	t.Position, err = api.ParsePosition(positions[0])
	for _, position := range positions[1:] {
		start, startErr := api.ParsePosition(position)
		t.LossStarts, err = append(t.LossStarts, start), errors.Join(err, startErr)
	}
	if err != nil || clusterID == "" || replacedID == "" {
		return fmt.Errorf("invalid token %.100q, expected NEW_CLUSTER_ID@OLD_CLUSTER_ID@POSITION as `recover --in-place` has "+
			"printed it", text)
	}
	return nil
}

// findContinuedLog returns the cluster whose log ends at last in state, and that end. A cluster that was recovered in
// place and has had no leader stands for the one that it has replaced, so the recovery can be repeated until then.
func findContinuedLog(state *metadata.State, last api.Position) (clusterID string, end api.Position) {
	history := state.History
	if state.ReplacedClusterID == "" || history[len(history)-1].Leader != api.NoNode {
		return state.ClusterID, last
	}
	for history = history.CutAt(last.Index); len(history) > 1 && history[len(history)-1].Leader == api.NoNode; {
		last = api.Position{Epoch: history[len(history)-2].Epoch, Index: history[len(history)-1].FirstIndex - 1}
		history = history[:len(history)-1]
	}
	return state.ReplacedClusterID, last
}

// separateJoiners lets a command with several directories be repeated after its holder has changed its cluster. The others
// have only the old cluster's control records until they start. Each must have been given to the holder's cluster, or be
// able to join it, so that no write is omitted silently.
func (r *Recovery) separateJoiners() error {
	for _, converted := range r.survivors {
		replacedID, last := findContinuedLog(converted.State, converted.logState.Last)
		if replacedID == converted.State.ClusterID || converted.store == nil {
			continue
		}
		var joiners []*survivor
		isJoiner := func(s *survivor) bool { return s.State.ClusterID == replacedID }
		for _, s := range r.survivors {
			if !isJoiner(s) {
				continue
			}
			if origin, _ := s.directory.ReadOrigin(); origin.ClusterID != converted.State.ClusterID {
				if err := s.checkPrefix(last, listLossStarts(converted.State, last)); err != nil {
					return err
				}
			}
			joiners = append(joiners, s)
		}
		r.survivors, r.joiners = slices.DeleteFunc(r.survivors, isJoiner), joiners
		break
	}
	return nil
}

func (r *Recovery) listDirectories() []*survivor { return slices.Concat(r.survivors, r.joiners) }

// ConvertInPlace makes the holder the first node of a new cluster of members, and the other data nodes among the survivors
// further members of it. Call it at most once, instead of CreateCluster.
func (r *Recovery) ConvertInPlace(ctx context.Context, members []metadata.Member) error {
	old, holder, target := r.State, r.holder, &Target{Members: members, Name: r.holder.Name}
	for _, s := range r.listDirectories() {
		if err := s.checkKeepable(); err != nil {
			return err
		}
		if s != holder && s.interrupted != nil {
			return s.directory.CheckNoRecovery()
		}
		if member := (metadata.Membership{Members: members}).FindMember(s.Name); s.store != nil &&
			(member == nil || !member.Role.HasData()) {
			return fmt.Errorf("the configuration has no data node %q, whose directory is %s", s.Name, s.directory.Path)
		}
	}
	// The first derivation validates target before any change.
	if err := r.deriveState(old, target); err != nil {
		return err
	}
	err := holder.directory.BeginRecovery(datadir.Recovery{
		ClusterID: old.ClusterID, Position: r.Position, MergeEpoch: r.mergeEpoch, Losses: r.Losses,
	})
	if err == nil {
		err = r.cutHolderLog(old)
	}
	if err == nil {
		r.extendsLog = true
		err = r.fillStore(ctx, holder.store, old)
	}
	if err == nil {
		r.log = old.InheritedLog // The holder keeps the log that follows it.
		err = errors.Join(holder.store.Flush(), r.deriveState(old, target))
	}
	// The holder changes last. Until then, a repeated command finds every survivor in the old cluster.
	for _, s := range r.listDirectories() {
		if err == nil && s != holder && s.store != nil {
			err = s.directory.ChangeCluster(r.State.ClusterID, s.Name, nil)
		}
	}
	if err != nil {
		return err
	}
	r.Join = &JoinToken{ClusterID: r.State.ClusterID}
	r.Join.ReplacedClusterID, r.Join.Position = findContinuedLog(old, r.Position)
	r.Join.LossStarts = listLossStarts(r.State, r.Join.Position)
	r.State.ReplacedClusterID = r.Join.ReplacedClusterID
	return holder.directory.ChangeCluster(r.State.ClusterID, holder.Name, func(path string) error {
		return bootstrapControl(path, r.State, holder.Name)
	})
}

// cutHolderLog makes the holder's log end at Position. The frames beyond that move to orphan logs, so the merges are
// planned again.
func (r *Recovery) cutHolderLog(old *metadata.State) (err error) {
	holder := r.holder
	if holder.logState.Last == r.Position || holder.hasMergeFrames() {
		return nil
	}
	var epochs []uint64
	for _, header := range holder.logState.Headers {
		epochs = append(epochs, header.Epoch)
	}
	if err := holder.log.Truncate(r.Position, slices.Compact(epochs)); err != nil {
		return err
	}
	holder.logState, err = holder.log.LoadState(holder.store.GetApplied().Index)
	planned := r.Result
	r.State, r.orphans = old, nil
	for i := 0; err == nil && i < len(old.Fences); i++ {
		err = r.planMerge(&old.Fences[i])
	}
	r.Result = planned
	return err
}

// appendRevocation logs the frame that follows Position. It commits the old log, except for the entries at revoked.
func (r *Recovery) appendRevocation(revoked []uint64) error {
	header := r.takeNextHeader(r.LogTime)
	header.Aborted = revoked
	frame := logentry.EncodeFrame(header, []*logentry.Entry{{Kind: logentry.KindNoop}}, logentry.CompressionNone)
	return r.holder.log.Append([]logentry.Frame{frame})
}

// JoinCluster makes each survivor a member of the cluster that token names, with the files that it has. It changes
// nothing unless all of them can keep those.
func (r *Recovery) JoinCluster(token JoinToken) error {
	for _, s := range r.listDirectories() {
		if s.store == nil {
			return fmt.Errorf("node %q has no data; it joins with an empty directory", s.Name)
		}
		if s.State.ClusterID == token.ClusterID {
			return fmt.Errorf("node %q already belongs to cluster %s", s.Name, token.ClusterID)
		}
		if clusterID, _ := findContinuedLog(s.State, api.Position{}); clusterID != token.ReplacedClusterID {
			return fmt.Errorf("node %q belongs to cluster %s, but the token continues cluster %s", s.Name, clusterID,
				token.ReplacedClusterID)
		}
		if err := errors.Join(s.checkKeepable(), s.directory.CheckNoRecovery()); err != nil {
			return err
		}
		if err := s.checkPrefix(token.Position, token.LossStarts); err != nil {
			return err
		}
	}
	var err error
	for _, s := range r.listDirectories() {
		err = errors.Join(err, s.directory.ChangeCluster(token.ClusterID, s.Name, nil))
	}
	return err
}

// checkPrefix returns an error if the survivor holds a write that the old log up to last may lack. A node that never
// learned of a failover has the writes behind the fence in its log, beyond one of lossStarts.
func (s *survivor) checkPrefix(last api.Position, lossStarts []api.Position) error {
	end := metadata.Extent{Last: s.logState.Last, Orphans: s.logState.Orphans}.FindEnd()
	hasOrphans := len(s.logState.Orphans) > 0 ||
		slices.ContainsFunc(lossStarts, func(start api.Position) bool { return start.Epoch == end.Epoch && start.Less(end) })
	if hasOrphans && end.Epoch < last.Epoch { // A recovery from this directory alone would lose the later epochs.
		return fmt.Errorf("node %q holds writes up to %v from before a failover that the new cluster, which continues %v, may "+
			"lack. Only the first recovery can merge them, if a --from names this directory. Keep it for them, and start this "+
			"node empty", s.Name, end, last)
	}
	if end.Index > last.Index || end.Epoch > last.Epoch || hasOrphans {
		return fmt.Errorf("node %q holds writes up to %v that the new cluster, which continues %v, may lack. To keep "+
			"them, recover from this directory, and start the other nodes empty. To give them up, start this node "+
			"empty", s.Name, end, last)
	}
	return nil
}

// checkKeepable returns an error unless the survivor's own log continues its store, and has every record by which that
// store has skipped an entry. A checkpoint comes without them, and the recovery would commit that entry on other nodes.
func (s *survivor) checkKeepable() error {
	if s.store == nil {
		return nil
	}
	state := &s.logState
	_, isExtended := s.log.(extendedLog)
	continuesStore := !isExtended && state.Last.Index >= s.store.GetApplied().Index
	if continuesStore && state.Base.Index == 0 {
		return nil
	}
	if continuesStore && state.Last.Index > state.Base.Index {
		frames, err := s.log.Read(state.Last.Index, 1)
		if err != nil || frames[0].CommitIndex >= state.Base.Index {
			return err
		}
	}
	return fmt.Errorf("node %q stopped during a rebuild or a repair, so it cannot keep its store. Use the other survivors "+
		"and start this node empty, or recover without --in-place", s.Name)
}

// resumeInterrupted continues the plan of an interrupted recovery of the holder: its losses, which the files may no
// longer show, and the frames that it has appended. Taking those for the old cluster's would move Position, and so change
// which writes a known failover has aborted.
func (r *Recovery) resumeInterrupted() {
	interrupted := r.holder.interrupted
	if interrupted == nil {
		return
	}
	if r.holder.hasMergeFrames() {
		r.mergeEpoch, r.appendedCount = interrupted.MergeEpoch, r.holder.logState.Last.Index-r.Position.Index
	}
	r.inputWarnings = append(r.inputWarnings, "an earlier recovery of this directory was interrupted, so the list of "+
		"writes that were committed without a decision may be incomplete")
	r.Losses = slices.DeleteFunc(r.Losses, func(loss metadata.Loss) bool {
		return slices.ContainsFunc(interrupted.Losses, func(other metadata.Loss) bool {
			return other.Epoch == loss.Epoch && other.AfterIndex == loss.AfterIndex && slices.Equal(other.Tables, loss.Tables)
		})
	})
	r.Losses = slices.Concat(interrupted.Losses, r.Losses)
}
