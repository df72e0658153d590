package metadata

import (
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// Dictionary limits. They keep a snapshot of State within one message.
const (
	MaxTableDictionaries = 8
	maxDictionaryBytes   = 256 << 10
)

// Dictionary is a zstd dictionary that stored values of one table refer to. It lasts as long as the table.
type Dictionary struct {
	ID   uint32
	Data []byte
	// IsStructure says that Data holds no text of any row. Release 0.1.0 trained no such dictionary.
	IsStructure bool `json:",omitempty"`
}

// DictionaryMode selects the dictionaries that a table's new values and its backups use.
type DictionaryMode string

// Dictionary modes. The empty mode means DictionaryStructure.
const (
	DictionaryNone      DictionaryMode = "none"
	DictionaryStructure DictionaryMode = "structure"
	// DictionaryContent makes JSON documents 8 to 24% smaller than DictionaryStructure, and also helps other
	// formats. It is off because its dictionaries keep fragments of rows after their deletion. Turn it on for a
	// table whose data need never be erased. See journal/deleted-data.md.
	DictionaryContent DictionaryMode = "content"
)

// Allows reports whether a table in mode m uses dictionary.
func (m DictionaryMode) Allows(dictionary Dictionary) bool {
	return m == DictionaryContent || (m != DictionaryNone && dictionary.IsStructure)
}

func (m DictionaryMode) validate() error {
	if m != "" && m != DictionaryNone && m != DictionaryStructure && m != DictionaryContent {
		return fmt.Errorf("dictionary is %.32q; expected structure, content or none", m)
	}
	return nil
}

// CanAddDictionary reports whether the table's mode and MaxTableDictionaries admit dictionary. Each kind has
// its own limit, so that those of an earlier mode do not use it up.
func (t *Table) CanAddDictionary(dictionary Dictionary) bool {
	count := 0
	for _, existing := range t.Dictionaries {
		if existing.IsStructure == dictionary.IsStructure {
			count++
		}
	}
	return count < MaxTableDictionaries && t.DictionaryMode.Allows(dictionary)
}

// CountContentDictionaries accepts a nil State.
func (s *State) CountContentDictionaries() (count int) {
	for i := 0; s != nil && i < len(s.Tables); i++ {
		for _, dictionary := range s.Tables[i].Dictionaries {
			if !dictionary.IsStructure {
				count++
			}
		}
	}
	return count
}

// AddDictionary is rejected unless Dictionary.ID follows State.LastDictionary.
type AddDictionary struct {
	Table      api.TableID
	Dictionary Dictionary
}

func (s *State) addDictionary(command *AddDictionary) error {
	table, totalBytes := s.GetTable(command.Table), len(command.Dictionary.Data)
	for i := range s.Tables {
		for _, dictionary := range s.Tables[i].Dictionaries {
			totalBytes += len(dictionary.Data)
		}
	}
	switch {
	case table == nil || command.Dictionary.ID != s.LastDictionary+1:
		return fmt.Errorf("dictionary %d for table %d is outdated", command.Dictionary.ID, command.Table)
	case !table.CanAddDictionary(command.Dictionary) || totalBytes > maxDictionaryBytes:
		return fmt.Errorf("table %q admits no further dictionary of that kind or size", table.Name)
	}
	s.LastDictionary++
	table.Dictionaries = append(slices.Clip(table.Dictionaries), command.Dictionary)
	return nil
}
