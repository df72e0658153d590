package storedvalue

import (
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/metadata"
)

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

// Convert returns a stored form of the same value that p.State can decode.
func (p *Purger) Convert(stored []byte) ([]byte, error) {
	replacement := p.replacements[GetDictionaryID(stored)]
	if replacement == nil {
		return stored, nil
	}
	value, err := p.codec.Decode(stored)
	if err != nil {
		return nil, fmt.Errorf("convert a stored value: %w", err)
	}
	return replacement.encode(value), nil
}
