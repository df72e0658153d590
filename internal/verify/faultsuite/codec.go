package faultsuite

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/verify/historycheck"
)

// The last byte of each of an item's keys, and a bound above them.
const (
	counterSuffix = "c"
	headSuffix    = "h"
	shadowSuffix  = "s"
	endSuffix     = "z"
)

var errorResults = map[string]historycheck.Result{
	"CONFLICT": historycheck.Conflict, "REFUSED": historycheck.Refused, "ABORTED": historycheck.Aborted,
	"UNKNOWN": historycheck.Unknown, "LOST": historycheck.Lost,
}

var outcomeResults = map[string]historycheck.Result{
	"committed": historycheck.OK, "pending": historycheck.Unknown, "in_doubt": historycheck.Unknown,
	"aborted": historycheck.Aborted, "not_found": historycheck.NotFound,
	"conflict": historycheck.Conflict, "cancelled": historycheck.Cancelled, "lost": historycheck.NotFound,
}

// codec translates between records and RESP.
type codec struct {
	// runPrefix starts every key and request ID, so that runs on one cluster do not interfere.
	runPrefix string
	// valuePadding follows the write's ID in a head value.
	valuePadding string
	nodeIndexes  map[string]uint8
	// hasFinalErrors is false if the run began before cluster version 5, when a resend after an error may still commit.
	hasFinalErrors bool
}

func (c *codec) getMarkerPrefix() string { return c.runPrefix + "m/" }
func (c *codec) getItemPrefix() string   { return c.runPrefix + "i/" }

func (c *codec) getExpiringKey(id string) string { return c.runPrefix + "x/" + id }

func (c *codec) formatRequestID(r *historycheck.Record) string {
	return c.runPrefix + strconv.FormatUint(r.RequestNumber, 10)
}

// appendIdentity appends the request ID of r, and its SINCE if it has one.
func (c *codec) appendIdentity(command []string, r *historycheck.Record) []string {
	command = append(command, c.formatRequestID(r))
	if r.Since == (api.Position{}) {
		return command
	}
	return append(command, "SINCE", r.Since.String())
}

// appendRequest uses snapshot only for historycheck.At.
func (c *codec) appendRequest(buffer []byte, r *historycheck.Record, snapshot string) []byte {
	table, scope := historycheck.Tables[r.Item.Table].Name, historycheck.Scopes[r.Scope].Text
	id, number := strconv.FormatUint(r.ID, 10), strconv.FormatUint(uint64(r.Item.Number), 10)
	item := c.getItemPrefix() + number + "/"
	switch r.Kind {
	case historycheck.Get, historycheck.Range, historycheck.Stale, historycheck.After:
		return resp.AppendCommand(buffer, buildRead(r, table, item)...)
	case historycheck.At:
		return resp.AppendCommand(buffer, append(buildRead(r, table, item), "AT", snapshot)...)
	case historycheck.Snapshot:
		return resp.AppendCommand(buffer, "SNAPSHOT")
	case historycheck.Await:
		return resp.AppendCommand(buffer, "AWAIT", r.Argument.String(), "SCOPE", scope)
	case historycheck.Outcome:
		return resp.AppendCommand(buffer, "OUTCOME", c.formatRequestID(r))
	case historycheck.Cancel:
		return resp.AppendCommand(buffer, c.appendIdentity([]string{"CANCEL"}, r)...)
	case historycheck.Reuse:
		return resp.AppendCommand(buffer, "PUT", table, c.runPrefix+"r/"+id, id, "SCOPE", scope, "ID",
			c.formatRequestID(r))
	case historycheck.ExpiringPut:
		seconds := strconv.Itoa(int(r.TTL.Seconds()))
		return resp.AppendCommand(buffer, "PUT", table, c.getExpiringKey(id), id+c.valuePadding, "TTL", seconds,
			"SCOPE", scope)
	case historycheck.ExpiringGet:
		return resp.AppendCommand(buffer, "GET", table, c.getExpiringKey(id))
	default:
	}
	command := append(make([]string, 0, 26), "TXN", "SCOPE", scope)
	if r.RequestNumber != 0 {
		command = c.appendIdentity(append(command, "ID"), r)
	}
	head, shadow, isIndexed := id+c.valuePadding, formatShadow(r.ID), r.Item.Table == historycheck.IndexedTable
	if isIndexed {
		head, shadow = formatIndexedHead(item, r.ID), addIndexedFields(shadow, item)
	}
	command = append(command, "PUT", table, c.getMarkerPrefix()+id, number, "PUT", table, item+headSuffix, head)
	switch {
	case r.Kind == historycheck.Add:
		command = append(command, "ADD", table, item+counterSuffix, "1")
	case r.Kind == historycheck.Swap && r.Argument == api.Position{}:
		command = append(command, "IFABSENT")
	case r.Kind == historycheck.Swap:
		command = append(command, "IFVERSION", r.Argument.String())
	case r.Kind == historycheck.Claim && isIndexed:
		command = appendUniqueClaim(command, item)
	case r.Kind == historycheck.Claim:
		return resp.AppendCommand(buffer, append(command, "PUT", table, item+shadowSuffix, shadow, "IFABSENT")...)
	case r.Kind == historycheck.Patch:
		return resp.AppendCommand(buffer, append(command, "PATCH", table, item+shadowSuffix, formatShadowPatch(r.ID))...)
	case r.Kind == historycheck.Delete:
		return resp.AppendCommand(buffer, append(command, "DELETE", table, item+shadowSuffix)...)
	}
	command = append(command, "PUT", table, item+shadowSuffix, shadow)
	if r.Kind == historycheck.PutIf {
		command = append(command, patchedShadowCondition...)
	}
	return resp.AppendCommand(buffer, command...)
}

func buildRead(r *historycheck.Record, table, item string) []string {
	command := []string{"RANGE", table, item, item + endSuffix}
	if r.ReadsOnlyHead() {
		command = []string{"GET", table, item + headSuffix}
	} else if r.IsQuery {
		command = buildQuery(r, item)
	}
	switch r.Kind {
	case historycheck.Stale:
		return append(command, "STALE", strconv.FormatInt(historycheck.MaxStaleness.Milliseconds(), 10))
	case historycheck.After:
		return append(command, "AFTER", r.Argument.String())
	default:
		return command
	}
}

// replyDecoder sets record.Result to Invalid if any field is malformed.
type replyDecoder struct {
	*codec
	record *historycheck.Record
}

func (c *codec) decodeReply(r *historycheck.Record, reply resp.Value) {
	d := replyDecoder{c, r}
	r.Result = historycheck.OK
	switch {
	case reply.Type == resp.TypeError:
		d.decodeError(reply.GetText())
	case r.Kind == historycheck.Outcome || r.Kind == historycheck.Cancel:
		d.setResult(outcomeResults, reply.GetField("state").GetText())
		if r.Result == historycheck.OK {
			d.decodeCommittedOutcome(reply)
		}
	case r.Kind == historycheck.Snapshot:
		r.Position = d.parsePosition(reply.GetField("position"))
	case r.Kind.IsRead() || r.Kind == historycheck.ExpiringGet:
		d.decodeRead(reply)
	default:
		d.decodeReceipt(reply)
	}
}

func (d replyDecoder) decodeError(text string) {
	// A record is one attempt.
	switch err := api.ParseAttemptError(text); {
	case err.Code == api.CodeErr && err.Reason == api.ErrorReusedID:
		d.record.Result = historycheck.Reused
	case err.Code == api.CodeAborted && err.Reason == api.ErrorCancelled:
		d.record.Result = historycheck.Cancelled
	case err.Code == api.CodeUnknown && err.Reason == api.ErrorStaleSince:
		d.record.Result = historycheck.StaleSince
	case err.Code == api.CodeErr && isAbsentIndexError(d.record, text):
		d.record.Result = historycheck.Refused
	default:
		d.setResult(errorResults, err.Code.String())
	}
	d.decodeConflictReason(text)
	code := api.ParseError(text).Code
	isRejection := code == api.CodeRefused || code == api.CodeAborted
	if d.hasFinalErrors && isRejection && d.record.Kind.IsWrite() && d.record.RequestNumber != 0 {
		d.record.Flags |= historycheck.FinalError
	}
}

func (d replyDecoder) requireValid(isValid bool) bool {
	if !isValid {
		d.record.Result = historycheck.Invalid
	}
	return isValid
}

func (d replyDecoder) setResult(results map[string]historycheck.Result, text string) {
	result, isKnown := results[text]
	d.record.Result = result
	d.requireValid(isKnown)
}

func (d replyDecoder) setFlag(flag historycheck.Flags, isSet bool) {
	if isSet {
		d.record.Flags |= flag
	}
}

func (d replyDecoder) parsePosition(value resp.Value) api.Position {
	position, err := api.ParsePosition(value.GetText())
	d.requireValid(err == nil)
	return position
}

func (d replyDecoder) parseNumber(text []byte) uint64 {
	number, err := strconv.ParseUint(string(text), 10, 64)
	d.requireValid(err == nil)
	return number
}

func (d replyDecoder) parseNode(name []byte) uint8 {
	index, isKnown := d.nodeIndexes[string(name)]
	d.requireValid(isKnown)
	return index
}

func (d replyDecoder) decodeHead(value []byte, version api.Position) {
	if d.record.Item.Table == historycheck.IndexedTable {
		d.record.HeadID, d.record.Position = d.decodeDocument(value).ID, version
	} else if end := len(value) - len(d.valuePadding); d.requireValid(end > 0 && string(value[end:]) == d.valuePadding) {
		d.record.HeadID, d.record.Position = d.parseNumber(value[:end]), version
	}
}

// decodeRow takes one of the keys of an item.
func (d replyDecoder) decodeRow(key string, value []byte, version api.Position) {
	switch {
	case strings.HasSuffix(key, counterSuffix):
		d.record.Counter = d.parseNumber(value)
	case strings.HasSuffix(key, shadowSuffix):
		d.requireValid(d.record.ShadowID == 0)
		d.decodeShadow(value)
	default:
		d.requireValid(d.record.HeadID == 0 && strings.HasSuffix(key, headSuffix))
		d.decodeHead(value, version)
	}
}

func (d replyDecoder) decodeRead(reply resp.Value) {
	d.setFlag(historycheck.InDoubt, reply.GetField("in_doubt").Integer == 1)
	if value := reply.GetField("value"); value.Type != resp.TypeNull {
		d.decodeHead(value.Bytes, d.parsePosition(reply.GetField("version")))
	}
	for _, row := range reply.GetField("rows").Elements {
		if !d.requireValid(len(row.Elements) == 3) {
			return
		}
		d.decodeRow(row.Elements[0].GetText(), row.Elements[1].Bytes, d.parsePosition(row.Elements[2]))
	}
}

// decodeConfirmations takes the fields that a receipt shares with a committed outcome.
func (d replyDecoder) decodeConfirmations(reply resp.Value) {
	r := d.record
	r.Position, r.Rule = d.parsePosition(reply.GetField("position")), historycheck.ParseRule(
		reply.GetField("rule").GetText())
	for name := range bytes.SplitSeq(reply.GetField("confirmed_by").Bytes, []byte(",")) {
		r.ConfirmedBy = r.ConfirmedBy.With(api.NodeID(d.parseNode(name)))
	}
	d.setFlag(historycheck.AtRisk, reply.GetField("at_risk").Integer == 1)
}

func (d replyDecoder) decodeCommittedOutcome(reply resp.Value) {
	d.decodeConfirmations(reply)
	_, err := fmt.Sscanf(reply.GetField("rule").GetText(), "ANY %d CLUSTER", &d.record.Counter)
	if err == nil && d.record.Rule == historycheck.UnknownRule {
		d.record.Rule = historycheck.AnyCountCluster
	}
}

func (d replyDecoder) decodeReceipt(reply resp.Value) {
	r := d.record
	d.decodeConfirmations(reply)
	r.Leader = d.parseNode(reply.GetField("leader").Bytes)
	d.setFlag(historycheck.Degraded, reply.GetField("degraded").Integer == 1)
	d.setFlag(historycheck.Replayed, reply.GetField("replayed").Integer == 1)
	d.setFlag(historycheck.HasReason, reply.GetField("reason").GetText() != "none")
	if results := reply.GetField("results").Elements; r.Kind == historycheck.Add && d.requireValid(len(results) == 1) {
		r.Counter = uint64(results[0].Integer)
	}
}
