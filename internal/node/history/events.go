package history

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
)

// maxMessageLength bounds what the text of a client's scope or argument adds to an event.
const maxMessageLength = 600

// electionKeyPrefix and an epoch form the ID of the event that names the epoch's leader.
const electionKeyPrefix = "leader "

// AddEvent records event. An event without a time gets the present one, and one without an ID a new one.
func (s *Store) AddEvent(event api.ClusterEvent) {
	if event.UnixMillis == 0 {
		event.UnixMillis = s.readTime().UnixMilli()
	}
	if event.ID == "" {
		event.ID = newToken()
	}
	event.Message = fmt.Sprintf("%.*s", maxMessageLength, event.Message)
	kind := KindEvent
	if event.Transition != nil {
		kind = KindInlineTransition
		if scope.IsName(event.Transition.Scope) {
			kind = KindTransition
		}
	} else if strings.HasPrefix(event.ID, refusalKeyPrefix) {
		kind = KindTransition
	}
	// A node that applies the control log late reports an event that the others have long recorded.
	if !s.hasKey(event.ID) {
		s.Add(Record{Kind: kind, Key: event.ID, UnixMillis: event.UnixMillis}, event)
	}
}

// DescribeTransition returns the event of a scope's transition in epoch.
func DescribeTransition(epoch uint64, transition api.ScopeEvent) api.ClusterEvent {
	event := api.ClusterEvent{
		ID:         fmt.Sprintf("%s%d %d %.64s", transitionKeyPrefix, epoch, transition.UnixMicros, transition.Scope),
		UnixMillis: transition.UnixMicros / 1000, Kind: api.EventDegrade, Epoch: epoch, Transition: &transition,
	}
	verb := "degraded"
	if !transition.Degraded {
		event.Kind, event.IsRecovery = api.EventRestore, true
		verb = "restored"
	}
	cause := transition.Detail
	if transition.Replica != "" {
		cause = transition.Replica + ": " + cause
	}
	event.Message = fmt.Sprintf("Scope %.200s %s to %.200s (%s)", transition.Scope, verb, transition.Rule, cause)
	return event
}

// ListChanges returns the events between two control states. Every node derives the same IDs from them.
func ListChanges(previous, next *metadata.State) (events []api.ClusterEvent) {
	add := func(kind, id, format string, arguments ...any) {
		events = append(events, api.ClusterEvent{
			ID: id, Kind: kind, Epoch: next.Epoch, Message: fmt.Sprintf(format, arguments...),
		})
	}
	if next.Epoch != previous.Epoch && previous.Leader != api.NoNode {
		format := "Failover: a majority no longer hears %s, the leader of epoch %d"
		if next.Resigned && next.Successor != api.NoNode && next.Epoch == previous.Epoch+1 {
			format = "%s has resigned as the leader of epoch %d"
		} else if next.Resigned || next.Epoch > previous.Epoch+1 {
			// A restarted process also sets Resigned, for the epoch of the one that crashed. The node reports the cause.
			format = "%s no longer leads: epoch %d has ended"
		}
		add(api.EventLeader, fmt.Sprint("end ", previous.Epoch), format, previous.GetNodeName(previous.Leader),
			previous.Epoch)
	}
	if next.Leader != api.NoNode && (next.Epoch != previous.Epoch || previous.Leader == api.NoNode) {
		add(api.EventLeader, fmt.Sprint(electionKeyPrefix, next.Epoch), "%s is the leader of epoch %d",
			next.GetNodeName(next.Leader), next.Epoch)
	}
	getFenceEpoch := func(fence metadata.Fence) uint64 { return fence.Epoch }
	for _, fence := range listMissing(next.Fences, previous.Fences, getFenceEpoch) {
		add(api.EventFence, fmt.Sprint("fence ", fence.Epoch),
			"Fenced %s: unreachable nodes may hold writes acknowledged after %d:%d",
			joinTableNames(next, fence.GetTables()), fence.Epoch, fence.AfterIndex)
	}
	for _, fence := range listMissing(previous.Fences, next.Fences, getFenceEpoch) {
		add(api.EventFence, fmt.Sprint("lift ", fence.Epoch), "The fence of epoch %d on %s has lifted",
			fence.Epoch, joinTableNames(previous, fence.GetTables()))
		events[len(events)-1].IsRecovery = true
	}
	getLossID := func(loss metadata.Loss) string {
		if loss.IsPossible {
			return fmt.Sprint("possible loss ", loss.Epoch, loss.AfterIndex)
		}
		return fmt.Sprint("loss ", loss.Epoch, loss.AfterIndex)
	}
	for _, loss := range listMissing(next.Losses, previous.Losses, getLossID) {
		format := "Acknowledged writes of epoch %d above index %d to %s are lost"
		if loss.IsPossible {
			format = "Writes of epoch %d above index %d to %s may be lost; no acknowledgement of one is known"
		}
		if loss.MayIncludeSurvivors() {
			format += "; 'quorate losses' has their exact indexes"
		}
		add(api.EventLoss, getLossID(loss), format, loss.Epoch, loss.AfterIndex, joinTableNames(next, loss.Tables))
	}
	getName := func(member metadata.Member) string { return member.Name }
	for _, member := range listMissing(previous.Members, next.Members, getName) {
		if member.Demoting {
			add(api.EventMembership, fmt.Sprint("demote ", member.Name, " ", member.Incarnation),
				"%s is being demoted to a read replica, and no longer votes", member.Name)
			continue
		}
		add(api.EventMembership, fmt.Sprint("left ", member.Name, " ", member.Incarnation), "%s has left the cluster",
			member.Name)
	}
	for _, member := range next.Members {
		id := fmt.Sprint(member.Name, " ", member.Incarnation)
		switch earlier := previous.FindMember(member.Name); {
		case isDemoted(previous, &member):
			add(api.EventMembership, "demoted "+id, "%s has been demoted to a read replica", member.Name)
		case earlier == nil && member.Role == metadata.RoleReadReplica:
			add(api.EventMembership, "join "+id, "%s is joining the cluster as a read replica", member.Name)
		case earlier != nil && earlier.Role != member.Role && member.Role.IsVotingReplica():
			add(api.EventMembership, "promote "+id, "%s is being promoted to a voting node", member.Name)
		case earlier == nil:
			add(api.EventMembership, "join "+id, "%s is joining the cluster", member.Name)
		case earlier.CaughtUp && !member.CaughtUp && member.Role.IsVotingReplica():
			add(api.EventMembership, "replace "+id,
				"%s counts toward no rule until it is rebuilt: its disk was lost, old or damaged", member.Name)
		case !earlier.CaughtUp && member.CaughtUp && member.Role.IsVotingReplica():
			add(api.EventMembership, "ready "+id, "%s has caught up, and counts toward rules", member.Name)
			events[len(events)-1].IsRecovery = true
		}
	}
	for _, name := range listMissing(listFailedIndexes(next), listFailedIndexes(previous), func(name string) string { return name }) {
		// Only administrators see this kind, also through a node of release 0.5.0, so the text may name the table.
		add(api.EventOperator, fmt.Sprint("index ", name, " ", next.CatalogChangeCount),
			"The build of the index %s has failed; 'quorate index list' has the cause", name)
	}
	return events
}

// isDemoted reports whether member is a read replica whose demotion was in progress in previous.
func isDemoted(previous *metadata.State, member *metadata.Member) bool {
	return member.Role == metadata.RoleReadReplica && slices.ContainsFunc(previous.ListMembersWithDemoted(),
		func(earlier metadata.Member) bool { return earlier.Name == member.Name && earlier.Demoting })
}

// listFailedIndexes returns the text "INDEX of TABLE" for each index whose build or rebuild has failed.
func listFailedIndexes(state *metadata.State) (names []string) {
	for _, table := range state.Tables {
		for _, failed := range table.FailedIndexes {
			names = append(names, failed.Name+" of "+table.Name)
		}
		if table.Index != nil && table.Index.Failure != "" {
			names = append(names, table.Index.Name+" of "+state.GetTable(table.Index.Parent).Name)
		}
	}
	return names
}

func joinTableNames(state *metadata.State, tables []api.TableID) string {
	return strings.Join(state.GetTableNames(tables), ", ")
}

// listMissing returns the elements of values whose key no element of others has.
func listMissing[Value any, Key comparable](values, others []Value, getKey func(Value) Key) []Value {
	return slices.DeleteFunc(slices.Clone(values), func(value Value) bool {
		return slices.ContainsFunc(others, func(other Value) bool { return getKey(other) == getKey(value) })
	})
}
