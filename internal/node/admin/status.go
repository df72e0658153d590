package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

const (
	leaderStatusTimeout = time.Second
	// exitProbeTimeout exceeds replicastate.SilenceTimeout. A distant member need not answer within it.
	exitProbeTimeout = 500 * time.Millisecond
	// A probe takes three round trips with TLS. The status waits for two of the longest, and for statusProbeMargin, which
	// covers the third, or all three to a member up to 330 ms away to which this node has no link.
	statusProbeMargin = time.Second
)

func (c *call) getStatus(struct{}) (api.ClusterStatus, error) {
	// Without an answer the status is zero, and listWarnings says so.
	leader, _ := c.fetchLeaderStatus(leaderStatusTimeout)
	leader = c.verifyStreamingReplicas(leader)
	state, awaited := c.getVisibility().MaskState(), c.GetAwaited()
	ctx, cancel := context.WithTimeout(c.ctx, statusProbeMargin+2*c.GetRoundTrip())
	defer cancel()
	nodes, healths := c.describeNodes(ctx, state, leader.Replicas)
	unreachable := findUnreachable(state, nodes)
	status := api.ClusterStatus{
		ClusterID: state.ClusterID, AnsweredBy: c.GetName(), Leader: getLeadership(&leader).Leader,
		Epoch:     cmp.Or(leader.Epoch, state.Epoch),
		LastIndex: leader.LastIndex, SafeIndex: leader.SafeIndex, CommitIndex: leader.CommitIndex,
		WaitingCount: leader.WaitingCount, AtRiskCount: leader.AtRiskCount,
		OldestRequestIDAgeSeconds: leader.OldestRequestIDAgeSeconds,
		ExpiryBacklogSeconds:      leader.ExpiryBacklogSeconds,
		Nodes:                     nodes,
		Scopes:                    append([]api.ScopeStatus{}, leader.Scopes...),
		Grants:                    describeGrants(state, state.Grants),
		Fences:                    describeFences(state, &leader),
		Awaited:                   state.ListNodeNames(awaited),
		WriteOutage:               leader.WriteOutage,
		Warnings:                  listWarnings(state, &leader, awaited, unreachable),
	}
	if state.Demoted != nil {
		status.Nodes = append(status.Nodes, describeMember(*state.Demoted))
	}
	status.Events, status.Log = c.listEvents(&leader)
	if cause := c.explainUnknownState(state, unreachable, healths); leader.Epoch == 0 && cause != "" {
		// Advice from a minority's outdated state could harm a healthy majority.
		status.StateUnknown = true
		status.Warnings = []string{cause}
		for i := range status.Fences {
			status.Fences[i].Action = "This fence may have lifted since. Ask a node of the majority."
		}
	}
	if leader.Epoch == 0 {
		status.Warnings = append(status.Warnings, listUnadmitted(state, healths)...)
	}
	c.addReleases(&status, state)
	return status, c.checkContext()
}

// listUnadmitted explains each member that answers probes, but takes no part in elections.
func listUnadmitted(state *metadata.State, healths []Health) (warnings []string) {
	for i, health := range healths {
		if health.IsWithoutRecords {
			warnings = append(warnings, fmt.Sprintf("%s runs, but has no vote, because its disk was empty or rejected at its start. "+
				"If that disk is only unmounted, stop the node, mount the disk, and start the node again.", state.Members[i].Name))
		}
	}
	return warnings
}

// verifyStreamingReplicas returns a status in which no replica is streaming whose process had exited before the call.
// The leader notices an exit only after replicastate.SilenceTimeout, and an operator stops the next node on that state.
func (c *call) verifyStreamingReplicas(leader api.LeaderStatus) api.LeaderStatus {
	ctx, cancel := context.WithTimeout(c.ctx, exitProbeTimeout)
	defer cancel()
	state := c.GetState()
	var doubts sync.Map
	var hasTimeout atomic.Bool
	var probes sync.WaitGroup
	for _, replica := range leader.Replicas {
		member := state.FindMember(replica.Name)
		if member == nil || replica.State != "streaming" {
			continue
		}
		probes.Go(func() {
			switch health, err := c.ProbeNode(ctx, member); {
			case err != nil && (ctx.Err() != nil || errors.Is(err, context.DeadlineExceeded)):
				hasTimeout.Store(true)
			case err != nil:
				doubts.Store(member.Name, "the leader has heard it lately, but it does not answer "+c.GetName())
			case health.Epoch == 0:
				doubts.Store(member.Name, "its process is starting")
			}
		})
	}
	probes.Wait()
	if hasTimeout.Load() {
		// exitProbeTimeout exceeds the silence timeout, so the leader can now tell a dead host from a slow probe.
		leader, _ = c.fetchLeaderStatus(leaderStatusTimeout)
	}
	for i := range leader.Replicas {
		replica := &leader.Replicas[i]
		if doubt, hasDoubt := doubts.Load(replica.Name); hasDoubt && replica.State == "streaming" {
			replica.State, replica.Detail = "unknown", fmt.Sprint(doubt)
		}
	}
	return leader
}

// findUnreachable takes a result of describeNodes.
func findUnreachable(state *metadata.State, nodes []api.NodeStatus) (unreachable api.NodeSet) {
	for i, node := range nodes {
		if node.State == "unreachable" {
			unreachable = unreachable.With(state.Members[i].ID)
		}
	}
	return unreachable
}

// mayHaveOwnLeader reports whether nodes can elect a leader without any other member.
func mayHaveOwnLeader(state *metadata.State, nodes api.NodeSet) bool {
	members := state.GetMembership().GetQuorumMembers()
	return 2*(nodes&members).Count() > members.Count()
}

// explainUnknownState returns why there may be a leader although none has answered this node, or "". An answered probe
// does not show that the member's own messages arrive here, so the content of healths counts too.
func (c *call) explainUnknownState(state *metadata.State, unreachable api.NodeSet, healths []Health) string {
	const prefix = "The state of the cluster is unknown: "
	var informed api.NodeSet
	for i, member := range state.Members {
		if member.Name != c.GetName() && (healths[i].ReachesLeader || healths[i].Epoch > state.Epoch) {
			informed = informed.With(member.ID)
		}
	}
	switch {
	case mayHaveOwnLeader(state, unreachable):
		return fmt.Sprintf(prefix+"%s does not reach %s, which are a majority and may be working. Ask them at %s. "+
			"If they are not running, start them.",
			c.GetName(), state.FormatNodes(unreachable), joinClientAddresses(state, unreachable|informed))
	case informed != 0:
		return fmt.Sprintf(prefix+"no leader answers %s, but a leader or a later epoch is known to %s. Ask at %s.",
			c.GetName(), state.FormatNodes(informed), joinClientAddresses(state, unreachable|informed))
	}
	return ""
}

func joinClientAddresses(state *metadata.State, nodes api.NodeSet) string {
	var addresses []string
	for _, member := range state.Members {
		if nodes.Contains(member.ID) && member.Role.HasData() {
			addresses = append(addresses, member.ClientAddress)
		}
	}
	return strings.Join(addresses, ",")
}

// describeNodes probes, in parallel, the members that replicas does not describe. Both results are in the order of
// state.Members, and a Health is zero unless its member has answered a probe.
func (c *call) describeNodes(ctx context.Context, state *metadata.State, replicas []api.ReplicaStatus) ([]api.NodeStatus, []Health) {
	nodes := convertAll(state.Members, describeMember)
	healths := make([]Health, len(nodes))
	var probes sync.WaitGroup
	for i := range nodes {
		node := &nodes[i]
		if index := slices.IndexFunc(replicas,
			func(replica api.ReplicaStatus) bool { return replica.Name == node.Name }); index >= 0 {
			node.ReplicaStatus = replicas[index]
			continue
		}
		probes.Go(func() {
			var err error
			healths[i], err = c.ProbeNode(ctx, &state.Members[i])
			if err != nil {
				node.State = "unreachable"
			}
		})
	}
	probes.Wait()
	return nodes, healths
}

func describeMember(member metadata.Member) api.NodeStatus {
	node := api.NodeStatus{
		Group: member.Group, Role: "data", ClientAddress: member.ClientAddress, HTTPAddress: member.HTTPAddress,
	}
	node.Name = member.Name
	node.State = "reachable"
	node.LagUnknown = member.Role.HasData()
	if member.Role == metadata.RoleWitness {
		node.Role = "witness"
		node.State = "witness"
	}
	if member.Role == metadata.RoleReadReplica {
		node.Role = "read_replica"
	}
	switch {
	case member.Demoting:
		node.Membership = "demoting"
	case member.Leaving:
		node.Membership = "leaving"
	case member.IsBeingAdded():
		node.Membership = "joining"
	}
	return node
}

func describeGrants(state *metadata.State, grants []metadata.Grant) []api.GrantStatus {
	return convertAll(grants, func(grant metadata.Grant) api.GrantStatus {
		return api.GrantStatus{
			Epoch: grant.Epoch, Rule: grant.Rule.Text, Eligible: state.ListNodeNames(grant.Eligible),
			Tables: state.GetTableNames(grant.Tables),
		}
	})
}

func describeFences(state *metadata.State, leader *api.LeaderStatus) []api.FenceStatus {
	return convertAll(state.Fences, func(fence metadata.Fence) api.FenceStatus {
		awaited, isKnown := leader.Awaited[fence.Epoch]
		if !isKnown {
			_, awaited = fence.Resolve(metadata.Coverage{})
		}
		action := describeFenceAction(state, leader, awaited, leader.CopyTargets[fence.Epoch])
		if replaced := awaited & fence.Replaced; replaced != 0 {
			action += fmt.Sprintf(
				" The present disk of %s does not provably hold the writes: it was empty, damaged or an old image. "+
					"What it holds is merged before any loss is recorded.", state.FormatNodes(replaced))
		}
		var declareLostAt int64
		if timeout := state.GetFenceTimeout(&fence); timeout != 0 && fence.StartMicros != 0 && !fence.IsExpired {
			expiry := time.UnixMicro(fence.StartMicros).Add(timeout).UTC()
			declareLostAt = expiry.UnixMilli()
			action += " Under declare_lost_after, missing ASYNC writes are given up at " + expiry.Format(time.RFC3339) + "."
		}
		return api.FenceStatus{
			Epoch: fence.Epoch, AfterIndex: fence.AfterIndex, Tables: state.GetTableNames(fence.GetTables()),
			Grants: describeGrants(state, fence.Grants), Awaited: state.ListNodeNames(awaited), Action: action,
			DeclareLostAt: declareLostAt,
		}
	})
}

// describeFenceAction advises an operator. copyTargets is a subset of awaited.
func describeFenceAction(state *metadata.State, leader *api.LeaderStatus, awaited, copyTargets api.NodeSet) string {
	if awaited == 0 {
		return "No action is needed: the leader is merging the recovered writes."
	}
	var sentences []string
	if absent := awaited &^ copyTargets; absent != 0 {
		sentences = append(sentences, fmt.Sprintf(
			"Restart or reconnect %s: the writes are then merged and nothing is lost. For a node whose disk is "+
				"permanently lost, run `quorate node declare-lost NODE`, which shows what may be lost.",
			state.FormatNodes(absent)))
	}
	if copyTargets != 0 {
		sentences = append(sentences, fmt.Sprintf(
			"Keep %s running: the leader copies the recovered writes there before it merges them, which needs free "+
				"disk space of up to twice their size.", state.FormatNodes(copyTargets)))
	}
	for _, replica := range leader.Replicas {
		if replica.DiskFull && slices.Contains(state.ListNodeNames(awaited), replica.Name) {
			sentences = append(sentences, fmt.Sprintf("The disk of %s is full: free space there.", replica.Name))
		}
	}
	return strings.Join(sentences, " ")
}

func listWarnings(state *metadata.State, leader *api.LeaderStatus, awaited, unreachable api.NodeSet) []string {
	requirement := "A leader needs a majority of the members, and enough data nodes to cover each log grant."
	if unreachable != 0 {
		requirement += " Waiting for " + state.FormatNodes(unreachable) +
			": start those that are not running, or repair the network."
	}
	warnings := []string{}
	if leader.WriteOutage != "" {
		warnings = append(warnings, fmt.Sprintf("Writes are refused: %s.", leader.WriteOutage))
	}
	warnings = append(warnings, listFloorWarnings(state, leader)...)
	warnings = append(warnings, listTimeoutWarnings(leader.Scopes)...)
	if awaited != 0 {
		warnings = append(warnings, "The cluster is "+state.GetMembership().DescribeWait(awaited)+".")
	}
	switch irreplaceable := state.FindIrreplaceableNodes(); {
	case leader.Epoch != 0 || awaited != 0:
	case state.Leader == api.NoNode && irreplaceable != 0:
		warnings = append(warnings, fmt.Sprintf("No leader can be elected: the only current log was on %s, whose disk "+
			"was damaged, empty or an old image at a start. Keep those files, and run `quorate recover` with them.",
			state.FormatNodes(irreplaceable)))
	case state.Leader == api.NoNode:
		warnings = append(warnings, fmt.Sprintf("Epoch %d has no write leader yet. %s", state.Epoch, requirement))
	default:
		name := state.GetNodeName(state.Leader)
		warnings = append(warnings, fmt.Sprintf("The last known write leader, %s, did not answer within %v. %s", name,
			leaderStatusTimeout, requirement))
	}
	for _, grant := range state.Grants {
		// The last holder is not admitted with an empty disk, so FindIrreplaceableNodes does not show their loss.
		if count := grant.Eligible.Count(); state.Leader == api.NoNode && grant.IsLogGrant() && count > 1 &&
			2*count == state.GetTopology().GetNodes().Count() {
			warnings = append(warnings, fmt.Sprintf("The only current log may be on %s. If all of those disks are lost or "+
				"damaged, keep every node's files and run `quorate recover`.", state.FormatNodes(grant.Eligible)))
		}
		for node := range grant.Eligible.All() {
			if single := api.NodeSet(0).With(node); grant.IsLogGrant() && grant.Rule.IsMetBy(single) {
				warnings = append(warnings,
					fmt.Sprintf("Writes can commit on one disk, that of %s, and a failover must wait for that disk. "+
						"If it is lost or damaged, keep its files and run `quorate recover`.", state.FormatNodes(single)))
			}
		}
	}
	for _, replica := range leader.Replicas {
		if replica.DiskFull {
			warnings = append(warnings, fmt.Sprintf("The disk of %s is full: enlarge it, or delete other files.", replica.Name))
		}
		if replica.MemoryLevel != "" {
			warnings = append(warnings, fmt.Sprintf("The memory level of %s is %s: its rows or its load have outgrown its memory "+
				"budget. See \"Low memory\" in the operations guide.", replica.Name, replica.MemoryLevel))
		}
		if replica.StoreCold {
			warnings = append(warnings, fmt.Sprintf("Node %s is still loading its index of rows, and would lead at a lower rate. "+
				"Wait for it before restarting the next node.", replica.Name))
		}
		if replica.SetAsideBytes > 0 {
			warnings = append(warnings, fmt.Sprintf("Node %s keeps %d bytes of set-aside files. They are in rejected-* in its "+
				"data directory, with a reason.json; see \"Set-aside files\" in the operations guide.", replica.Name,
				replica.SetAsideBytes))
		}
	}
	if state.Departing != "" {
		change := "removal"
		if state.Demoted != nil {
			change = "demotion"
		}
		warnings = append(warnings, fmt.Sprintf("The %s of %s is not complete: the other members may still need "+
			"its vote.", change, state.Departing))
	}
	for _, table := range state.Tables {
		if table.Index != nil && table.Index.Failure != "" {
			warnings = append(warnings, fmt.Sprintf("The rebuild of a unique index of %s has failed after a possible loss, so "+
				"its queries are refused; 'quorate index list' names the row to correct.", state.GetTable(table.Index.Parent).Name))
		}
	}
	for _, loss := range state.Losses {
		if !loss.NeedsWarning() {
			continue
		}
		var limit string
		switch {
		case loss.IsListed:
			limit = "; 'quorate losses --writes' lists them"
		case loss.LastIndex != 0:
			limit = fmt.Sprintf(" if 'quorate losses' includes their indexes, up to index %d", loss.LastIndex)
		case loss.LastEpoch != 0:
			limit = fmt.Sprintf(", and so are those of the later epochs up to %d", loss.LastEpoch)
		case loss.MayIncludeSurvivors():
			limit = " if 'quorate losses' includes their indexes"
		}
		verb := "are"
		if loss.IsPossible {
			verb = "may be"
		}
		warnings = append(warnings, fmt.Sprintf("Acknowledged writes of epoch %d above index %d to %s %s lost%s.",
			loss.Epoch, loss.AfterIndex, strings.Join(state.GetTableNames(loss.Tables), ", "), verb, limit))
	}
	return slices.Compact(warnings)
}
