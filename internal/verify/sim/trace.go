package sim

import (
	"fmt"
	"io"
	"log/slog"
	"math"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// tracer writes the readable trace, and keeps a digest that identifies the execution.
type tracer struct {
	clock *scheduler
	// output is nil unless a trace was requested. Tracing never changes the execution.
	output io.Writer
	digest uint64
}

func (t *tracer) addToDigest(data []byte) {
	t.digest = xxh3.HashSeed(data, t.digest+uint64(t.clock.now))
}

func (t *tracer) tracef(format string, arguments ...any) {
	if t.output != nil {
		_, _ = fmt.Fprintf(t.output, "%10.6f %s\n", t.clock.now.Seconds(), formatWithoutPadding(format, arguments...))
	}
}

// formatWithoutPadding omits the leading zeros of the workload's large values.
func formatWithoutPadding(format string, arguments ...any) string {
	return strings.ReplaceAll(fmt.Sprintf(format, arguments...), strings.Repeat("0", 100), "")
}

// nodeLogWriter copies a node's log records to the trace.
type nodeLogWriter struct {
	tracer   *tracer
	nodeName string
}

func (w nodeLogWriter) Write(record []byte) (int, error) {
	w.tracer.tracef("%s: %s", w.nodeName, strings.TrimSpace(string(record)))
	return len(record), nil
}

func (t *tracer) newLogger(nodeName string) *slog.Logger {
	if t.output == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(nodeLogWriter{t, nodeName}, &slog.HandlerOptions{
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey || attribute.Key == slog.LevelKey {
				return slog.Attr{}
			}
			return attribute
		},
	}))
}

func (t *tracer) traceState(state *metadata.State) {
	if t.output != nil {
		t.tracef("state: %s", formatState(state))
	}
}

func formatState(state *metadata.State) string {
	var text strings.Builder
	fmt.Fprintf(&text, "version=%d epoch=%d leader=%s history=%v grants=%s", state.Version, state.Epoch,
		state.GetNodeName(state.Leader), state.History, formatGrants(state, state.Grants))
	for _, fence := range state.Fences {
		fmt.Fprintf(&text, " fence(after=%d:%d %s replaced=%s lost=%s)", fence.Epoch, fence.AfterIndex,
			formatGrants(state, fence.Grants), state.FormatNodes(fence.Replaced), state.FormatNodes(fence.Lost))
	}
	for _, loss := range state.Losses {
		fmt.Fprintf(&text, " loss%+v", loss)
	}
	for _, member := range state.Members {
		if !member.CaughtUp || member.Leaving {
			fmt.Fprintf(&text, " %s(incarnation=%d learner=%t adding=%t leaving=%t)",
				member.Name, member.Incarnation, member.Learner, member.Adding, member.Leaving)
		}
	}
	return text.String()
}

func formatGrants(state *metadata.State, grants []metadata.Grant) (texts []string) {
	for _, grant := range grants {
		texts = append(texts, fmt.Sprintf("{%d %s on %s %v}", grant.Epoch, grant.Rule.Text, state.FormatNodes(grant.Eligible),
			grant.Tables))
	}
	return texts
}

func formatOperation(operation *api.Operation) string {
	text := fmt.Sprintf("%s %s/%s", operation.Kind.Properties().Name, operation.Table,
		operation.Key)
	switch {
	case operation.Kind == api.OpPut || operation.Kind == api.OpPatch:
		text += " " + string(operation.Value)
	case operation.Kind == api.OpAdd && operation.Min == math.MinInt64:
		text += fmt.Sprintf(" %d", operation.Delta)
	case operation.Kind == api.OpAdd:
		text += fmt.Sprintf(" %d MIN %d MAX %d", operation.Delta, operation.Min, operation.Max)
	}
	if operation.TTLSeconds != 0 {
		text += fmt.Sprintf(" TTL %d", operation.TTLSeconds)
	}
	return text + formatFieldConditions(operation) + [...]string{"", " IFABSENT", " IFVERSION " +
		operation.Version.String(), " IFEXISTS", " IFTOMBSTONE", " IFLASTREPLACED"}[operation.Condition]
}

// formatID shows the key, as the log does.
func formatID(request *api.Request) string {
	key := request.DeriveKey()
	return fmt.Sprintf("%x user=%q since=%v", key[:4], request.User, request.Since)
}

func formatRequest(request *api.Request) string {
	consistency := [...]string{"", " STALE " + request.MaxStaleness.String(), " AFTER " +
		request.Position.String(), " AT "}[request.Consistency]
	if request.Consistency == api.AtSnapshot {
		consistency += request.Snapshot.ID.Position.String()
	}
	switch request.Kind {
	case api.KindWrite:
		var operations []string
		for i := range request.Operations {
			operations = append(operations, formatOperation(&request.Operations[i]))
		}
		return fmt.Sprintf("%s SCOPE %q ID %s", strings.Join(operations, ", "), request.Scope, formatID(request))
	case api.KindGet:
		return fmt.Sprintf("GET %s/%s%s", request.Table, request.Key, consistency)
	case api.KindRange:
		return fmt.Sprintf("RANGE %s %q %q LIMIT %d reverse=%t%s", request.Table, request.Key, request.End, request.Limit,
			request.Reverse, consistency)
	case api.KindQuery:
		return fmt.Sprintf("QUERY %s %+v %q %q LIMIT %d reverse=%t%s", request.Table, *request.Query, request.Key, request.End,
			request.Limit, request.Reverse, consistency)
	case api.KindAwait:
		return fmt.Sprintf("AWAIT %v SCOPE %q", request.Position, request.Scope)
	case api.KindOutcome:
		return "OUTCOME " + formatID(request)
	case api.KindCancel:
		return "CANCEL " + formatID(request)
	case api.KindPosition:
		return "POSITION"
	case api.KindSnapshot:
		return "SNAPSHOT"
	case api.KindSwitchover:
		return "SWITCHOVER " + string(request.Key)
	case api.KindVerify:
		return "VERIFY"
	default:
		return "STATUS"
	}
}

func formatResponse(response *api.Response) string {
	switch receipt := &response.Receipt; {
	case response.Error != nil:
		return response.Error.Error()
	case receipt.Rule != "":
		return fmt.Sprintf("receipt %v %s confirmed_by=%b results=%v replayed=%t",
			receipt.Position, receipt.Rule, receipt.ConfirmedBy, receipt.Results, receipt.Replayed)
	case response.Kind == api.KindGet:
		return fmt.Sprintf("found=%t %s@%v in_doubt=%t", response.Found, decodeValue(response.Value), response.Version, response.InDoubt)
	case response.Kind.IsPage():
		var rows []string
		for _, returned := range response.Rows {
			rows = append(rows, fmt.Sprintf("%s=%s@%v", returned.Key, decodeValue(returned.Value), returned.Version))
		}
		return fmt.Sprintf("rows=%s next=%q in_doubt=%t", rows, response.Next, response.InDoubt)
	case response.Kind == api.KindOutcome || response.Kind == api.KindCancel:
		return fmt.Sprint(response.Outcome, response.Version)
	default:
		return "OK"
	}
}
