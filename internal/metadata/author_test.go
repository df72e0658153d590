package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommandNeedsItsAuthorsAccessWhenItIsApplied(t *testing.T) {
	setRight := func(table, right string) Command {
		return Command{AlterUser: &User{Name: "app", Rights: map[string]string{table: right}}}
	}
	for name, test := range map[string]struct {
		author   string
		change   Command
		expected error
	}{
		"unrelated right": {"app", setRight("other", "read"), nil},
		"right on all":    {"root", Command{DropUser: "app"}, nil},
		"dropped user":    {"app", Command{DropUser: "app"}, errAuthorRevoked},
		"lowered right":   {"app", setRight("events", "write"), errAuthorRevoked},
		"new password":    {"app", Command{AlterUser: &User{Name: "app", PasswordHash: "new"}}, errAuthorRevoked},
		"anonymous":       {"", setRight("other", "read"), errAuthorRevoked},
	} {
		t.Run(name, func(t *testing.T) {
			state := newServingState(t)
			for _, user := range []User{
				{Name: "root", PasswordHash: "root", Rights: map[string]string{"*": "admin"}},
				{Name: "app", PasswordHash: "app", Rights: map[string]string{"events": "admin"}},
			} {
				require.NoError(t, state.createUser(&user))
			}
			drop := Command{DropTable: "events", Author: state.NewAuthor(test.author, "events")}
			require.NoError(t, state.applyCommand(&test.change))
			require.Equal(t, test.expected, state.applyCommand(&drop))
			require.Equal(t, test.expected != nil, state.FindTable("events") != nil)
		})
	}
}

func TestAuthorEndsWithAnyPasswordThatItMayHaveGiven(t *testing.T) {
	user := User{Name: "root", PasswordHash: "first", Rights: map[string]string{"*": "admin"}}
	state := &State{Users: []User{user}}
	withOne := state.NewAuthor("root", "*")
	require.NoError(t, state.alterUser(&User{Name: "root", PasswordHash: "second"}, AddPassword))
	require.True(t, state.isAuthorized(withOne))
	withTwo := state.NewAuthor("root", "*")
	require.True(t, state.isAuthorized(withTwo))
	require.NoError(t, state.alterUser(&User{Name: "root"}, DropOldPassword))
	require.False(t, state.isAuthorized(withOne))
	require.False(t, state.isAuthorized(withTwo))
}
