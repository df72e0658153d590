package history

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/telemetry"
)

// Only a leader knows whether writes can commit, so only a leader records an outage. Its first interval starts at the
// last frame that it has inherited, and so covers a failover, a split and a crash of all nodes alike. An interval that a
// leader could not end is continued by its successor's first. See journal/outage-intervals.md.

// maxCauseCount bounds the causes that the text of one outage names.
const maxCauseCount = 3

// cutOffKeyPrefix, a node's name, a space and a token form the ID of the event that the node reaches no majority.
const cutOffKeyPrefix = "cut-off "

// outageReport is the part of an outage that one leader has recorded.
type outageReport struct {
	telemetry.Outage
	Epoch  uint64 `json:"epoch"`
	Leader string `json:"leader"`
	// isContinued says that EndMillis is the start of the next epoch's report.
	isContinued bool
}

func (s *Store) addOutage(report outageReport) {
	report.Cause = fmt.Sprintf("%.*s", maxMessageLength/maxCauseCount, report.Cause)
	s.Add(Record{Kind: KindOutage, Key: report.getID(), UnixMillis: max(report.StartMillis, report.EndMillis)}, report)
}

func (r *outageReport) getID() string { return fmt.Sprint("outage ", r.Epoch, " ", r.StartMillis) }

// AddMajorityEvent records that the named node has lost or regained its contact with a majority of the members.
func (s *Store) AddMajorityEvent(nodeName string, epoch uint64, hasMajority bool) {
	event := api.ClusterEvent{
		Kind: api.EventNode, Epoch: epoch, Message: nodeName + " reaches a majority of the members again", IsRecovery: true,
	}
	if !hasMajority {
		event.ID, event.IsRecovery = cutOffKeyPrefix+nodeName+" "+newToken(), false
		event.Message = nodeName + " reaches no majority of the members"
	}
	s.AddEvent(event)
}

// listCutOffNodes returns the nodes that have lost the majority during the report's interval.
func (r *outageReport) listCutOffNodes(cutOffs []*Record) (names []string) {
	for _, record := range cutOffs {
		if record.UnixMillis >= r.StartMillis && (r.EndMillis == 0 || record.UnixMillis <= r.EndMillis) {
			name, _, _ := strings.Cut(strings.TrimPrefix(record.Key, cutOffKeyPrefix), " ")
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (r *outageReport) listCauses(cutOffs []*Record) (causes []string) {
	if r.IsFailover {
		cause := fmt.Sprintf("an election, after which %s began epoch %d", r.Leader, r.Epoch)
		if names := r.listCutOffNodes(cutOffs); len(names) > 0 {
			cause = fmt.Sprintf("%s reached no majority of the members; then %s was elected for epoch %d",
				strings.Join(names, ", "), r.Leader, r.Epoch)
		}
		causes = append(causes, cause)
	}
	if r.Cause != "" {
		causes = append(causes, r.Cause)
	} else if !r.IsFailover {
		causes = append(causes, "the leader "+r.Leader+" was paused, or no majority confirmed its writes")
	}
	return causes
}

// SetSilence says that no leader answers the named node, whose log ends at lastFrameMillis. 0 says that one does. This
// is only the node's view, and so no record.
func (s *Store) SetSilence(nodeName string, lastFrameMillis int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.silence = api.ClusterEvent{
		ID: "silence", UnixMillis: lastFrameMillis, Kind: api.EventOutage, IsOngoing: true,
		Message: nodeName + " has had no write and no reply from a leader since this time. Other nodes may be working",
	}
}

// ListOutages returns the outages, oldest first. The result is not nil.
func (s *Store) ListOutages() []api.ClusterEvent {
	records, _ := s.listAfter(0)
	reports := endOpenReports(decodeReports(records))
	cutOffs := slices.DeleteFunc(records, func(record *Record) bool {
		return record.Kind != KindEvent || !strings.HasPrefix(record.Key, cutOffKeyPrefix)
	})
	outages := joinReports(reports, cutOffs)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.silence.UnixMillis != 0 && (len(outages) == 0 || !outages[len(outages)-1].IsOngoing) {
		outages = append(outages, s.silence)
	}
	return outages
}

// decodeReports returns the reports in order of their epochs and starts. Each election adds one without a Leader, which
// ends the earlier epochs even if its leader records nothing, as one of release 0.4.0 does.
func decodeReports(records []*Record) (reports []outageReport) {
	for _, record := range records {
		var report outageReport
		if epochText, isElection := strings.CutPrefix(record.Key, electionKeyPrefix); isElection && record.Kind == KindEvent {
			report.Epoch, _ = strconv.ParseUint(epochText, 10, 64) // Epoch 0 ends no other.
			report.StartMillis, report.EndMillis = record.UnixMillis, record.UnixMillis
		} else if record.Kind != KindOutage || json.Unmarshal(record.Body, &report) != nil {
			continue
		}
		reports = append(reports, report)
	}
	slices.SortFunc(reports, func(a, b outageReport) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.StartMillis, b.StartMillis))
	})
	return reports
}

// endOpenReports ends each open report where those of the next epoch start, and removes the empty ones.
func endOpenReports(reports []outageReport) []outageReport {
	var limitMillis int64
	for i := range slices.Backward(reports) {
		report := &reports[i]
		if i+1 < len(reports) && reports[i+1].Epoch != report.Epoch {
			limitMillis = reports[i+1].StartMillis
		}
		if report.EndMillis == 0 {
			report.EndMillis, report.isContinued = limitMillis, limitMillis != 0
		}
	}
	return slices.DeleteFunc(reports, func(report outageReport) bool {
		return report.EndMillis != 0 && report.EndMillis <= report.StartMillis
	})
}

// joinReports makes one event of each report with those that continue it.
func joinReports(reports []outageReport, cutOffs []*Record) []api.ClusterEvent {
	outages := []api.ClusterEvent{}
	var causes []string
	var previous outageReport
	for _, report := range reports {
		if !previous.isContinued || report.StartMillis > previous.EndMillis {
			// The time of a frame is up to a heartbeat old, so it may precede the end of the last outage.
			startMillis := max(report.StartMillis, previous.EndMillis)
			outages = append(outages, api.ClusterEvent{ID: report.getID(), UnixMillis: startMillis, Kind: api.EventOutage})
			causes = nil
		}
		causes = append(causes, report.listCauses(cutOffs)...)
		outage := &outages[len(outages)-1]
		outage.Epoch, outage.EndUnixMillis, outage.IsOngoing = report.Epoch, report.EndMillis, report.EndMillis == 0
		outage.Message = describeOutage(outage, causes)
		previous = report
	}
	return outages
}

func describeOutage(outage *api.ClusterEvent, causes []string) string {
	text := strings.Join(causes[:min(len(causes), maxCauseCount)], "; then ")
	if len(causes) > maxCauseCount {
		text += fmt.Sprintf("; then %d further causes", len(causes)-maxCauseCount)
	}
	if outage.IsOngoing {
		return "No write can commit since this time: " + text
	}
	duration := time.Duration(outage.EndUnixMillis-outage.UnixMillis) * time.Millisecond
	return fmt.Sprintf("No write could commit for %v: %s", duration, text)
}
