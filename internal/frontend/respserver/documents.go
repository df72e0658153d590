package respserver

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/document"
)

const (
	fieldConditionSyntax = "IF pointer (EQ | NE | LT | LE | GT | GE) (json | NOW)"
	fieldsSyntax         = "[FIELDS count pointer...]"
	patchSyntax          = "PATCH table key patch [IFEXISTS | IFVERSION version] [" + fieldConditionSyntax + "]... [TTL seconds] " +
		"[SCOPE scope] ID request-id [SINCE position]"
)

// acceptFieldCondition accepts IF, which unlike an option may repeat.
func acceptFieldCondition(p *argumentParser, operation *api.Operation) bool {
	if len(p.remaining) == 0 || !isKeyword(p.remaining[0], "IF") {
		return false
	}
	p.remaining = p.remaining[1:]
	condition := api.FieldCondition{Pointer: p.readBytes("pointer")}
	var err error
	if condition.Comparison, err = document.ParseComparison(string(p.readBytes("comparison"))); err != nil {
		p.fail("IF: %w", err)
	}
	if condition.Operand = p.readBytes("operand of IF"); isKeyword(condition.Operand, "NOW") {
		condition.Operand, condition.IsNow = nil, true
	}
	operation.FieldConditions = append(operation.FieldConditions, condition)
	return true
}

func acceptFields(p *argumentParser, request *api.Request) bool {
	if !p.acceptOption("FIELDS") {
		return false
	}
	count := p.readInteger("count of FIELDS", 1, document.MaxFields)
	for ; count > 0 && p.err == nil; count-- {
		request.Fields = append(request.Fields, p.readBytes("pointer"))
	}
	return true
}
