package httpapi

import (
	"errors"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/strictjson"
	"github.com/tervola/quorate/internal/codec/index"
	"github.com/tervola/quorate/internal/frontend/service"
)

type queryRequest struct {
	readOptions
	Index          string           `json:"index"`
	Equal          []strictjson.Raw `json:"eq"`
	GreaterOrEqual strictjson.Raw   `json:"ge"`
	Greater        strictjson.Raw   `json:"gt"`
	LessOrEqual    strictjson.Raw   `json:"le"`
	Less           strictjson.Raw   `json:"lt"`
	Limit          *int             `json:"limit"`
	Reverse        bool             `json:"reverse"`
	Cursor         nonEmptyString   `json:"cursor"`
	Fields         []string         `json:"fields"`
	Count          bool             `json:"count"`
	Sum            *string          `json:"sum"`
}

type countReply struct {
	Count   int             `json:"count"`
	Sum     *strictjson.Raw `json:"sum"`
	Next    *byteString     `json:"next"`
	InDoubt bool            `json:"in_doubt"`
}

func runQuery(e *exchange, message *queryRequest) (any, error) {
	if message.Index == "" {
		return nil, errors.New("index is required")
	}
	request := api.Request{
		Kind: api.KindQuery, Table: []byte(message.Table), Query: &api.Query{Index: message.Index, IsCount: message.Count},
		Reverse: message.Reverse, Limit: getOrDefault(message.Limit, 0), Fields: convertFields(message.Fields),
	}
	if message.Sum != nil {
		request.Query.SumPointer = []byte(*message.Sum)
	}
	bounds := index.Bounds{
		GreaterOrEqual: message.GreaterOrEqual, Greater: message.Greater, LessOrEqual: message.LessOrEqual, Less: message.Less,
		Cursor: []byte(message.Cursor),
	}
	for _, value := range message.Equal {
		bounds.Equal = append(bounds.Equal, value)
	}
	if err := service.CompleteQuery(&request, &bounds, message.Limit != nil); err != nil {
		return nil, err
	}
	query := request.Query
	response, err := e.executeRead(&request, message.readOptions)
	if err != nil {
		return nil, err
	}
	response.Next = index.EncodeCursor(response.Next, &request, e.handler.config.Service.GetState().GetClusterVersion())
	if !query.IsCount {
		return newRangeReply(&response, message.AsJSON, message.Fields), nil
	}
	sum, err := service.SumRows(query.SumPointer, response.Rows)
	return countReply{
		len(response.Rows), newOptional(strictjson.Raw(sum), sum != nil), getNext(&response), response.InDoubt,
	}, err
}
