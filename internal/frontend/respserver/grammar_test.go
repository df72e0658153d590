package respserver

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/gateway"
)

func listGrammarCases() map[string]gateway.Call {
	table, key, position := []byte("t"), []byte("k"), api.Position{Epoch: 1, Index: 2}
	return map[string]gateway.Call{
		"PUT t k ID scope all ttl 9 ifversion 1:2 id r": {IDText: []byte(
			"r"), Request: api.Request{Scope: []byte("all"), Operations: []api.Operation{
			{Table: table, Key: key, Value: []byte("ID"), TTLSeconds: 9, Condition: api.IfVersion, Version: position},
		}}},
		"TXN ID r add t k -1 MIN 0 PUT t k PUT IFABSENT DELETE t k CHECK t k IFABSENT": {IDText: []byte(
			"r"), Request: api.Request{Operations: []api.Operation{
			{Kind: api.OpAdd, Table: table, Key: key, Delta: -1, Max: math.MaxInt64},
			{Table: table, Key: key, Value: []byte("PUT"), Condition: api.IfAbsent},
			{Kind: api.OpDelete, Table: table, Key: key},
			{Kind: api.OpCheck, Table: table, Key: key, Condition: api.IfAbsent},
		}}},
		"GET t k STALE 1000": {
			Request: api.Request{Kind: api.KindGet, Table: table, Key: key, Consistency: api.Stale, MaxStaleness: time.Second},
		},
		"RANGE t k z AFTER 1:2 REVERSE": {Request: api.Request{
			Kind: api.KindRange, Table: table, Key: key, End: []byte("z"), Limit: api.DefaultPageLimit, Reverse: true,
			Consistency: api.After, Position: position,
		}},
		"AWAIT 1:2 SCOPE all": {Request: api.Request{Kind: api.KindAwait, Position: position, Scope: []byte("all")}},
		"CANCEL r SINCE 1:2":  {IDText: []byte("r"), Request: api.Request{Kind: api.KindCancel, Since: position}},
		"ADD t k +5 IFEXISTS MAX 010 SINCE 0:0": {Request: api.Request{Since: api.Position{Index: 1}, Operations: []api.Operation{
			{Kind: api.OpAdd, Condition: api.IfExists, Table: table, Key: key, Delta: 5, Min: math.MinInt64, Max: 10},
		}}},
		"OUTCOME r": {IDText: []byte("r"), Request: api.Request{Kind: api.KindOutcome}},
	}
}

func parseLine(line string) (call gateway.Call, ok bool) {
	arguments := bytes.Split([]byte(line), []byte(" "))
	specification := commandTable[string(arguments[0])]
	ok = specification != nil && specification.parse != nil &&
		new(argumentParser).parseCall(specification, arguments, &call) == nil
	return call, ok
}

func TestGrammar(t *testing.T) {
	for line, expected := range listGrammarCases() {
		call, ok := parseLine(line)
		require.True(t, ok, line)
		require.Equal(t, expected, call)
	}
}

// FuzzGrammar checks that no accepted command can make the leader reject a whole batch.
func FuzzGrammar(f *testing.F) {
	for line := range listGrammarCases() {
		f.Add(line)
	}
	f.Fuzz(func(t *testing.T, line string) {
		if call, ok := parseLine(line); ok && call.Request.Validate() == nil {
			_, err := forward.DecodeRequests(forward.EncodeRequests(&forward.RequestBatch{
				Requests: []api.Request{call.Request},
			}))
			require.NoError(t, err)
		}
	})
}
