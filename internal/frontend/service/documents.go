package service

import (
	"bytes"
	"fmt"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/document"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/storedvalue"
)

// checkDocumentSyntax parses the patches, IF conditions and FIELDS of a request that is within the limits of Validate.
func checkDocumentSyntax(request *api.Request) error {
	if request.Fields != nil {
		return document.CheckProjection(request.Fields)
	}
	for i := range request.Operations {
		if !request.Operations[i].ReadsDocument() {
			continue
		}
		err := document.CheckOperation(&request.Operations[i])
		if err != nil && len(request.Operations) > 1 {
			err = fmt.Errorf("operation %d of the transaction: %w", i+1, err)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// DecodeResponse makes response what the client gets: it decompresses the values, and reduces them to fields unless
// that is nil. It may replace response with an error. It stores the values in buffer as far as they fit.
func (s *Service) DecodeResponse(buffer []byte, fields [][]byte, response *api.Response) {
	s.codec.DecodeResponseInto(buffer, response)
	if fields == nil || response.Error != nil {
		return
	}
	if err := projectResponse(fields, response); err != nil {
		*response = api.Response{Tag: response.Tag, Kind: response.Kind, Error: err}
	}
}

// EstimateDecodedBytes bounds the size of response after DecodeResponse, and that of its values before fields applies.
func EstimateDecodedBytes(fields [][]byte, response *api.Response) int {
	byteCount := forward.EstimateResponseSize(response) + storedvalue.GetExpansion(response)
	if fields == nil || response.Error != nil {
		return byteCount
	}
	// A byte of a row appears once for each pointer to a value that contains it. Each of those is a prefix of the last.
	nameBytes, maxCopyCount := 0, 0
	for _, field := range fields {
		nameBytes += len(field) + len(`"":null,`)
		for _, character := range field {
			if character < ' ' || character == '"' || character == '\\' {
				nameBytes += len(`\u0000`) - 1
			}
		}
		copyCount := 0
		for _, other := range fields {
			if bytes.HasPrefix(field, other) {
				copyCount++
			}
		}
		maxCopyCount = max(maxCopyCount, copyCount)
	}
	addedBytes := (maxCopyCount-1)*byteCount + nameBytes*max(len(response.Rows), 1)
	if response.Found {
		return byteCount + min(addedBytes, document.MaxProjectionBytes)
	}
	return byteCount + min(addedBytes, maxProjectedPageBytes)
}

var errValueNotJSON = api.NewConflictError(api.Conflict{Operation: 1, Reason: api.ConflictNotJSON},
	"FIELDS needs a row that holds JSON; read this one without FIELDS")

// projectResponse runs where the reply is encoded, so the leader and the replicas do no more than for any read.
func projectResponse(fields [][]byte, response *api.Response) *api.Error {
	projection, err := document.ParseProjection(fields)
	if err != nil {
		return ConvertError(err)
	}
	totalBytes := 0
	projectValue := func(value *[]byte) *api.Error {
		parsed, err := document.Parse(*value)
		if err != nil {
			return errValueNotJSON
		}
		if *value, err = projection.Append(nil, parsed); err != nil {
			return ConvertError(err)
		}
		if totalBytes += len(*value); totalBytes > maxProjectedPageBytes {
			return api.Errorf(api.CodeErr, "the selected fields of the page exceed the limit of %d bytes; lower LIMIT", maxProjectedPageBytes)
		}
		return nil
	}
	if response.Found {
		return projectValue(&response.Value)
	}
	for i := range response.Rows {
		if err := projectValue(&response.Rows[i].Value); err != nil {
			return err
		}
	}
	return nil
}

// maxProjectedPageBytes exceeds any page of whole rows. Long or overlapping pointers can make their projections larger.
const maxProjectedPageBytes = 2 * api.MaxRangeBytes
