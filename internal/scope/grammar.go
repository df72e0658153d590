package scope

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/alecthomas/participle/v2"
	"github.com/alecthomas/participle/v2/lexer"

	"github.com/tervola/quorate/internal/api"
)

// MaxTextBytes bounds the text of a scope or a rule.
const MaxTextBytes = api.MaxScopeBytes

// scopeSyntax is a flat list, because the precedence of AND depends on the terms: see pgd.go.
type scopeSyntax struct {
	First   *termSyntax     `parser:"@@"`
	Clauses []*clauseSyntax `parser:"@@*"`
}

type clauseSyntax struct {
	Pos      lexer.Position
	And      *termSyntax    `parser:"'AND' @@"`
	Degrade  *parameterList `parser:"| 'DEGRADE' 'ON' @@"`
	Fallback *termSyntax    `parser:"'TO' @@"`
	Abort    *parameterList `parser:"| 'ABORT' 'ON' @@"`
	Lag      *parameterList `parser:"| 'LAG' 'CONTROL' @@"`
}

type parameterList struct {
	Pos        lexer.Position
	Parameters []*parameterSyntax `parser:"'(' @@ (',' @@)* ')'"`
}

type parameterSyntax struct {
	Name  lexer.Token `parser:"@Name '='"`
	Value lexer.Token `parser:"@(Number | Name | String)"`
	Unit  string      `parser:"@Name?"`
}

type termSyntax struct {
	Pos      lexer.Position
	Async    bool          `parser:"@'ASYNC' | @'ASYNCHRONOUS' 'COMMIT' |"`
	All      bool          `parser:"( @'ALL'"`
	Majority bool          `parser:"| @'MAJORITY'"`
	Any      lexer.Token   `parser:"| 'ANY' @Number )"`
	Not      bool          `parser:"@'NOT'?"`
	Target   targetSyntax  `parser:"@@"`
	Options  []*termOption `parser:"@@*"`
}

// termOption is a level or a commit kind.
type termOption struct {
	Pos        lexer.Position
	Level      lexer.Token    `parser:"'ON' @Name"`
	Kind       string         `parser:"| @('SYNCHRONOUS_COMMIT' | 'CAMO' | ('SYNCHRONOUS' | 'GROUP' | 'QUORUM') 'COMMIT')"`
	Parameters *parameterList `parser:"@@?"`
}

type targetSyntax struct {
	Origin       bool       `parser:"@'ORIGIN_GROUP'"`
	SpacedOrigin bool       `parser:"| @'ORIGIN' 'GROUP'"`
	WithLeader   bool       `parser:"| 'CLUSTER' (@'WITH' 'LEADER')?"`
	Pooled       *groupList `parser:"| @@"`
	ForEach      bool       `parser:"| @'FOR' 'EACH' 'GROUP'"`
	ForEachGroup *groupList `parser:"('IN' 'CLUSTER' | @@)"`
}

type groupList struct {
	Groups []groupSyntax `parser:"'(' @@ (',' @@)* ')'"`
}

type groupSyntax struct {
	Name lexer.Token `parser:"@(Name | Number | String)"`
}

var (
	parserOptions = []participle.Option{
		participle.Lexer(lexer.MustSimple([]lexer.SimpleRule{
			{Name: "Name", Pattern: `[A-Za-z_][\w.-]*`},
			{Name: "Number", Pattern: `-?[0-9][\w.µ-]*`},
			{Name: "String", Pattern: `'[^']*'|"[^"]*"`},
			{Name: "Punctuation", Pattern: `[(),=]`},
			{Name: "whitespace", Pattern: `[\s\x{feff}]+`},
		})),
		participle.CaseInsensitive("Name"),
		participle.UseLookahead(0),
	}
	scopeParser = participle.MustBuild[scopeSyntax](parserOptions...)
)

// checkTextSize also applies to canonical text, which is stored and must compile again.
func checkTextSize(text string) error {
	if len(text) > MaxTextBytes {
		return fmt.Errorf("text of %d bytes exceeds the limit of %d", len(text), MaxTextBytes)
	}
	return nil
}

// expectationPattern matches the end of a parser's message, from its first name of a syntax type.
var expectationPattern = regexp.MustCompile(`(\(expected (?:"[^"]*" )*)([A-Z]\w+).*$`)

// syntaxNames describes the syntax types in the parser's messages.
var syntaxNames = map[string]string{
	"TermSyntax":      "ALL, MAJORITY, ANY or ASYNC",
	"TargetSyntax":    "CLUSTER, ORIGIN_GROUP, FOR EACH GROUP or (group, ...)",
	"ParameterList":   "parameters, such as (timeout=20ms)",
	"ParameterSyntax": "name=value",
	"GroupSyntax":     "a group name",
	"GroupList":       "(group, ...)",
}

var tokenNames = strings.NewReplacer(
	`token "<EOF>"`, "end of text", "lexer: ", "", "(<number> | <name> | <string>) <name>?", "a value", "<name>",
	"durable or visible",
	`(("IN" "CLUSTER") | GroupList)`, "IN CLUSTER or (group, ...)",
)

// parseText returns a syntax tree that the caller does not modify.
func parseText(text string) (*scopeSyntax, error) {
	if retained := findRetainedText(text); retained != nil {
		return retained.parse()
	}
	return runParser(text)
}

func runParser(text string) (*scopeSyntax, error) {
	if err := checkTextSize(text); err != nil {
		return nil, err
	}
	syntax, err := scopeParser.ParseString("", text)
	parseErr, isParseErr := errors.AsType[participle.Error](err)
	if !isParseErr {
		return syntax, err
	}
	message := parseErr.Message()
	if parseErr.Position().Offset == 0 {
		message += " (expected TermSyntax)"
	}
	if match := expectationPattern.FindStringSubmatch(message); match != nil {
		message = strings.TrimSuffix(message, match[0]) + match[1] + syntaxNames[match[2]] + ")"
	}
	return nil, newColumnError(parseErr.Position(), "%s", tokenNames.Replace(message))
}

func newColumnError(position lexer.Position, format string, arguments ...any) error {
	return fmt.Errorf("column %d: %s", position.Offset+1, fmt.Sprintf(format, arguments...))
}
