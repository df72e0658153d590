package txn

import "strings"

// FindRefusedTable returns a table whose default scope, a named one, no step can meet in time, or "".
func (s *Sequencer) FindRefusedTable() string {
	for _, table := range s.state.ListClientTables() {
		compiled := s.Scopes.named[strings.ToLower(table.DefaultScope)]
		if compiled != nil && compiled.scope != nil && compiled.scope.Monitor.Unreachable {
			return table.Name
		}
	}
	return ""
}
