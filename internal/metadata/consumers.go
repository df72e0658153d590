package metadata

import "slices"

// ConsumerTableName names the table of the change feed's consumers. No client can create, see or use a table of that
// name. Its rows are replicated, backed up and restored like any others.
const ConsumerTableName = "$consumers"

// createConsumerTable does nothing if the table exists.
func (s *State) createConsumerTable() error {
	if s.FindTable(ConsumerTableName) != nil {
		return nil
	}
	s.Tables = append(s.Tables, Table{
		ID: s.NextTable, Name: ConsumerTableName, DefaultScope: "majority",
		GrantThreshold: DefaultGrantThreshold, DictionaryMode: DictionaryNone,
	})
	s.NextTable++
	return nil
}

// ListClientTables returns the tables that clients have created.
func (s *State) ListClientTables() []Table {
	return slices.DeleteFunc(slices.Clone(s.Tables), func(t Table) bool { return t.Name == ConsumerTableName })
}

// FindClientTable returns the table of ListClientTables called name, or nil.
func (s *State) FindClientTable(name string) *Table {
	if name == ConsumerTableName {
		return nil
	}
	return s.FindTable(name)
}

// ValidateConsumerName applies the rules for the names of tables and users.
func ValidateConsumerName(name string) error { return validateName("consumer", name) }
