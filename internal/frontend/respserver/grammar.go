package respserver

import (
	"math"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/gateway"
)

// Each accept function below consumes one optional clause, and reports whether it did.

func parseSingleWrite(p *argumentParser, call *gateway.Call) {
	operation := appendOperation(p, p.commandName, &call.Request)
	for accepted := true; accepted; {
		accepted = acceptWriteOption(p, call) || acceptModifier(p, operation)
	}
}

func parseTransaction(p *argumentParser, call *gateway.Call) {
	for accepted := true; accepted; {
		accepted = acceptWriteOption(p, call)
	}
	for len(p.remaining) > 0 {
		p.forgetOptions()
		operation := appendOperation(p, p.readBytes("operation"), &call.Request)
		for accepted := true; accepted; {
			accepted = acceptModifier(p, operation)
		}
	}
}

// appendOperation reads the positional arguments of the operation called name.
func appendOperation(p *argumentParser, name []byte, request *api.Request) *api.Operation {
	request.Operations = append(request.Operations, api.Operation{})
	operation := &request.Operations[len(request.Operations)-1]
	for !isKeyword(name, operation.Kind.Properties().Name) {
		if operation.Kind+1 == api.OperationKindCount {
			rejectOperationName(p, name, len(request.Operations))
			return operation
		}
		operation.Kind++
	}
	operation.Table, operation.Key = p.readBytes("table"), p.readBytes("key")
	switch operation.GetOperands() {
	case api.ValueOperands:
		operation.Value = p.readBytes("value")
	case api.CounterOperands:
		operation.Min = math.MinInt64
		operation.Max = math.MaxInt64
		operation.Delta = p.readInteger("delta", math.MinInt64, math.MaxInt64)
	default:
	}
	return operation
}

func rejectOperationName(p *argumentParser, name []byte, number int) {
	if isKeyword(name, "ID") || isKeyword(name, "SCOPE") || isKeyword(name, "SINCE") || isKeyword(name, "WITHSTAGES") ||
		isKeyword(name, "UNDELETED") {
		p.fail("option %q must precede the first operation", name)
	}
	p.fail("unexpected argument %.64q at operation %d", name, number)
}

func acceptModifier(p *argumentParser, operation *api.Operation) bool {
	switch operands := operation.GetOperands(); {
	case p.acceptOption("IFABSENT"):
		setCondition(p, operation, api.IfAbsent)
	case p.acceptOption("IFEXISTS"):
		setCondition(p, operation, api.IfExists)
	case p.acceptOption("IFVERSION"):
		setCondition(p, operation, api.IfVersion)
		operation.Version = p.readPosition("version")
	case operands == api.ValueOperands && p.acceptOption("TTL"):
		operation.TTLSeconds = uint32(p.readInteger("TTL", 1, math.MaxUint32))
	case operands == api.CounterOperands && p.acceptOption("MIN"):
		operation.Min = p.readInteger("MIN", math.MinInt64, math.MaxInt64)
	case operands == api.CounterOperands && p.acceptOption("MAX"):
		operation.Max = p.readInteger("MAX", math.MinInt64, math.MaxInt64)
	default:
		return acceptFieldCondition(p, operation)
	}
	return true
}

func setCondition(p *argumentParser, operation *api.Operation, condition api.Condition) {
	if !operation.Kind.Allows(condition) {
		p.fail("%s does not allow %s", operation.Kind.Properties().Name, condition.Properties().Name)
	}
	if operation.Condition != api.Unconditional {
		p.fail("%s and %s are mutually exclusive", operation.Condition.Properties().Name, condition.Properties().Name)
	}
	operation.Condition = condition
}

func acceptWriteOption(p *argumentParser, call *gateway.Call) bool {
	if p.acceptOption("ID") {
		call.IDText = p.readNonEmpty("request ID")
		return true
	}
	if p.acceptOption("WITHSTAGES") {
		call.Trace.IsRequested = true
		return true
	}
	if p.acceptOption("UNDELETED") {
		call.Request.RequiresNoDelete = true
		return true
	}
	return acceptScope(p, &call.Request) || acceptSince(p, &call.Request)
}

func acceptScope(p *argumentParser, request *api.Request) bool {
	if p.acceptOption("SCOPE") {
		request.Scope = p.readNonEmpty("scope")
		return true
	}
	return false
}

func acceptSince(p *argumentParser, request *api.Request) bool {
	if p.acceptOption("SINCE") {
		request.Since = service.ConvertSince(p.readPosition("SINCE"))
		return true
	}
	return false
}

func acceptConsistency(p *argumentParser, request *api.Request) bool {
	previous := request.Consistency
	switch {
	case p.acceptOption("STALE"):
		request.Consistency, request.MaxStaleness = api.Stale, readMilliseconds(p, "STALE")
	case p.acceptOption("AFTER"):
		request.Consistency, request.Position = api.After, p.readPosition("AFTER")
	case p.acceptOption("AT"):
		request.Consistency, request.Snapshot = api.AtSnapshot, &api.SnapshotRequest{ID: p.readSnapshotID("AT")}
	default:
		return false
	}
	if previous != api.Linearizable {
		p.fail("AT, STALE and AFTER are mutually exclusive")
	}
	return true
}

func acceptLimit(p *argumentParser, limit *int) bool {
	if p.acceptOption("LIMIT") {
		*limit = int(p.readInteger("LIMIT", 1, api.MaxRangeRows))
		return true
	}
	return false
}

func readMilliseconds(p *argumentParser, name string) time.Duration {
	return time.Duration(p.readInteger(name, 0, math.MaxUint32)) * time.Millisecond
}

func parseGet(p *argumentParser, call *gateway.Call) {
	request := &call.Request
	request.Kind, request.Table, request.Key = api.KindGet, p.readBytes("table"), p.readBytes("key")
	for accepted := true; accepted; {
		accepted = acceptConsistency(p, request) || acceptFields(p, request)
	}
}

func parseRange(p *argumentParser, call *gateway.Call) {
	request := &call.Request
	request.Kind, request.Table, request.Limit = api.KindRange, p.readBytes("table"), api.DefaultPageLimit
	request.Key, request.End = p.readBytes("start"), p.readBytes("end")
	for accepted := true; accepted; {
		accepted = p.acceptOption("REVERSE") || p.acceptOption("WITHTTL") ||
			acceptLimit(p, &request.Limit) || acceptConsistency(p, request)
	}
	request.Reverse = p.hasOption("REVERSE")
}

func parseAwait(p *argumentParser, call *gateway.Call) {
	call.Request.Kind, call.Request.Position = api.KindAwait, p.readPosition("AWAIT")
	for accepted := true; accepted; {
		accepted = acceptScope(p, &call.Request)
	}
}

func parseOutcome(p *argumentParser, call *gateway.Call) {
	call.Request.Kind, call.IDText = api.KindOutcome, p.readNonEmpty("request ID")
	for accepted := true; accepted; {
		accepted = acceptIDOwner(p, &call.Request)
	}
}

func acceptIDOwner(p *argumentParser, request *api.Request) bool {
	if p.acceptOption("FORUSER") {
		request.Key = p.readNonEmpty("user")
		return true
	}
	return false
}

func parseCancel(p *argumentParser, call *gateway.Call) {
	call.Request.Kind, call.IDText = api.KindCancel, p.readNonEmpty("request ID")
	for accepted := true; accepted; {
		accepted = acceptSince(p, &call.Request) || acceptIDOwner(p, &call.Request)
	}
}

func parsePosition(_ *argumentParser, call *gateway.Call) { call.Request.Kind = api.KindPosition }

func parseChanges(p *argumentParser) api.ChangesRequest {
	request := api.ChangesRequest{Limit: api.DefaultPageLimit}
	if err := request.SetStart(string(p.readBytes("position"))); err != nil {
		p.fail("CHANGES: %w", err)
	}
	for {
		switch {
		case p.acceptOption("CONSUMER"):
			request.Consumer = string(p.readNonEmpty("consumer"))
		case p.acceptOption("TABLE"):
			request.Table = string(p.readNonEmpty("table"))
		case p.acceptOption("PARTITION"):
			request.Partition.Index = int(p.readInteger("partition index", 0, api.MaxPartitionCount-1))
			request.Partition.Count = int(p.readInteger("partition count", 1, api.MaxPartitionCount))
			if err := request.Partition.Validate(); err != nil {
				p.fail("CHANGES: %w", err)
			}
			parsePartitionGroup(p, &request)
		case p.acceptOption("BLOCK"):
			request.Block = readMilliseconds(p, "BLOCK")
		case !acceptLimit(p, &request.Limit):
			if request.PartitionMask != 0 && (request.Consumer == "") != (request.Acknowledged == nil) {
				p.fail("CHANGES: with MASK, CONSUMER and ACKNOWLEDGE need each other")
			}
			return request
		}
	}
}
