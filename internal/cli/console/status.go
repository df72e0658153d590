package console

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tervola/quorate/client"
)

const maxPrintedEvents, maxScopeColumnWidth = 10, 60

var errStateUnknown = errors.New("the state of the cluster is unknown: every node that has answered is cut off")

// PrintStatus prints the state of the cluster, with the warnings and fences first. If the state is unknown it fails
// afterwards, unless it prints JSON, which has a field for that.
func (c *Console) PrintStatus(status client.Status) error {
	err := c.printResult(status, func(r report) {
		switch {
		case status.StateUnknown:
			r.addLine("State unknown: %s is cut off. Its last knowledge is of epoch %d.",
				status.AnsweredBy, status.Epoch)
		case status.Leader == "":
			r.addLine("No leader in epoch %d, as seen from %s.", status.Epoch, status.AnsweredBy)
		default:
			r.addLine("Leader %s%s epoch %d, commit index %d. Writes waiting: %d, at risk: %d.", status.Leader,
				describeUnreachableGroups(status.Nodes), status.Epoch, status.CommitIndex, status.WaitingCount,
				status.AtRiskCount)
		}
		for _, warning := range status.Warnings {
			r.addLine("WARNING: %s", warning)
		}
		for _, fence := range status.Fences {
			r.addLine("FENCED: %s", describeFence(fence))
			r.addLine("  %s", fence.Action)
		}
		if status.OldestRequestIDAgeSeconds > 0 {
			r.addLine("The oldest request ID is %v old.", time.Duration(status.OldestRequestIDAgeSeconds)*time.Second)
		}
		if status.ExpiryBacklogSeconds > 0 {
			r.addLine("Deleting rows that expired %v ago.", time.Duration(status.ExpiryBacklogSeconds)*time.Second)
		}
		r.addNodes(status.Nodes, status.Leader != "")
		r.addScopes(status.Scopes)
		r.addTable("GRANT", "EPOCH", "TABLES", "ELIGIBLE NODES")
		for _, grant := range status.Grants {
			r.addRow(grant.Rule, grant.Epoch, cmp.Or(strings.Join(grant.Tables, ","), "(whole log)"), grant.Eligible)
		}
		r.addLog(status.Log[max(len(status.Log)-maxPrintedEvents, 0):])
		r.addRow()
		r.addLine("Cluster ID %s", status.ClusterID)
		r.addReleases(status)
	})
	if err == nil && status.StateUnknown && !c.JSON {
		return errStateUnknown
	}
	return err
}

// describeUnreachableGroups returns the text between the leader's name and the epoch, with its punctuation.
func describeUnreachableGroups(nodes []client.NodeStatus) string {
	isReachable := map[string]bool{}
	for _, node := range nodes {
		if node.Role != "witness" {
			isReachable[node.Group] = isReachable[node.Group] || node.State != "unreachable"
		}
	}
	var text strings.Builder
	for _, group := range slices.Sorted(maps.Keys(isReachable)) {
		if !isReachable[group] {
			text.WriteString(" group " + group + " is unreachable;")
		}
	}
	if text.Len() == 0 {
		return ","
	}
	return ";" + text.String()
}

func describeFence(fence client.FenceStatus) string {
	return fmt.Sprintf("writes to %s acknowledged in epoch %d above index %d; awaiting %s",
		strings.Join(fence.Tables, ", "), fence.Epoch, fence.AfterIndex, cmp.Or(strings.Join(fence.Awaited, ", "), "no node"))
}

func (r report) addNodes(nodes []client.NodeStatus, hasLeader bool) {
	r.addTable("NODE", "GROUP", "STATE", "DURABLE", "APPLIED", "LAG")
	for _, node := range nodes {
		state := node.State
		if node.Membership != "" {
			state += ", " + node.Membership
		}
		if node.Role == "read_replica" {
			state += ", read replica"
		}
		if node.Source != "" {
			state += " fed by " + node.Source
		}
		if hasLeader && node.Role != "witness" {
			var durable, applied any = node.DurableIndex, node.AppliedIndex
			if node.LagUnknown && node.DurableIndex == 0 {
				durable = "-"
				applied = "-"
			}
			r.addRow(node.Name, node.Group, state, durable, applied, strings.TrimSpace(formatLag(&node)+"  "+node.Detail))
		} else {
			r.addRow(node.Name, cmp.Or(node.Group, "-"), state, "-", "-", "-")
		}
	}
}

func (r report) addScopes(scopes []client.ScopeStatus) {
	if len(scopes) > 0 {
		r.addTable("SCOPE", "RULE IN FORCE", "STATE", "TRANSITIONS", "COMMITS")
	}
	for _, scope := range scopes {
		state, commitCount := "first step", uint64(0)
		if scope.Unreachable {
			state = "refusing writes"
		} else if scope.Degraded {
			state = "degraded (" + scope.Reason + ")"
		}
		if len(scope.Replicas) > 0 {
			state += "; late: " + strings.Join(scope.Replicas, ",")
		}
		for _, commits := range scope.Commits {
			commitCount += commits.Count
		}
		r.addRow(shortenText(scope.Name), scope.Rule, state, scope.TransitionCount, commitCount)
	}
}

// shortenText keeps the text of an inline scope from pushing the other columns off the screen.
func shortenText(text string) string {
	if runes := []rune(text); len(runes) > maxScopeColumnWidth {
		return string(runes[:maxScopeColumnWidth-3]) + "..."
	}
	return text
}

func (r report) addLog(events []client.ClusterEvent) {
	if len(events) > 0 {
		r.addTable("TIME (UTC)", "EVENT")
	}
	for _, event := range events {
		r.addRow(time.UnixMilli(event.UnixMillis).UTC().Format(time.StampMilli), event.Message)
	}
}

func formatLag(node *client.NodeStatus) string {
	switch {
	case !node.LagUnknown:
		return fmt.Sprintf("%.1f ms", node.LagMillis)
	case node.LagMillis > 0:
		return fmt.Sprintf("at least %.1f ms", node.LagMillis)
	}
	return "unknown"
}
