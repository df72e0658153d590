package respserver

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/index"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/gateway"
)

const querySyntax = "QUERY table index [EQ json]... [GE | GT json] [LE | LT json] [LIMIT n] [REVERSE] [CURSOR next] " +
	"[FIELDS count pointer... | COUNT [SUM pointer]] [WITHTTL] " + consistencySyntax

func parseQuery(p *argumentParser, call *gateway.Call) {
	request := &call.Request
	request.Kind, request.Table = api.KindQuery, p.readBytes("table")
	query := &api.Query{Index: string(p.readBytes("index"))}
	var bounds index.Bounds
	for accepted := true; accepted; {
		accepted = acceptEqual(p, &bounds) || acceptValue(p, "GE", &bounds.GreaterOrEqual) || acceptValue(p, "GT", &bounds.Greater) ||
			acceptValue(p, "LE", &bounds.LessOrEqual) || acceptValue(p, "LT", &bounds.Less) ||
			acceptValue(p, "CURSOR", &bounds.Cursor) || acceptValue(p, "SUM", &query.SumPointer) ||
			p.acceptOption("COUNT") || p.acceptOption("REVERSE") || p.acceptOption("WITHTTL") ||
			acceptLimit(p, &request.Limit) || acceptFields(p, request) || acceptConsistency(p, request)
	}
	request.Query, request.Reverse, query.IsCount = query, p.hasOption("REVERSE"), p.hasOption("COUNT")
	if len(p.remaining) > 0 {
		return // That argument is the error.
	}
	if err := service.CompleteQuery(request, &bounds, p.hasOption("LIMIT")); err != nil {
		p.fail("%w", err)
	}
}

// acceptEqual consumes one EQ, which may repeat.
func acceptEqual(p *argumentParser, bounds *index.Bounds) bool {
	if len(p.remaining) == 0 || !isKeyword(p.remaining[0], "EQ") {
		return false
	}
	p.remaining = p.remaining[1:]
	if bounds.HasRange() { // The client probably expects the bound to apply to the earlier field.
		p.fail("EQ follows GE, GT, LE or LT, which apply to the field after all those of EQ")
	}
	bounds.Equal = append(bounds.Equal, p.readBytes("the value of EQ"))
	return true
}

// acceptValue sets value to a copy of the option's argument, which is not nil.
func acceptValue(p *argumentParser, keyword string, value *[]byte) bool {
	if !p.acceptOption(keyword) {
		return false
	}
	*value = append([]byte{}, p.readBytes("the value of "+keyword)...)
	return true
}

func appendQueryReply(buffer []byte, protocol resp.Protocol, call *gateway.Call, withTTL bool, clusterVersion int) []byte {
	response, query := call.Response, call.Request.Query
	response.Next = index.EncodeCursor(response.Next, &call.Request, clusterVersion)
	if !query.IsCount {
		return appendRangeReply(buffer, protocol, &response, withTTL)
	}
	sum, err := service.SumRows(query.SumPointer, response.Rows)
	if err != nil {
		return appendError(buffer, err)
	}
	buffer = appendIntegerField(resp.AppendMapHeader(buffer, protocol, 4), "count", int64(len(response.Rows)))
	buffer = appendOptionalText(resp.AppendBulk(buffer, "sum"), protocol, []byte(sum))
	buffer = appendOptionalText(resp.AppendBulk(buffer, "next"), protocol, response.Next)
	return appendFlagField(buffer, "in_doubt", response.InDoubt)
}
