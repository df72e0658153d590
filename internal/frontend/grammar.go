package frontend

import (
	"cmp"
	"math"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/gateway"
)

// Each accept function below consumes one optional clause. It declines a clause that it has already
// seen, so that argumentParser.finish reports the repetition.

var operationNames = [...]string{api.OpPut: "PUT", api.OpDelete: "DELETE", api.OpAdd: "ADD", api.OpCheck: "CHECK"}

func parseSingleWrite(p *argumentParser, call *gateway.Call) {
	operation := appendOperation(p, p.commandName, &call.Request)
	for accepted := true; accepted; {
		accepted = acceptWriteOption(p, call) || acceptModifier(p, operation)
	}
}

func parseTransaction(p *argumentParser, call *gateway.Call) {
	var operation *api.Operation
	for len(p.remaining) > 0 {
		if operation == nil && acceptWriteOption(p, call) || operation != nil && acceptModifier(p, operation) {
			continue
		}
		operation = appendOperation(p, p.readBytes("operation"), &call.Request)
	}
}

// appendOperation reads the positional arguments of the operation called name.
func appendOperation(p *argumentParser, name []byte, request *api.Request) *api.Operation {
	request.Operations = append(request.Operations, api.Operation{})
	operation := &request.Operations[len(request.Operations)-1]
	for !isKeyword(name, operationNames[operation.Kind]) {
		if operation.Kind == api.OpCheck {
			p.fail("unexpected or repeated argument %.64q at operation %d", name, len(request.Operations))
			return operation
		}
		operation.Kind++
	}
	operation.Table, operation.Key = p.readBytes("table"), p.readBytes("key")
	switch operation.Kind {
	case api.OpPut:
		operation.Value = p.readBytes("value")
	case api.OpAdd:
		operation.Min, operation.Max = math.MinInt64, math.MaxInt64
		operation.Delta = p.readInteger("delta", math.MinInt64, math.MaxInt64)
	default:
	}
	return operation
}

func acceptModifier(p *argumentParser, operation *api.Operation) bool {
	kind := operation.Kind
	allowsCondition := kind != api.OpAdd && operation.Condition == api.Unconditional
	switch {
	case allowsCondition && kind != api.OpDelete && p.acceptKeyword("IFABSENT"):
		operation.Condition = api.IfAbsent
	case allowsCondition && p.acceptKeyword("IFVERSION"):
		operation.Condition, operation.Version = api.IfVersion, p.readPosition("version")
	case kind == api.OpPut && operation.TTLSeconds == 0 && p.acceptKeyword("TTL"):
		operation.TTLSeconds = uint32(p.readInteger("TTL", 1, math.MaxUint32))
	case kind == api.OpAdd && operation.Min == math.MinInt64 && p.acceptKeyword("MIN"):
		operation.Min = p.readInteger("MIN", math.MinInt64, math.MaxInt64)
	case kind == api.OpAdd && operation.Max == math.MaxInt64 && p.acceptKeyword("MAX"):
		operation.Max = p.readInteger("MAX", math.MinInt64, math.MaxInt64)
	default:
		return false
	}
	return true
}

func acceptWriteOption(p *argumentParser, call *gateway.Call) bool {
	if call.IDText == nil && p.acceptKeyword("ID") {
		call.IDText = p.readNonEmpty("request ID")
		return true
	}
	return acceptScope(p, &call.Request)
}

func acceptScope(p *argumentParser, request *api.Request) bool {
	if request.Scope == nil && p.acceptKeyword("SCOPE") {
		request.Scope = p.readNonEmpty("scope")
		return true
	}
	return false
}

func acceptConsistency(p *argumentParser, request *api.Request) bool {
	switch {
	case request.Consistency != api.Linearizable:
		return false
	case p.acceptKeyword("STALE"):
		request.Consistency, request.MaxStaleness = api.Stale, readMilliseconds(p, "STALE")
	case p.acceptKeyword("AFTER"):
		request.Consistency, request.Position = api.After, p.readPosition("AFTER")
	}
	return request.Consistency != api.Linearizable
}

func acceptLimit(p *argumentParser, limit *int) bool {
	if *limit == 0 && p.acceptKeyword("LIMIT") {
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
	acceptConsistency(p, request)
}

func parseRange(p *argumentParser, call *gateway.Call) {
	request := &call.Request
	request.Kind, request.Table = api.KindRange, p.readBytes("table")
	request.Key, request.End = p.readBytes("start"), p.readBytes("end")
	for {
		if !request.Reverse && p.acceptKeyword("REVERSE") {
			request.Reverse = true
		} else if !acceptLimit(p, &request.Limit) && !acceptConsistency(p, request) {
			request.Limit = cmp.Or(request.Limit, api.DefaultPageLimit)
			return
		}
	}
}

func parseAwait(p *argumentParser, call *gateway.Call) {
	call.Request.Kind, call.Request.Position = api.KindAwait, p.readPosition("AWAIT")
	acceptScope(p, &call.Request)
}

func parseOutcome(p *argumentParser, call *gateway.Call) {
	call.Request.Kind, call.IDText = api.KindOutcome, p.readBytes("request ID")
}

func parseChanges(p *argumentParser) api.ChangesRequest {
	request := api.ChangesRequest{After: p.readPosition("CHANGES")}
	for {
		switch {
		case request.Table == "" && p.acceptKeyword("TABLE"):
			request.Table = string(p.readNonEmpty("table"))
		case request.Block == 0 && p.acceptKeyword("BLOCK"):
			request.Block = readMilliseconds(p, "BLOCK")
		case !acceptLimit(p, &request.Limit):
			request.Limit = cmp.Or(request.Limit, api.DefaultPageLimit)
			return request
		}
	}
}
