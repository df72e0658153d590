package service

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/document"
)

// Every connection's reader runs this check, so its cost delays the node's heartbeats once for each busy connection.
func TestCheckOfFieldsBuildsNoProjection(t *testing.T) {
	request := api.Request{Kind: api.KindGet}
	for depth := range document.MaxFields {
		request.Fields = append(request.Fields, bytes.Repeat([]byte("/a"), depth))
	}
	var err error
	allocationCount := testing.AllocsPerRun(10, func() { err = checkDocumentSyntax(&request) })
	require.NoError(t, err)
	require.LessOrEqual(t, int(allocationCount), document.MaxFields)
	request.Fields[7] = []byte("/~")
	require.ErrorContains(t, checkDocumentSyntax(&request), "FIELDS: pointer")
}
