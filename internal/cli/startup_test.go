package cli

import (
	"bytes"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"
)

func TestCommandHasTheSameHelpWithoutTheOthers(t *testing.T) {
	full := newParser(t.Context(), new(Commands))
	formatHelp := func(parser *kong.Kong, name string) string {
		var output bytes.Buffer
		parser.Stdout = &output
		command, err := kong.Trace(parser, []string{name})
		require.NoError(t, err)
		require.NoError(t, command.PrintUsage(false))
		return output.String()
	}
	for _, command := range full.Model.Children {
		commands := new(Commands)
		parser := newParser(t.Context(), commands, ignoreOtherCommands(commands, command.Name))
		require.Len(t, parser.Model.Children, 1, command.Name)
		require.Equal(t, formatHelp(full, command.Name), formatHelp(parser, command.Name))
	}
	for _, name := range []string{"--help", "gte", "Get", ""} {
		commands := new(Commands)
		require.Len(t, newParser(t.Context(), commands, ignoreOtherCommands(commands, name)).Model.Children, len(full.Model.Children))
	}
}
