package bench

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/base/units"
)

const maxRate = 100_000_000

func isValidRate(rate float64) bool { return rate >= 1 && rate <= maxRate }

// Span is a part of a run, relative to time zero. Its text is START[+LENGTH[/PERIOD]].
type Span struct {
	Start time.Duration `json:"start_ns"`
	// Length is zero for a span that lasts until the end of the run.
	Length time.Duration `json:"length_ns"`
	// Period, if positive, repeats the span until the end of the run. It exceeds Length.
	Period time.Duration `json:"period_ns,omitempty"`
}

func parseSpan(text string) (Span, error) {
	startText, rest, hasLength := strings.Cut(text, "+")
	lengthText, periodText, hasPeriod := strings.Cut(rest, "/")
	var span Span
	var err error
	span.Start, err = parseSpanDuration("start", startText, 0)
	if err == nil && hasLength {
		span.Length, err = parseSpanDuration("length", lengthText, time.Millisecond)
	}
	if err == nil && hasPeriod {
		span.Period, err = parseSpanDuration("period", periodText, max(span.Length+time.Millisecond, IntervalLength))
	}
	return span, err
}

func parseSpanDuration(name, text string, minimum time.Duration) (time.Duration, error) {
	duration, err := time.ParseDuration(strings.TrimSpace(text))
	if err != nil || duration < minimum || duration > maxDuration {
		return 0, fmt.Errorf("%s is %q; expected a duration from %v to %v", name, text, minimum, maxDuration)
	}
	return duration, nil
}

// overlaps reports whether an occurrence of the span intersects the closed interval [from, to].
func (s Span) overlaps(from, to time.Duration) bool {
	if to < s.Start {
		return false
	}
	lastStart := s.Start
	if s.Period > 0 {
		lastStart = to - (to-s.Start)%s.Period
	}
	return s.Length == 0 || from < lastStart+s.Length
}

// listOccurrences returns the span's repetitions in a run of the given duration, each with a positive
// Length and no Period.
func (s Span) listOccurrences(duration time.Duration) []Span {
	var occurrences []Span
	for start := s.Start; start < duration; start += s.Period {
		length := duration - start
		if s.Length > 0 {
			length = min(length, s.Length)
		}
		occurrences = append(occurrences, Span{Start: start, Length: length})
		if s.Period <= 0 {
			break
		}
	}
	return occurrences
}

// Burst replaces the base rate during a Span.
type Burst struct {
	Rate float64 `json:"rate"`
	Span
}

// ParseBurst parses RATE@START[+LENGTH[/PERIOD]], such as "90000@10s+5s".
func ParseBurst(text string) (Burst, error) {
	rateText, spanText, found := strings.Cut(text, "@")
	rate, err := units.ParseNumber(rateText)
	if !found || err != nil || !isValidRate(rate) {
		return Burst{}, fmt.Errorf(
			"invalid burst %q: expected RATE@START[+LENGTH[/PERIOD]] with a rate of 1 to %d, such as 90000@10s+5s", text,
			maxRate)
	}
	span, err := parseSpan(spanText)
	if err != nil {
		return Burst{}, fmt.Errorf("invalid burst %q: %w", text, err)
	}
	return Burst{rate, span}, nil
}

// Fault is an action of `quorate fault` that is in effect during a Span.
type Fault struct {
	Action string `json:"action"`
	// Nodes holds node names or the aliases "leader" and "replica", which Run resolves before the load.
	Nodes     []string `json:"nodes"`
	Parameter string   `json:"parameter,omitempty"`
	Span
}

const healAction = "heal"

// faultActions maps each action to the action that ends it and to its number of parameters.
var faultActions = map[string]struct {
	undoAction                   string
	minParameters, maxParameters int
}{
	"kill":      {"start", 0, 0},
	"wipe":      {"start", 0, 0},
	"pause":     {"resume", 0, 0},
	"delay":     {healAction, 1, 1},
	"loss":      {healAction, 1, 1},
	"bandwidth": {healAction, 1, 1},
	"slow-disk": {healAction, 1, 1},
	"partition": {healAction, 0, 1},
}

// ParseFault parses "ACTION NODE[,NODE...] [PARAMETER]@START[+LENGTH[/PERIOD]]", such as
// "delay c3 30ms@10s+5s".
func ParseFault(text string) (Fault, error) {
	command, spanText, found := strings.Cut(text, "@")
	words := strings.Fields(command)
	if !found || len(words) < 2 {
		return Fault{}, fmt.Errorf(
			"invalid fault %q: expected ACTION NODES [PARAMETER]@START[+LENGTH[/PERIOD]], such as \"pause c3@10s+3s\"", text)
	}
	action, known := faultActions[words[0]]
	if !known {
		return Fault{}, fmt.Errorf(
			"invalid fault %q: action is %q; expected kill, wipe, pause, delay, loss, bandwidth, slow-disk or partition", text,
			words[0])
	}
	parameters := words[2:]
	if len(parameters) < action.minParameters || len(parameters) > action.maxParameters {
		return Fault{}, fmt.Errorf("invalid fault %q: %d parameters follow the comma-separated nodes; expected %d", text,
			len(parameters), action.maxParameters)
	}
	span, err := parseSpan(spanText)
	if err != nil {
		return Fault{}, fmt.Errorf("invalid fault %q: %w", text, err)
	}
	return Fault{words[0], strings.Split(words[1], ","), strings.Join(parameters, ""), span}, nil
}

func (f Fault) String() string {
	return strings.TrimSpace(f.Action + " " + strings.Join(f.Nodes, ",") + " " + f.Parameter)
}

// listCommands returns the argument lists of `quorate fault` that start the fault.
func (f Fault) listCommands() [][]string {
	if faultActions[f.Action].undoAction != healAction {
		return [][]string{slices.Concat([]string{f.Action}, f.Nodes)}
	}
	if f.Action == "partition" {
		return [][]string{strings.Fields(f.String())}
	}
	commands := make([][]string, len(f.Nodes))
	for i, node := range f.Nodes {
		commands[i] = []string{f.Action, node, f.Parameter}
	}
	return commands
}

// getUndoCommand returns the arguments of `quorate fault` that end the fault.
func (f Fault) getUndoCommand() []string {
	command := []string{faultActions[f.Action].undoAction}
	if command[0] != healAction {
		command = append(command, f.Nodes...)
	}
	return command
}
