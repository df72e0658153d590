package storedvalue

import (
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// truncatedFrame states a size of 1 and no dictionary, and ends inside its block.
const truncatedFrame = "\xff\x28\xb5\x2f\xfd\x20\x01\x09\x00\x00"

// Purger converts stored values so that they need no dictionary that their table's setting excludes.
type Purger struct {
	// State is the control state without those dictionaries.
	State *metadata.State
	codec *Codec
	// replacements maps the ID of each excluded dictionary to the one that replaces it.
	replacements map[uint32]*dictionary
}

// NewPurger does not modify state.
func NewPurger(state *metadata.State) *Purger {
	p := &Purger{State: new(*state), codec: NewCodec(nil), replacements: map[uint32]*dictionary{}}
	p.codec.SetState(state)
	p.State.Tables = slices.Clone(state.Tables)
	for i := range p.State.Tables {
		definition := &p.State.Tables[i]
		allowed := p.codec.catalog.Load().tables[definition.Name].dictionaries
		var kept []metadata.Dictionary
		for _, stored := range definition.Dictionaries {
			if definition.DictionaryMode.Allows(stored) {
				kept = append(kept, stored)
			} else {
				p.replacements[stored.ID] = allowed[len(allowed)-1]
			}
		}
		definition.Dictionaries = kept
	}
	return p
}

// Convert returns a stored form of the same value that p.State can decode. One that cannot be decoded remains so.
func (p *Purger) Convert(stored []byte) ([]byte, error) {
	replacement := p.replacements[GetDictionaryID(stored)]
	if replacement == nil {
		return stored, nil
	}
	switch value, err := p.codec.Decode(stored); {
	case err == nil:
		return replacement.encode(nil, value), nil
	case err.Code == api.CodeErr:
		return []byte(truncatedFrame), nil
	default:
		return nil, fmt.Errorf("convert a stored value: %w", err)
	}
}
