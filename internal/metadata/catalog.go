package metadata

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/scope"
)

// Catalog limits. The proposer of a command also limits the encoded size.
const (
	maxTableCount = 1024
	maxScopeCount = 256
	maxRightCount = 128
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]{0,63}$`)

func validateName(kind, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("invalid %s name %.80q: expected 1 to 64 letters, digits, '_', '.' or '-', not starting with '.' or '-'", kind, name)
	}
	return nil
}

// validateCreation checks the name of a new object, of a kind that already has count objects.
func validateCreation(kind, name string, exists bool, count, limit int) error {
	if exists {
		return fmt.Errorf("%s %q already exists", kind, name)
	}
	if count >= limit {
		return fmt.Errorf("cannot create %s %.80q: the limit is %d %ss", kind, name, limit, kind)
	}
	return validateName(kind, name)
}

func NewUnknownError(kind, name string) error { return fmt.Errorf("unknown %s %.80q", kind, name) }

func (s *State) createTable(table Table) error {
	if err := validateCreation("table", table.Name, s.FindTable(table.Name) != nil, len(s.Tables),
		maxTableCount); err != nil {
		return err
	}
	if !s.WasTableDropped(table.Name) {
		table.ReplacesAfter = api.Position{}
	}
	table.ID = s.NextTable
	s.NextTable++
	s.Tables = append(s.Tables, table)
	return s.alterTable(&AlterTable{Name: table.Name, DefaultScope: &table.DefaultScope})
}

func (s *State) alterTable(change *AlterTable) error {
	table := s.FindTable(change.Name)
	if table == nil {
		return NewUnknownError("table", change.Name)
	}
	if change.DefaultScope != nil {
		table.DefaultScope = cmp.Or(strings.TrimSpace(*change.DefaultScope), DefaultScopeName)
		if named := s.FindScope(table.DefaultScope); named != nil {
			table.DefaultScope = named.Name
		} else if scope.IsName(table.DefaultScope) {
			return NewUnknownError("scope", table.DefaultScope)
		} else if err := s.validateScopeText(table.DefaultScope); err != nil {
			return fmt.Errorf("default scope of table %q: %w", table.Name, err)
		}
	}
	if change.MinimumRule != nil {
		table.MinimumRule = *change.MinimumRule
	}
	if change.GrantThreshold != nil {
		table.GrantThreshold = *change.GrantThreshold
	}
	if change.WriteWhileFenced != nil {
		table.WriteWhileFenced = *change.WriteWhileFenced
	}
	if change.DeclareLostAfter != nil {
		table.DeclareLostAfter = *change.DeclareLostAfter
	}
	if change.DictionaryMode != nil {
		table.DictionaryMode = *change.DictionaryMode
	}
	if err := table.DictionaryMode.validate(); err != nil {
		return err
	}
	if table.DeclareLostAfter < 0 {
		return fmt.Errorf("declare_lost_after %s of table %q is negative; 0 turns it off", table.DeclareLostAfter, table.Name)
	}
	if table.GrantThreshold < 0 {
		return fmt.Errorf("grant threshold %s of table %q is negative", table.GrantThreshold, table.Name)
	}
	table.MinimumRule = strings.TrimSpace(table.MinimumRule)
	return s.checkTable(table)
}

func (s *State) dropTable(name string) error {
	table := s.FindTable(name)
	if table == nil {
		return NewUnknownError("table", name)
	}
	for _, fence := range s.Fences {
		if slices.ContainsFunc(fence.Grants, func(g Grant) bool { return slices.Contains(g.Tables, table.ID) }) {
			return fmt.Errorf("table %q is fenced: %s may hold writes of epoch %d; restart them or declare them lost",
				name, s.FormatNodes(fence.GetEligible()), fence.Epoch)
		}
	}
	s.retainFenceTimeout(table)
	s.RemoveTable(table.ID)
	if !s.WasTableDropped(name) && !IsInternalTable(name) {
		s.DroppedTables = append(slices.Clip(s.DroppedTables), name)
	}
	s.RecentDrops = append(slices.Clip(s.RecentDrops[max(len(s.RecentDrops)+1-maxRecentDropCount, 0):]), name)
	return nil
}

// maxRecentDropCount bounds State.RecentDrops. A creation that more drops overtake is prepared again.
const maxRecentDropCount = 256

// mayHaveMissedDrop reports whether a table called name may have been dropped since GetDropSequence was dropSequence.
// That is 0 in a command that precedes cluster version 4, and so every recorded drop.
func (s *State) mayHaveMissedDrop(name string, dropSequence int) bool {
	start := len(s.RecentDrops) - (s.GetDropSequence() - dropSequence)
	isKnown := 0 <= start && start <= len(s.RecentDrops)
	return s.WasTableDropped(name) && (!isKnown || slices.Contains(s.RecentDrops[start:], name))
}

// ErrMissedDrop refuses a Command.CreateTable that was prepared before a drop, which may be that of its name.
var ErrMissedDrop = errors.New("a table was dropped after this node had prepared the creation; repeat it")

// GetDropSequence is positive, and grows with each dropped table.
func (s *State) GetDropSequence() int { return int(s.NextTable) - len(s.Tables) }

// WasTableDropped reports whether a dropped table was called name. Once maxTableCount names are recorded, every name
// counts.
func (s *State) WasTableDropped(name string) bool {
	return len(s.DroppedTables) >= maxTableCount || slices.Contains(s.DroppedTables, name)
}

// revokeRights removes every user's right on the table called name, which a later table may be called too.
func (s *State) revokeRights(name string) {
	for i := range s.Users {
		// The other users share their rights with the earlier states, which a node retains for its archiver.
		user := &s.Users[i]
		if _, hasRight := user.Rights[name]; hasRight {
			user.Rights = maps.Clone(user.Rights)
			delete(user.Rights, name)
		}
	}
}

// checkEachOrigin calls check with the leader in each group in turn, since a failover can move ORIGIN_GROUP.
func (s *State) checkEachOrigin(check func(scope.Topology) error) error {
	topology := s.GetTopology()
	for _, group := range topology.Groups {
		topology.Leader = GetFirstNode(group.Nodes)
		if err := check(topology); err != nil {
			return err
		}
	}
	return nil
}

func GetFirstNode(nodes api.NodeSet) api.NodeID {
	for node := range nodes.All() {
		return node
	}
	return api.NoNode
}

func (s *State) validateScopeText(text string) error {
	return s.checkEachOrigin(func(topology scope.Topology) error { return scope.Validate(text, topology) })
}

// countSteps returns the number of steps in text, or an error if some leader could never meet it.
func (s *State) countSteps(text string) (stepCount int, err error) {
	err = s.checkEachOrigin(func(topology scope.Topology) error {
		compiled, err := scope.Compile(text, topology)
		if err == nil {
			stepCount = len(compiled.Steps)
		}
		return err
	})
	return stepCount, err
}

// checkTable checks that the table's default scope can be met and satisfies its minimum rule.
func (s *State) checkTable(table *Table) error {
	text := s.GetScopeText(table.DefaultScope)
	return s.checkEachOrigin(func(topology scope.Topology) error {
		compiled, err := scope.Compile(text, topology)
		if err != nil {
			return fmt.Errorf("default scope of table %q: %w", table.Name, err)
		}
		if table.MinimumRule == "" {
			return nil
		}
		minimum, err := scope.CompileRule(table.MinimumRule, topology)
		if err != nil {
			return fmt.Errorf("minimum rule of table %q: %w", table.Name, err)
		}
		if step := compiled.FindStepBelow(minimum); step != "" {
			return fmt.Errorf("step %q of default scope %q is below the minimum rule %q of table %q",
				step, table.DefaultScope, minimum.Text, table.Name)
		}
		return nil
	})
}

// CheckTableRules returns an error if the members cannot meet some table's default scope or minimum rule.
func (s *State) CheckTableRules() error {
	for i := range s.Tables {
		if err := s.checkTable(&s.Tables[i]); err != nil {
			return err
		}
	}
	return nil
}

func isBuiltinScope(name string) bool {
	for _, builtin := range scope.Builtins {
		if builtin.Name == name {
			return true
		}
	}
	return false
}

func (s *State) findCustomScope(name string) (*NamedScope, error) {
	named := s.FindScope(name)
	if named == nil {
		return nil, NewUnknownError("scope", name)
	}
	if isBuiltinScope(named.Name) {
		return nil, fmt.Errorf("scope %q is built in and cannot be altered or dropped; create a scope with another name",
			named.Name)
	}
	return named, nil
}

func (s *State) createScope(definition *NamedScope) error {
	name := strings.ToLower(definition.Name)
	if err := validateCreation("scope", name, s.FindScope(name) != nil, len(s.Scopes), maxScopeCount); err != nil {
		return err
	}
	if !scope.IsName(name) {
		return fmt.Errorf("invalid scope name %q: SCOPE would read it as scope text", name)
	}
	s.Scopes = append(s.Scopes, NamedScope{Name: name})
	return s.alterScope(definition)
}

func (s *State) alterScope(definition *NamedScope) error {
	named, err := s.findCustomScope(definition.Name)
	if err != nil {
		return err
	}
	if err := s.validateScopeText(definition.Text); err != nil {
		return err
	}
	previous := *named
	named.Text = strings.TrimSpace(definition.Text)
	named.OperatorStep = 0
	if named.OperatorStep, err = s.findHeldStep(&previous, named.Text); err != nil {
		return err
	}
	// An added node may have put another table's default scope below its minimum rule under some leader.
	for i := range s.Tables {
		if table := &s.Tables[i]; table.DefaultScope == named.Name {
			if err := s.checkTable(table); err != nil {
				return err
			}
		}
	}
	return nil
}

// findHeldStep returns the step of text with the rule that an operator has brought into force in previous, if any.
func (s *State) findHeldStep(previous *NamedScope, text string) (int, error) {
	if previous.OperatorStep == 0 {
		return 0, nil
	}
	before, beforeErr := scope.Compile(previous.Text, s.GetTopology())
	after, afterErr := scope.Compile(text, s.GetTopology())
	if beforeErr == nil && afterErr == nil && previous.OperatorStep < len(before.Steps) {
		held := before.Steps[previous.OperatorStep].Rule.Text
		if index := slices.IndexFunc(after.Steps, func(step scope.Step) bool { return step.Rule.Text == held }); index > 0 {
			return index, nil
		}
	}
	return 0, fmt.Errorf("scope %q is degraded to step %d, and the new text has no such fallback; run `quorate scope restore` first",
		previous.Name, previous.OperatorStep+1)
}

func (s *State) dropScope(name string) error {
	named, err := s.findCustomScope(name)
	if err != nil {
		return err
	}
	name = named.Name
	if table := FindElement(s.Tables, func(t *Table) bool { return t.DefaultScope == name }); table != nil {
		return fmt.Errorf("scope %q is the default scope of table %q", name, table.Name)
	}
	s.Scopes = slices.DeleteFunc(s.Scopes, func(n NamedScope) bool { return n.Name == name })
	return nil
}

func (s *State) degradeScope(override *NamedScope) error {
	named := s.FindScope(override.Name)
	if named == nil {
		return NewUnknownError("scope", override.Name)
	}
	stepCount, err := s.countSteps(named.Text)
	if err != nil {
		return err
	}
	step := cmp.Or(override.OperatorStep, named.OperatorStep+1)
	if step < 0 || step >= stepCount {
		return fmt.Errorf("scope %q cannot degrade to step %d: its floor is step %d", named.Name, step+1, stepCount)
	}
	named.OperatorStep = step
	return nil
}

func (s *State) restoreScope(name string) error {
	named := s.FindScope(name)
	if named == nil {
		return NewUnknownError("scope", name)
	}
	named.OperatorStep = 0
	return nil
}
