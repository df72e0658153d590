package lostwrites

import (
	"context"
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostlist"
	"github.com/tervola/quorate/internal/codec/lostwrite"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// A page ends with the write that reaches either limit. The writes of other users count too.
const maxPageWriteCount, maxPageBytes = 2000, 1 << 20

// ListWrites returns a page of the writes that user may see: all of them with the admin right on every table, and
// otherwise the user's own, on tables that it may read.
func ListWrites(ctx context.Context, reader Reader, user string, query lostlist.Query) (lostlist.List, error) {
	t, err := openTable(ctx, reader, query.Epoch)
	if err != nil {
		return lostlist.List{}, err
	}
	isAdministrator := auth.Authorize(t.state, user, auth.Admin, auth.AllTables) == nil
	isVisible := func(owner string) bool { return isAdministrator || owner == user }
	list := lostlist.List{
		Epoch: query.Epoch, AfterIndex: t.loss.AfterIndex, State: lostlist.StateLost, Writes: []lostlist.Write{},
	}
	if t.isInDoubt {
		list.State = lostlist.StateInDoubt
	}
	// A report's last row follows its writes, so it is read before them.
	if list.Gaps, err = t.listGaps(isVisible); err != nil {
		return lostlist.List{}, err
	}
	resubmitted, err := t.readResubmissions()
	if err != nil {
		return lostlist.List{}, err
	}
	count, size := 0, 0
	list.Next, err = t.scanWrites(query.Cursor, func(write *storedWrite) bool {
		switch {
		case !isVisible(write.user), !isAdministrator && t.isOfFormerUser(write):
		case write.err != nil:
			list.Gaps = append(list.Gaps, fmt.Sprintf("the write at %v is not listed: %v", write.position, write.err))
		case !t.mayRead(user, write):
			list.Gaps = append(list.Gaps, fmt.Sprintf("the write at %v is not listed: user %q may not read all its tables",
				write.position, user))
		default:
			list.Writes = append(list.Writes, describeWrite(write, t.findMark(write, resubmitted)))
		}
		count = count + 1
		size = size + write.size
		return count < maxPageWriteCount && size < maxPageBytes
	})
	list.Complete = len(list.Gaps) == 0
	return list, err
}

// mayRead reports whether user has the read right on the very tables of write.
func (t *table) mayRead(user string, write *storedWrite) bool {
	if auth.Authorize(t.state, user, auth.Read, auth.AllTables) == nil {
		return true
	}
	for i := range write.Operations {
		if table := t.findTable(write, i); table == nil || auth.Authorize(t.state, user, auth.Read, table.Name) != nil {
			return false
		}
	}
	return true
}

func describeWrite(write *storedWrite, repeated *resubmission) lostlist.Write {
	described := lostlist.Write{
		Position: write.position, Time: write.UnixMillis, User: write.user, ID: write.IDText,
		Scope: string(write.Scope), Rule: write.Rule, Operations: []lostlist.Operation{}, Abridged: write.IsAbridged,
	}
	for i := range write.Operations {
		operation := lostlist.NewOperation(&write.Operations[i])
		if write.IsAbridged {
			operation.Value = nil
		}
		described.Operations = append(described.Operations, operation)
	}
	if repeated != nil {
		described.ResubmittedAt = repeated.position
	}
	return described
}

// readReports maps the key of each report that has ended to the last index that it omits.
func (t *table) readReports() (omittedIndexes map[string]uint64, _ error) {
	omittedIndexes = map[string]uint64{}
	return omittedIndexes, t.scanRows([]byte{metadata.LostKindReport}, func(key *metadata.LostKey, row *api.Row) bool {
		if index, err := lostwrite.DecodeIndex(row.Value); err == nil && len(key.Suffix) == 0 {
			omittedIndexes[string(row.Key)] = index
		}
		return true
	})
}

// CountReports returns how many gateways of loss have ended their reports.
func CountReports(ctx context.Context, reader Reader, loss *metadata.Loss) (count int, _ error) {
	t, err := openTable(ctx, reader, loss.Epoch)
	if err != nil {
		return 0, err
	}
	omittedIndexes, err := t.readReports()
	for _, gateway := range loss.Gateways {
		if _, hasReported := omittedIndexes[string(gateway.EncodeReportKey())]; hasReported {
			count++
		}
	}
	return count, err
}

// listGaps returns the reasons why the table may lack writes of the visible users.
func (t *table) listGaps(isVisible func(user string) bool) ([]string, error) {
	gaps := []string{}
	if !t.loss.IsListed {
		gaps = append(gaps, "a loss record has no list: it comes from a restore, a torn log, a lost disk beside a "+
			"restart or release 0.2.0, or an operator has deleted the list")
	}
	omittedIndexes, err := t.readReports()
	for _, gateway := range t.loss.Gateways {
		omittedIndex, hasReported := omittedIndexes[string(gateway.EncodeReportKey())]
		subject := "node " + gateway.NodeName
		isOfUser := gateway.IsSingleUser() || (gateway.Router == 0 && gateway.User != "")
		if gateway.Router != 0 {
			subject = "a router"
		}
		if gateway.IsSingleUser() {
			subject += fmt.Sprintf(" of user %q", gateway.User)
		}
		switch {
		case isOfUser && !isVisible(gateway.User):
		case gateway.GatewayID == metadata.OtherGateways:
			gaps = append(gaps, describeOverflow(gateway.User))
		case !hasReported:
			gaps = append(gaps, subject+lostlist.UnreportedGapSuffix)
		case omittedIndex > t.loss.AfterIndex:
			gaps = append(gaps, fmt.Sprintf("%s could not retain all of its writes up to index %d", subject, omittedIndex))
		}
	}
	slices.Sort(gaps)
	return gaps, err
}

func describeOverflow(user string) string {
	if user == "" {
		return "more gateways have acknowledged writes than the leader records"
	}
	return fmt.Sprintf("more routers of user %q have acknowledged writes than the leader records", user)
}
