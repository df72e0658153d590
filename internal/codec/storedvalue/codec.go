package storedvalue

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

const (
	// minCompressedBytes exceeds the length of any counter, which the leader must be able to read.
	minCompressedBytes = 128
	activationDelay    = time.Second
)

// Codec encodes and decodes values with the dictionaries of the control state. It is safe for concurrent
// use, except that calls of SetState must be serialized.
type Codec struct {
	propose    func(metadata.Command) error
	plain      *dictionary
	catalog    atomic.Pointer[catalog]
	isTraining atomic.Bool
}

// catalog is immutable.
type catalog struct {
	lastID uint32
	byID   map[uint32]*dictionary
	tables map[string]table
}

type table struct {
	// dictionaries holds those that the table's mode allows in order of creation, after Codec.plain.
	dictionaries []*dictionary
	sampler      *sampler
	// canTrain says that the table admits another dictionary, whose kind is isStructure.
	canTrain, isStructure bool
}

// NewCodec returns a Codec that submits the dictionaries that it trains through propose, which may block.
// If propose is nil, it trains none.
func NewCodec(propose func(metadata.Command) error) *Codec {
	c := &Codec{propose: propose}
	c.plain, _ = newDictionary(nil) // It fails only on invalid data.
	c.catalog.Store(new(catalog))
	c.SetState(new(metadata.State))
	return c
}

// SetState follows the tables and their dictionaries.
func (c *Codec) SetState(state *metadata.State) {
	previous := c.catalog.Load()
	next := &catalog{lastID: state.LastDictionary, byID: map[uint32]*dictionary{0: c.plain}, tables: map[string]table{}}
	for _, definition := range state.Tables {
		t := table{dictionaries: []*dictionary{c.plain}, sampler: previous.tables[definition.Name].sampler}
		t.isStructure = definition.DictionaryMode != metadata.DictionaryContent
		t.canTrain = definition.CanAddDictionary(metadata.Dictionary{IsStructure: t.isStructure})
		if t.sampler == nil || t.sampler.table != definition.ID {
			t.sampler = &sampler{table: definition.ID}
		}
		for _, stored := range definition.Dictionaries {
			d := previous.byID[stored.ID]
			if d == nil {
				if d, _ = newDictionary(stored.Data); d == nil {
					continue // No value can have been encoded with an invalid dictionary.
				}
				d.usableAt = time.Now().Add(activationDelay)
			}
			next.byID[stored.ID] = d
			if definition.DictionaryMode.Allows(stored) {
				t.dictionaries = append(t.dictionaries, d)
			}
		}
		next.tables[definition.Name] = t
	}
	c.catalog.Store(next)
}

// EncodeRequest replaces the values of request with their stored forms.
func (c *Codec) EncodeRequest(request *api.Request) { c.encodeValues(request, false) }

// EncodeRequestInPlace is EncodeRequest that may overwrite the values, which must not overlap.
func (c *Codec) EncodeRequestInPlace(request *api.Request) { c.encodeValues(request, true) }

func (c *Codec) encodeValues(request *api.Request, isInPlace bool) {
	for i := range request.Operations {
		operation := &request.Operations[i]
		if isStoredPlain(operation.Value) || operation.Kind == api.OpPatch {
			continue
		}
		selected := c.plain
		if t, ok := c.catalog.Load().tables[string(operation.Table)]; ok {
			if c.countValue(t) {
				c.addSample(t, operation.Value)
			}
			for _, d := range t.dictionaries[1:] {
				if time.Since(d.usableAt) >= 0 {
					selected = d
				}
			}
		}
		var output []byte
		if isInPlace {
			output = slices.Clip(operation.Value)
		}
		operation.Value = selected.encode(output, operation.Value)
	}
}

// isStoredPlain reports whether value is its own stored form with any dictionary. ADD parses the stored form of a counter.
func isStoredPlain(value []byte) bool {
	if len(value) < minCompressedBytes {
		return !IsCompressed(value)
	}
	_, isCounter := ParseCounter(value)
	return isCounter
}

// EncodeRow returns the stored form of a value that the leader has computed. It takes the table's newest dictionary with
// which it has decoded a value. Some gateway has waited for that dictionary's activation, so the choice needs no clock.
func (c *Codec) EncodeRow(tableName, value []byte) []byte {
	if isStoredPlain(value) {
		return value
	}
	selected := c.plain
	for _, d := range c.catalog.Load().tables[string(tableName)].dictionaries {
		if d.isInUse.Load() {
			selected = d
		}
	}
	return selected.encode(nil, value)
}

// Decode returns the value that stored represents. An error is permanent if its code is api.CodeErr.
func (c *Codec) Decode(stored []byte) ([]byte, *api.Error) { return c.DecodeInto(nil, stored) }

// DecodeInto is Decode that uses the capacity of output for a compressed value, if that suffices.
func (c *Codec) DecodeInto(output, stored []byte) ([]byte, *api.Error) {
	if !IsCompressed(stored) {
		return stored, nil
	}
	id := GetDictionaryID(stored)
	d := c.catalog.Load().byID[id]
	if d == nil {
		return nil, api.Errorf(api.CodeRefused,
			"this node lacks compression dictionary %d: its control state is behind, or the table was dropped", id)
	}
	if !d.isInUse.Load() {
		d.isInUse.Store(true)
	}
	value, err := d.decode(output, stored)
	if err != nil {
		return nil, api.Errorf(api.CodeErr, "the stored value cannot be decompressed; overwrite or delete the row: %v", err)
	}
	return value, nil
}

// DecodeResponse replaces the stored forms in response with their values, or response with an error.
func (c *Codec) DecodeResponse(response *api.Response) { c.DecodeResponseInto(nil, response) }

// DecodeResponseInto is DecodeResponse that stores response.Value, or the values of its rows, in output as far as they fit.
func (c *Codec) DecodeResponseInto(output []byte, response *api.Response) {
	var err *api.Error
	response.Value, err = c.DecodeInto(output, response.Value)
	for i := 0; err == nil && i < len(response.Rows); i++ {
		row := &response.Rows[i]
		var rowOutput []byte
		if byteCount := GetSize(row.Value) + decoderSlackBytes; byteCount <= len(output) {
			rowOutput, output = output[:byteCount], output[byteCount:]
		}
		if row.Value, err = c.DecodeInto(rowOutput, row.Value); err != nil {
			err = api.Errorf(err.Code, "key %.1024q: %s", row.Key, err.Message)
		}
	}
	if err != nil {
		*response = api.Response{Tag: response.Tag, Kind: response.Kind, Error: err}
	}
}

// GetExpansion returns how many bytes DecodeResponse adds to response.
func GetExpansion(response *api.Response) int {
	expansion := GetSize(response.Value) - len(response.Value)
	for i := range response.Rows {
		expansion += GetSize(response.Rows[i].Value) - len(response.Rows[i].Value)
	}
	return expansion
}
