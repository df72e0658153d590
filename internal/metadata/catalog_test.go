package metadata

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDroppedTableLeavesNoRight(t *testing.T) {
	state := newServingState(t)
	rights := map[string]string{"*": "read", "events": "write", "future": "admin"}
	require.NoError(t, state.createUser(&User{Name: "app", PasswordHash: "hash", Rights: rights}))
	applyEntry := func(command string) map[string]string {
		p := new(Proposal)
		require.NoError(t, json.Unmarshal([]byte(`{"Operator": {"Command": `+command+`}}`), p))
		return ReplicatedState{State: state}.ApplyProposal(p).State.FindUser("app").Rights
	}
	dropTable := func(name string) map[string]string { return applyEntry(string(EncodeJSON(Command{DropTable: name}))) }
	require.Equal(t, map[string]string{"*": "read", "future": "admin"}, dropTable("events"))
	require.Equal(t, rights, dropTable("future"), "a refused command revokes nothing")
	require.Equal(t, rights, dropTable("*"))
	require.Equal(t, rights, applyEntry(`{"DropTable": "events"}`), "an entry of release 0.1.0 keeps its effect")
}

func TestDropOfATableCopiesOnlyTheRightsThatNameIt(t *testing.T) {
	state := newServingState(t)
	require.NoError(t, state.createUser(&User{Name: "other", PasswordHash: "hash", Rights: map[string]string{"future": "read"}}))
	next := ReplicatedState{State: state}.ApplyProposal(&Proposal{Operator: &OperatorCommand{Command: Command{DropTable: "events"}}}).State
	require.Nil(t, next.FindTable("events"))
	require.Equal(t, reflect.ValueOf(state.FindUser("other").Rights).Pointer(), reflect.ValueOf(next.FindUser("other").Rights).Pointer())
}

func TestOperatorCommands(t *testing.T) {
	replicated := ReplicatedState{State: newServingState(t)}
	administrator := map[string]string{"*": "admin"}
	for i, step := range []struct {
		command       Command
		expectedError string
	}{
		{Command{}, "0 operations"},
		{Command{DropTable: "events", DropUser: "root"}, "2 operations"},
		{Command{CreateTable: &Table{Name: "a b"}}, "invalid table name"},
		{Command{CreateTable: &Table{Name: "t", DefaultScope: "missing"}}, "unknown scope"},
		{Command{CreateTable: &Table{Name: "t", DefaultScope: "ALL (z)"}}, "group"},
		{Command{CreateTable: &Table{Name: "t", GrantThreshold: -1}}, "negative"},
		{
			Command{CreateTable: &Table{Name: "t", DefaultScope: "async", MinimumRule: "ANY 2 CLUSTER"}},
			"below the minimum rule",
		},
		{
			Command{CreateTable: &Table{Name: "t", DefaultScope: "group_strict", MinimumRule: "ANY 2 (a)"}},
			"below the minimum rule",
		},
		{Command{CreateScope: &NamedScope{Name: "Wide", Text: "ANY 3 (b)"}}, ""},
		{Command{CreateScope: &NamedScope{Name: "wide", Text: "ASYNC"}}, "already exists"},
		{Command{CreateTable: &Table{Name: "t", DefaultScope: "WIDE", MinimumRule: "ANY 2 CLUSTER"}}, ""},
		{Command{AlterScope: &NamedScope{Name: "wide", Text: "ASYNC"}}, "below the minimum rule"},
		{Command{DropScope: "wide"}, "default scope of table"},
		{Command{DropScope: "all"}, "built in"},
		{Command{RemoveMember: "b1"}, `scope "wide"`},
		{Command{AlterTable: &AlterTable{Name: "t", DefaultScope: new("majority"), WriteWhileFenced: new(true)}}, ""},
		{Command{DropScope: "wide"}, ""},
		{Command{DropTable: "t"}, ""},
		{Command{DropTable: "t"}, "unknown table"},
		{Command{CreateTable: &Table{Name: "t"}}, ErrMissedDrop.Error()},
		{Command{CreateTable: &Table{Name: "t"}, DropSequence: 2}, ""},
		{Command{DegradeScope: &NamedScope{Name: "strict"}}, ""},
		{Command{DegradeScope: &NamedScope{Name: "strict"}}, "floor"},
		{Command{DegradeScope: &NamedScope{Name: "all"}}, "floor"},
		{Command{RestoreScope: "strict"}, ""},
		{Command{CreateUser: &User{Name: "root", Rights: administrator}}, "password hash"},
		{Command{CreateUser: &User{Name: "root", PasswordHash: "hash", Rights: administrator}}, ""},
		{Command{AlterUser: &User{Name: "root", Rights: map[string]string{"t": "own"}}}, "invalid right"},
		{Command{AlterUser: &User{Name: "root", Rights: map[string]string{"t": "read"}}}, ""},
		{Command{AlterUser: &User{Name: "root", Rights: map[string]string{"*": ""}}}, "last one"},
		{Command{DropUser: "root"}, "last one"},
		{Command{AddMember: &Member{Name: "w2", Role: RoleWitness}}, "second witness"},
		{Command{AddMember: &Member{Name: "d1"}}, "invalid group name"},
		{Command{AddMember: &Member{Name: "d1", Group: "d"}}, ""},
		{Command{AddMember: &Member{Name: "d2", Group: "d"}}, "still being added"},
		{Command{RemoveMember: "d1"}, ""},
		{Command{DeclareLost: "z9"}, "unknown node"},
	} {
		previous, encoded := replicated, EncodeJSON(replicated)
		p := &Proposal{Operator: &OperatorCommand{Node: 1, ID: CommandID{1, uint64(i + 1)}, Command: step.command}}
		replicated = replicated.ApplyProposal(p)
		if result := replicated.FindResult(1); step.expectedError == "" {
			require.Empty(t, result.Error, "step %d", i)
		} else {
			require.Contains(t, result.Error, step.expectedError, "step %d", i)
			require.Same(t, previous.State, replicated.State)
		}
		require.Equal(t, encoded, EncodeJSON(previous), "step %d modified a published State", i)
		require.Equal(t, replicated, replicated.ApplyProposal(p), "step %d took effect twice", i)
	}
	require.Equal(t, &Table{ID: 4, Name: "t", DefaultScope: "strict"}, replicated.State.FindTable("t"))
	require.Equal(t, &User{
		Name: "root", PasswordHash: "hash", Rights: map[string]string{"*": "admin", "t": "read"},
		UserIdentity: replicated.State.FindUserIdentity("root"),
	}, replicated.State.FindUser("root"))
	require.Zero(t, replicated.State.FindScope("strict").OperatorStep)
}

func TestDefaultScopeNeedsTheVisibilityOfTheMinimumRule(t *testing.T) {
	state := newServingState(t)
	table := &Table{Name: "t", DefaultScope: "all", MinimumRule: "ALL CLUSTER ON visible"}
	require.ErrorContains(t, state.checkTable(table), "below the minimum rule")
}

func TestAlteringAScopeKeepsOrRefusesToEndItsDegradation(t *testing.T) {
	state := newTestState(t, "a1 b1 c1")
	applyCommand := func(command Command) error {
		next, err := state.PreviewCommand(command)
		if err == nil {
			state = next
		}
		return err
	}
	alterScope := func(text string) error { return applyCommand(Command{AlterScope: &NamedScope{Name: "s", Text: text}}) }
	definition := &NamedScope{Name: "s", Text: "ALL CLUSTER DEGRADE ON (timeout=20ms) TO ANY 1 CLUSTER"}
	require.NoError(t, applyCommand(Command{CreateScope: definition}))
	require.NoError(t, applyCommand(Command{DegradeScope: definition}))
	require.NoError(t, alterScope("ALL CLUSTER DEGRADE ON (timeout=1s) TO ANY 2 CLUSTER DEGRADE ON (timeout=1s) TO ANY 1 CLUSTER"))
	require.Equal(t, 2, state.FindScope("s").OperatorStep)
	require.ErrorContains(t, alterScope("ALL CLUSTER DEGRADE ON (timeout=1s) TO ASYNC"), "scope restore")
	require.NoError(t, applyCommand(Command{RestoreScope: "s"}))
	require.NoError(t, alterScope("ALL CLUSTER DEGRADE ON (timeout=1s) TO ASYNC"))
}

func TestCreationIsRefusedOnlyAfterAMissedDropOfItsName(t *testing.T) {
	state := newServingState(t)
	creation := Command{CreateTable: &Table{Name: "events"}, DropSequence: state.GetDropSequence()}
	outdated := creation
	require.NoError(t, state.applyCommand(&Command{DropTable: "events"}))
	creation.DropSequence = state.GetDropSequence()
	for dropCount := 1; dropCount <= maxRecentDropCount+1; dropCount++ {
		other := Command{CreateTable: &Table{Name: "other"}, DropSequence: state.GetDropSequence()}
		require.NoError(t, state.applyCommand(&other))
		require.NoError(t, state.applyCommand(&Command{DropTable: "other"}))
		_, err := state.PreviewCommand(creation)
		require.Equal(t, dropCount <= maxRecentDropCount, err == nil, "after %d drops: %v", dropCount, err)
		_, err = state.PreviewCommand(outdated)
		require.ErrorIs(t, err, ErrMissedDrop)
	}
	require.Len(t, state.RecentDrops, maxRecentDropCount)
}
