package metadata

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// ConsumerTableName names the internal table of the change feed's consumers.
const ConsumerTableName = api.InternalTablePrefix + "consumers"

// IsInternalTable reports whether no client can create, see or use a table of that name. Its rows are replicated,
// backed up and restored like any others.
func IsInternalTable[T string | []byte](name T) bool {
	return len(name) > 0 && name[0] == api.InternalTablePrefix[0]
}

// createConsumerTable does nothing if the table exists.
func (s *State) createConsumerTable() error {
	if s.FindTable(ConsumerTableName) == nil {
		s.addInternalTable(ConsumerTableName, "")
	}
	return nil
}

func (s *State) addInternalTable(name, minimumRule string) {
	s.Tables = append(s.Tables, Table{
		ID: s.NextTable, Name: name, DefaultScope: "majority", MinimumRule: minimumRule,
		GrantThreshold: DefaultGrantThreshold, DictionaryMode: DictionaryNone,
	})
	s.NextTable++
}

// ListClientTables returns the tables that clients have created.
func (s *State) ListClientTables() []Table {
	return slices.DeleteFunc(slices.Clone(s.Tables), func(t Table) bool { return IsInternalTable(t.Name) })
}

// FindClientTable returns the table of ListClientTables called name, or nil.
func (s *State) FindClientTable(name string) *Table {
	if IsInternalTable(name) {
		return nil
	}
	return s.FindTable(name)
}

// ValidateConsumerName applies the rules for the names of tables and users.
func ValidateConsumerName(name string) error { return validateName("consumer", name) }
