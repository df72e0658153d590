package faultsuite

import (
	"bytes"
	"context"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/strictjson"
	"github.com/tervola/quorate/internal/codec/document"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/verify/historycheck"
)

// LostWriteCheck is the comparison of one epoch's list of lost writes with the clients' records.
type LostWriteCheck struct {
	Epoch uint64 `json:"epoch"`
	// ReceiptCount writes had a receipt at a client, and SurvivorCount of them from a gateway that is still running.
	ReceiptCount  int `json:"receipt_count"`
	SurvivorCount int `json:"survivor_count"`
	// ListedCount includes the writes whose client had left before the reply.
	ListedCount int  `json:"listed_count"`
	Complete    bool `json:"complete"`
}

type sentWrite struct {
	historycheck.Record
	user string
}

// unsafeWrites keeps the attempts that a list of lost writes may hold.
type unsafeWrites struct {
	mutex sync.Mutex
	// receipts holds, by epoch, those that no majority is known to have followed. unanswered is by Record.ID.
	receipts   map[uint64][]sentWrite
	unanswered map[uint64]sentWrite
}

func (u *unsafeWrites) observeReply(r *historycheck.Record, user string, nodeCount int) {
	if !r.Kind.IsWrite() && r.Kind != historycheck.ExpiringPut {
		return
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.receipts == nil {
		u.receipts = map[uint64][]sentWrite{}
		u.unanswered = map[uint64]sentWrite{}
	}
	receipts := u.receipts[r.Position.Epoch]
	switch {
	case r.Result == historycheck.Disconnected || r.Result == historycheck.Unknown: // A mirror may have the write.
		u.unanswered[r.ID] = sentWrite{*r, user}
	case r.Result != historycheck.OK:
	case 2*r.ConfirmedBy.Count() <= nodeCount || r.Flags.Has(historycheck.AtRisk):
		u.receipts[r.Position.Epoch] = append(receipts, sentWrite{*r, user})
	case r.Rule == historycheck.MajorityCluster || r.Rule == historycheck.AllCluster:
		for len(receipts) > 0 && receipts[0].Position.Index <= r.Position.Index {
			receipts = receipts[1:]
		}
		u.receipts[r.Position.Epoch] = receipts
	}
}

// checkLostWrites requires of each loss that its list holds only clients' writes, unchanged; every one whose gateway
// has survived; and all of them if it says so. A gateway may take a moment to report.
func (r *Run) checkLostWrites(ctx context.Context) error {
	for _, loss := range r.environment.Losses {
		var check LostWriteCheck
		var violation error
		err := r.retryUntilSuccess(ctx, func() error {
			list, err := r.Admin.ListLostWrites(ctx, loss.Epoch)
			if err != nil {
				return err
			}
			check, violation = r.checkListedWrites(&list)
			if violation != nil {
				return nil
			}
			return r.checkSurvivors(ctx, &list, &check)
		})
		if violation != nil {
			err = violation
		}
		if err != nil {
			return fmt.Errorf("%s is not confirmed for epoch %d: %w", historycheck.ExactLosses, loss.Epoch, err)
		}
		r.lostWriteChecks = append(r.lostWriteChecks, check)
	}
	return nil
}

// listLostReceipts returns the receipts of each lost position.
func (r *Run) listLostReceipts(list *client.LostWrites) map[api.Position][]sentWrite {
	lost := map[api.Position][]sentWrite{}
	for _, receipt := range r.unsafeWrites.receipts[list.Epoch] {
		if receipt.Position.Index > list.AfterIndex {
			lost[receipt.Position] = append(lost[receipt.Position], receipt)
		}
	}
	return lost
}

func (r *Run) checkListedWrites(list *client.LostWrites) (LostWriteCheck, error) {
	unlisted := r.listLostReceipts(list)
	check := LostWriteCheck{Epoch: list.Epoch, ReceiptCount: len(unlisted), Complete: list.Complete}
	for _, write := range list.Writes {
		if len(write.Operations) == 0 {
			continue // Only a query has acknowledged it. If a write has a receipt too, that stays in unlisted.
		}
		firstKey := string(write.Operations[0].Key)
		if !strings.HasPrefix(firstKey, r.codec.runPrefix) {
			continue
		}
		id, _ := strconv.ParseUint(path.Base(firstKey), 10, 64) // No write has ID 0.
		sent := r.unsafeWrites.unanswered[id]
		if receipts := unlisted[write.Position]; len(receipts) > 0 {
			sent = receipts[0]
		}
		if write.Position.Index <= list.AfterIndex || sent.ID == 0 || !r.codec.matchesLostWrite(&sent, &write) {
			return check, fmt.Errorf("the list has %+v, but the client has recorded %v", write, &sent.Record)
		}
		delete(unlisted, write.Position)
		check.ListedCount++
	}
	if list.Complete && len(unlisted) > 0 {
		return check, fmt.Errorf("the list is complete, but lacks %d writes with a receipt", len(unlisted))
	}
	return check, nil
}

func (r *Run) checkSurvivors(ctx context.Context, list *client.LostWrites, check *LostWriteCheck) error {
	startTimes := make([]time.Duration, len(r.gateways))
	for i := range r.gateways {
		startTimes[i] = r.fetchStartTime(ctx, i)
	}
	isListed := map[api.Position]bool{}
	for _, write := range list.Writes {
		isListed[write.Position] = true
	}
	for position, receipts := range r.listLostReceipts(list) {
		survivor := slices.IndexFunc(receipts, func(w sentWrite) bool { return startTimes[w.Gateway] < w.Start })
		if survivor < 0 {
			continue
		}
		if !isListed[position] {
			return fmt.Errorf("the list lacks %v, whose gateway is still running; its gaps are %q",
				&receipts[survivor].Record, list.Gaps)
		}
		check.SurvivorCount++
	}
	return nil
}

// fetchStartTime returns a time of the run that the start of the gateway's process precedes. It is now if that is
// unknown.
func (r *Run) fetchStartTime(ctx context.Context, gateway int) time.Duration {
	c := connection{run: r, user: r.users[0], replyTimeout: replyTimeout}
	defer c.switchGateway()
	var reply resp.Value
	if c.dialNode(ctx, r.gateways[gateway].Address, &r.options.Client) == nil &&
		c.sendBytes(resp.AppendCommand(nil, "INFO")) == nil {
		reply, _ = c.reader.ReadValue() // The uptime is then 0.
	}
	_, text, _ := strings.Cut(reply.GetText(), "uptime_in_seconds:")
	text, _, _ = strings.Cut(text, "\r\n")
	uptimeSeconds, _ := strconv.Atoi(text)
	return r.getElapsed() - time.Duration(uptimeSeconds)*time.Second
}

// matchesLostWrite compares the user, the request ID, the scope and the operations. An abridged write has no values.
func (c *codec) matchesLostWrite(sent *sentWrite, write *client.LostWrite) bool {
	request := sent.Record
	request.Since = api.Position{}
	sentCommand := c.appendRequest(nil, &request, "")
	if write.Abridged {
		write = restoreValues(write, sentCommand)
	}
	command := []string{"TXN", "SCOPE", write.Scope}
	if sent.RequestNumber != 0 {
		command = append(command, "ID", string(write.ID))
	}
	for i := range write.Operations {
		command = appendLostOperation(command, &write.Operations[i])
	}
	if sent.Kind == historycheck.ExpiringPut {
		command = slices.Concat(appendLostOperation(nil, &write.Operations[0]), command[1:3])
	}
	return write.User == sent.user && bytes.Equal(resp.AppendCommand(nil, command...), sentCommand)
}

// restoreValues returns a copy of write in which each put and patch has the arguments that follow its key in sentCommand.
func restoreValues(write *client.LostWrite, sentCommand []byte) *client.LostWrite {
	sent, _ := resp.NewReader(bytes.NewReader(sentCommand), len(sentCommand)).ReadValue() // This package has encoded it.
	restored, arguments := *write, sent.Elements
	restored.Operations = slices.Clone(write.Operations)
	for i := range restored.Operations {
		operation := &restored.Operations[i]
		offset := slices.IndexFunc(arguments, func(v resp.Value) bool { return bytes.Equal(v.Bytes, operation.Key) })
		arguments = arguments[offset+1:]
		if operation.Kind == "put" && len(arguments) > 0 {
			operation.Value = new(strictjson.Bytes(arguments[0].Bytes))
		}
		if operation.Kind == "patch" && len(arguments) > 0 {
			operation.Patch = arguments[0].Bytes
		}
		if len(arguments) > len(patchedShadowCondition) && arguments[1].GetText() == "IF" {
			operation.If = []document.ConditionMessage{
				{Pointer: new(arguments[2].GetText()), Comparison: arguments[3].GetText(), Value: arguments[4].Bytes},
			}
		}
	}
	return &restored
}

func appendLostOperation(command []string, operation *client.LostOperation) []string {
	command = append(command, strings.ToUpper(operation.Kind), operation.Table, string(operation.Key))
	if operation.Value != nil {
		command = append(command, string(*operation.Value))
	}
	if operation.Patch != nil {
		command = append(command, string(operation.Patch))
	}
	for _, condition := range operation.If {
		command = append(command, "IF", *condition.Pointer, strings.ToUpper(condition.Comparison), string(condition.Value))
	}
	if operation.Delta != nil {
		command = append(command, strconv.FormatInt(*operation.Delta, 10))
	}
	if operation.TTLSeconds != 0 {
		command = append(command, "TTL", strconv.Itoa(int(operation.TTLSeconds)))
	}
	if operation.IfAbsent {
		command = append(command, "IFABSENT")
	}
	if operation.IfVersion != (api.Position{}) {
		command = append(command, "IFVERSION", operation.IfVersion.String())
	}
	return command
}
