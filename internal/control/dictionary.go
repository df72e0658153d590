package control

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
	case len(table.Dictionaries) >= MaxTableDictionaries || totalBytes > maxDictionaryBytes:
		return fmt.Errorf("the limit is %d dictionaries per table and %d bytes in all", MaxTableDictionaries, maxDictionaryBytes)
	}
	s.LastDictionary++
	table.Dictionaries = append(slices.Clip(table.Dictionaries), command.Dictionary)
	return nil
}
