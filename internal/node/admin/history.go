package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/audit"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
	"github.com/tervola/quorate/internal/node/history"
	"github.com/tervola/quorate/internal/scope"
)

const (
	historyFetchTimeout = 2 * time.Second
	// A status looks at the last maxStatusEventCount records of events, and has a log of maxStatusLogLength.
	maxStatusEventCount, maxStatusLogLength = 200, 20
	// minMissCount writes must be able to miss the target for a share to be known within about a third of its distance to
	// 1.
	minMissCount = 10
)

// directActions have an effect without a command of the control plane.
var directActions = []string{api.AdminSwitchover, api.AdminBackupBegin, api.AdminConsumerDrop, api.AdminLossResubmit}

// Propose marks the call as an operator's action.
func (c *call) Propose(ctx context.Context, command metadata.Command) error {
	c.hasProposed = true
	return c.Cluster.Propose(ctx, command)
}

// recordAction adds an operation that has succeeded, or may have, to the event log, unless it only reads.
func (c *call) recordAction(name string, body []byte, err error) {
	if !c.hasProposed && !slices.Contains(directActions, name) {
		return
	}
	if name == api.AdminConsumerDrop && auth.GetHighestRight(c.GetState(), c.user) != auth.Admin {
		return // A reader's own consumers must not displace the operators' events.
	}
	message := fmt.Sprintf("%s ran %s %s through %s", cmp.Or(c.user, "An anonymous user"), name,
		audit.RedactArgument(body), c.GetName())
	if err != nil {
		message += ", with an unknown outcome"
	}
	c.RecordEvent(api.ClusterEvent{Kind: api.EventOperator, Epoch: c.GetState().Epoch, Message: message})
}

// filterEvents removes the operators' actions, which name users and their rights, unless the caller is an
// administrator. The text of a fence or a loss names tables, so it needs the read right on every table.
func (c *call) filterEvents(events []api.ClusterEvent) []api.ClusterEvent {
	if auth.Authorize(c.GetState(), c.user, auth.Admin, auth.AllTables) == nil {
		return events
	}
	hiddenKinds := []string{api.EventOperator}
	if c.getVisibility().HidesTable(auth.AllTables) {
		hiddenKinds = append(hiddenKinds, api.EventFence, api.EventLoss)
	}
	return slices.DeleteFunc(events, func(event api.ClusterEvent) bool { return slices.Contains(hiddenKinds, event.Kind) })
}

// listEvents joins the leader's transitions, which are current, with the history, which may be seconds behind.
func (c *call) listEvents(leader *api.LeaderStatus) (transitions []api.ScopeEvent, log []api.ClusterEvent) {
	var current []api.ClusterEvent
	for _, transition := range leader.Events {
		current = append(current, history.DescribeTransition(leader.Epoch, transition))
	}
	log = c.filterEvents(c.GetHistory().ListRecentEvents(maxStatusEventCount, slices.Concat(current, c.GetHistory().ListOutages())))
	transitions = []api.ScopeEvent{}
	for _, event := range log {
		// Only the history has the restore with which the present epoch began.
		isEarlier := len(current) == 0 || event.UnixMillis < current[0].UnixMillis
		if event.Transition != nil && (leader.Epoch == 0 || event.Epoch < leader.Epoch || isEarlier) {
			transitions = append(transitions, *event.Transition)
		}
	}
	return append(transitions, leader.Events...), log[max(len(log)-maxStatusLogLength, 0):]
}

func (c *call) getHistory(argument api.HistoryArgument) (history.Page, error) {
	page := c.GetHistory().GetPage(argument.Cursor)
	page.Events = c.filterEvents(page.Events)
	visibility := c.getVisibility()
	if !visibility.HidesTable(auth.AllTables) {
		return page, nil
	}
	for i, encoded := range page.Samples {
		var sample api.Sample
		if err := json.Unmarshal(encoded, &sample); err != nil {
			return history.Page{}, err
		}
		maps.DeleteFunc(sample.Tables, func(name string, _ api.WriteStats) bool { return visibility.HidesTable(name) })
		page.Samples[i] = metadata.EncodeJSON(sample)
	}
	return page, nil
}

func (c *call) adviseScope(argument api.AdviceArgument) (result api.ScopeAdvice, err error) {
	state, targetShare := c.GetState(), *cmp.Or(argument.StrictShare, new(api.DefaultStrictShare))
	period, named := cmp.Or(time.Duration(argument.Last), history.AdviceRetention), state.FindScope(argument.Name)
	switch {
	case argument.Name == "":
		return result, errors.New("name is required")
	case named == nil:
		return result, fmt.Errorf("unknown scope %.80q: advice needs the name of a scope", argument.Name)
	case targetShare <= 0 || targetShare > 1:
		return result, fmt.Errorf("strict_share is %v; expected a fraction above 0 and at most 1, such as 0.999", targetShare)
	case period < 0 || period > history.AdviceRetention:
		return result, fmt.Errorf("last is %v; expected a positive duration of at most %v", period, history.AdviceRetention)
	}
	definition, err := scope.Compile(named.Text, state.GetTopology())
	if err != nil {
		return result, err
	}
	if len(definition.Steps) < 2 {
		return result, fmt.Errorf("scope %q has no DEGRADE ON, and so no timeout to choose: it is %s", named.Name,
			definition.Text)
	}
	ctx, cancel := context.WithTimeout(c.ctx, historyFetchTimeout+3*c.GetRoundTrip())
	defer cancel()
	fetchErr := c.FetchRecentHistory(ctx)
	result, err = c.GetHistory().ComputeAdvice(named.Name, definition, targetShare, period)
	if fetchErr != nil {
		result.Warnings = append(result.Warnings, fmt.Sprintf("The newest writes may be missing: %v.", fetchErr))
	}
	if targetShare < 1 && float64(result.WriteCount)*(1-targetShare) < minMissCount {
		result.Warnings = append(result.Warnings,
			fmt.Sprintf("%d writes are too few to predict this share; it takes at least %.0f.",
				result.WriteCount, minMissCount/(1-targetShare)))
	}
	if named.OperatorStep > 0 {
		result.Warnings = append(result.Warnings,
			"An operator has degraded the scope. The figures apply after `scope restore`.")
	}
	return result, err
}
