package admin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
)

func (c *call) listVisibleTables() []metadata.Table {
	visibility := c.getVisibility()
	return slices.DeleteFunc(c.GetState().ListClientTables(), func(table metadata.Table) bool {
		return visibility.HidesTable(table.Name)
	})
}

func (c *call) listTables(struct{}) ([]api.TableSettings, error) {
	return convertAll(c.listVisibleTables(), func(table metadata.Table) api.TableSettings {
		return api.TableSettings{
			Name: table.Name, DefaultScope: &table.DefaultScope, MinimumRule: &table.MinimumRule,
			GrantThreshold: (*api.Duration)(&table.GrantThreshold), WriteWhileFenced: &table.WriteWhileFenced,
			DeclareLostAfter: (*api.Duration)(&table.DeclareLostAfter),
			Dictionary:       new(string(cmp.Or(table.DictionaryMode, metadata.DictionaryStructure))),
		}
	}), nil
}

func (c *call) createTable(settings api.TableSettings) (api.CatalogChange, error) {
	return c.changeTable(api.TableChange{TableSettings: settings}, metadata.Command{CreateTable: &metadata.Table{
		Name:             settings.Name,
		DefaultScope:     *cmp.Or(settings.DefaultScope, new(metadata.DefaultScopeName)),
		MinimumRule:      *cmp.Or(settings.MinimumRule, new("")),
		GrantThreshold:   *cmp.Or((*time.Duration)(settings.GrantThreshold), new(metadata.DefaultGrantThreshold)),
		WriteWhileFenced: *cmp.Or(settings.WriteWhileFenced, new(false)),
		DeclareLostAfter: *cmp.Or((*time.Duration)(settings.DeclareLostAfter), new(time.Duration)),
		DictionaryMode:   metadata.DictionaryMode(*cmp.Or(settings.Dictionary, new(""))),
	}})
}

func (c *call) alterTable(settings api.TableChange) (api.CatalogChange, error) {
	return c.changeTable(settings, metadata.Command{AlterTable: &metadata.AlterTable{
		Name: settings.Name, DefaultScope: settings.DefaultScope, MinimumRule: settings.MinimumRule,
		GrantThreshold: (*time.Duration)(settings.GrantThreshold), WriteWhileFenced: settings.WriteWhileFenced,
		DeclareLostAfter: (*time.Duration)(settings.DeclareLostAfter),
		DictionaryMode:   (*metadata.DictionaryMode)(settings.Dictionary),
	}})
}

func (c *call) dropTable(table api.NameArgument) (api.CatalogChange, error) {
	return c.changeTable(api.TableChange{TableSettings: api.TableSettings{Name: table.Name}},
		metadata.Command{DropTable: table.Name})
}

func (c *call) changeTable(settings api.TableChange, command metadata.Command) (api.CatalogChange, error) {
	if err := c.requireAdmin(settings.Name); err != nil {
		return api.CatalogChange{}, err
	}
	if settings.DefaultScope != nil && strings.TrimSpace(*settings.DefaultScope) == "" {
		return api.CatalogChange{}, errors.New("default_scope is empty: give a scope's name or text, or omit the field")
	}
	if command.CreateTable != nil {
		return c.commitCreation(command)
	}
	if command.AlterTable != nil && settings.DefaultScope != nil {
		return c.commitUnlessOutage(settings.Name, command, settings.Confirm)
	}
	return c.commitCommand(settings.Name, command)
}

// commitCreation commits a CreateTable. It prepares the command again after each drop that overtakes it.
func (c *call) commitCreation(command metadata.Command) (api.CatalogChange, error) {
	for {
		state := c.GetState()
		change, err := c.attemptCreation(state, command)
		// The control group returns only the text of an error.
		if err == nil || err.Error() != metadata.ErrMissedDrop.Error() {
			return change, err
		}
		if c.GetState().GetDropSequence() == state.GetDropSequence() {
			return change, api.Errorf(api.CodeRefused, "%v", err).WithReason(api.ErrorBehind)
		}
	}
}

// attemptCreation completes command for state.
func (c *call) attemptCreation(state *metadata.State, command metadata.Command) (change api.CatalogChange, err error) {
	table := new(*command.CreateTable)
	command.CreateTable = table
	if table.ReplacesAfter, err = c.findReplacementPosition(state, table.Name); err != nil {
		return change, err
	}
	command.DropSequence = state.GetDropSequence()
	return c.commitCommand(table.Name, command)
}

// findReplacementPosition returns the metadata.Table.ReplacesAfter of a new table called name.
func (c *call) findReplacementPosition(state *metadata.State, name string) (api.Position, error) {
	if !state.WasTableDropped(name) {
		return api.Position{}, nil
	}
	return c.fetchPositionAfter(state)
}

// fetchPositionAfter returns a position after which the log has no write that a drop in state forbids.
func (c *call) fetchPositionAfter(state *metadata.State) (api.Position, error) {
	if state.Leader == api.NoNode {
		return api.Position{Epoch: state.Epoch}, nil // The next leader's first entry has the drop.
	}
	response, err := c.Execute(c.ctx, &api.Request{Kind: api.KindPosition})
	return response.Version, err
}

func (c *call) listScopes(struct{}) ([]api.ScopeDefinition, error) {
	return convertAll(c.GetState().Scopes, func(named metadata.NamedScope) api.ScopeDefinition {
		definition := api.ScopeDefinition{Name: named.Name, Text: named.Text}
		if named.OperatorStep > 0 {
			definition.OperatorStep = named.OperatorStep + 1
		}
		return definition
	}), nil
}

// Each operation decodes only the fields of api.ScopeDefinition that it uses, so that another is an error.
type (
	scopeTextArgument struct {
		Name string `json:"name"`
		Text string `json:"text"`
	}
	scopeStepArgument struct {
		Name         string `json:"name"`
		OperatorStep int    `json:"operator_step,omitempty"`
	}
)

func (c *call) createScope(definition scopeTextArgument) (api.CatalogChange, error) {
	return c.commitCommand(definition.Name, metadata.Command{
		CreateScope: &metadata.NamedScope{Name: definition.Name, Text: definition.Text},
	})
}

func (c *call) alterScope(change api.ScopeChange) (api.CatalogChange, error) {
	command := metadata.Command{AlterScope: &metadata.NamedScope{Name: change.Name, Text: change.Text}}
	return c.commitUnlessOutage(change.Name, command, change.Confirm)
}

func (c *call) dropScope(named api.NameArgument) (api.CatalogChange, error) {
	return c.commitCommand(named.Name, metadata.Command{DropScope: named.Name})
}

func (c *call) degradeScope(definition scopeStepArgument) (api.CatalogChange, error) {
	if step := definition.OperatorStep; step != 0 && step < 2 {
		return api.CatalogChange{}, fmt.Errorf("step is %d; expected 2 or more, or restore the scope to return to step 1",
			step)
	}
	override := metadata.NamedScope{Name: definition.Name, OperatorStep: max(definition.OperatorStep-1, 0)}
	return c.commitCommand(definition.Name, metadata.Command{DegradeScope: &override})
}

func (c *call) restoreScope(named api.NameArgument) (api.CatalogChange, error) {
	return c.commitCommand(named.Name, metadata.Command{RestoreScope: named.Name})
}

func (c *call) explainScope(argument api.ExplainArgument) (explanation scope.Explanation, err error) {
	state, text := c.GetState(), strings.TrimSpace(argument.Scope)
	if named := state.FindScope(text); named != nil {
		text = named.Text
	} else if scope.IsName(text) {
		return explanation, fmt.Errorf("unknown scope %.80q", text)
	} else if err := scope.Validate(text, state.GetTopology()); err != nil {
		return explanation, err
	}
	compiled, err := scope.Compile(text, state.GetTopology())
	if err != nil {
		return explanation, err
	}
	return scope.Explain(compiled, state.GetTopology()), nil
}
