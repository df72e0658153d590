package cli

import (
	"reflect"
	"strings"

	"github.com/alecthomas/kong"
)

// ignoreOtherCommands leaves only the top-level command with name in the parser of commands, which points to a struct. It
// leaves them all if there is none. Building the model of every command and flag would take half of a short command's time.
func ignoreOtherCommands(commands any, name string) kong.Option {
	root, isFound := reflect.TypeOf(commands).Elem(), false
	var otherNames []string
	for _, field := range reflect.VisibleFields(root) {
		switch _, isCommand := field.Tag.Lookup("cmd"); {
		case !isCommand:
		case formatCommandName(field.Name) == name:
			isFound = true
		default:
			otherNames = append(otherNames, field.Name)
		}
	}
	if !isFound {
		return kong.IgnoreFields()
	}
	return kong.IgnoreFields("^" + root.Name() + `\.(` + strings.Join(otherNames, "|") + ")$")
}

// formatCommandName turns SlowWrites into slow-writes, as kong does.
func formatCommandName(fieldName string) string {
	var name strings.Builder
	for i, letter := range fieldName {
		if i > 0 && 'A' <= letter && letter <= 'Z' {
			name.WriteByte('-')
		}
		name.WriteRune(letter)
	}
	return strings.ToLower(name.String())
}
