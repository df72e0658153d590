package scope

import (
	"errors"
	"fmt"
	"strings"

	"github.com/alecthomas/participle/v2"
	"github.com/alecthomas/participle/v2/lexer"

	"github.com/tervola/quorate/internal/api"
)

// MaxTextBytes bounds the text of a scope or a rule.
const MaxTextBytes = api.MaxScopeBytes

type scopeSyntax struct {
	First     ruleSyntax       `parser:"@@"`
	Fallbacks []fallbackSyntax `parser:"@@*"`
	Abort     *timerSyntax     `parser:"('ABORT' 'ON' @@)?"`
	Lag       *lagSyntax       `parser:"('LAG' 'CONTROL' @@)?"`
}

type fallbackSyntax struct {
	Timer timerSyntax `parser:"'DEGRADE' 'ON' @@"`
	Rule  ruleSyntax  `parser:"'TO' @@"`
}

type timerSyntax struct {
	Timeout lexer.Token `parser:"'(' 'timeout' '=' @Number ')'"`
}

type lagSyntax struct {
	MaxLagTime     lexer.Token `parser:"'(' 'max_lag_time' '=' @Number ','"`
	MaxCommitDelay lexer.Token `parser:"'max_commit_delay' '=' @Number ')'"`
}

type ruleSyntax struct {
	Pos   lexer.Position
	Async bool         `parser:"@'ASYNC'"`
	Terms []termSyntax `parser:"| @@ ('AND' @@)*"`
}

type termSyntax struct {
	Pos      lexer.Position
	All      bool         `parser:"( @'ALL'"`
	Majority bool         `parser:"| @'MAJORITY'"`
	Any      lexer.Token  `parser:"| 'ANY' @Number )"`
	Not      bool         `parser:"@'NOT'?"`
	Target   targetSyntax `parser:"@@"`
	Visible  bool         `parser:"('ON' ('durable' | @'visible'))?"`
}

type targetSyntax struct {
	Origin       bool       `parser:"@'ORIGIN_GROUP' | 'CLUSTER'"`
	Pooled       *groupList `parser:"| @@"`
	ForEach      bool       `parser:"| @'FOR' 'EACH' 'GROUP'"`
	ForEachGroup *groupList `parser:"('IN' 'CLUSTER' | @@)"`
}

type groupList struct {
	Groups []groupSyntax `parser:"'(' @@ (',' @@)* ')'"`
}

type groupSyntax struct {
	Name lexer.Token `parser:"@(Name | Number)"`
}

var (
	parserOptions = []participle.Option{
		participle.Lexer(lexer.MustSimple([]lexer.SimpleRule{
			{Name: "Name", Pattern: `[A-Za-z_][\w.-]*`},
			{Name: "Number", Pattern: `-?[0-9][\w.µ-]*`},
			{Name: "Punctuation", Pattern: `[(),=]`},
			{Name: "whitespace", Pattern: `[\s\x{feff}]+`},
		})),
		participle.CaseInsensitive("Name"),
		participle.UseLookahead(0),
	}
	scopeParser = participle.MustBuild[scopeSyntax](parserOptions...)
	ruleParser  = participle.MustBuild[ruleSyntax](parserOptions...)
)

// checkTextSize also applies to canonical text, which is stored and must compile again.
func checkTextSize(text string) error {
	if len(text) > MaxTextBytes {
		return fmt.Errorf("text of %d bytes exceeds the limit of %d", len(text), MaxTextBytes)
	}
	return nil
}

// syntaxNames replaces the names of syntax types in the parser's messages.
var syntaxNames = strings.NewReplacer(
	"RuleSyntax", "ALL, MAJORITY, ANY or ASYNC",
	"TermSyntax", "ALL, MAJORITY or ANY",
	"TargetSyntax (\"ON\" (\"durable\" | \"visible\"))?", "CLUSTER, ORIGIN_GROUP, FOR EACH GROUP or (group, ...)",
	"TimerSyntax \"TO\" RuleSyntax", "(timeout=duration)",
	"TimerSyntax", "(timeout=duration)",
	"LagSyntax", "(max_lag_time=duration, max_commit_delay=duration)",
	"GroupSyntax (\",\" GroupSyntax)* \")\"", "a group name",
	"GroupSyntax", "a group name",
	"GroupList", "(group, ...)",
	`token "<EOF>"`, "end of text",
	"lexer: ", "",
)

func parseText[T any](parser *participle.Parser[T], text string) (*T, error) {
	if err := checkTextSize(text); err != nil {
		return nil, err
	}
	syntax, err := parser.ParseString("", text)
	if parseErr, ok := errors.AsType[participle.Error](err); ok {
		message := parseErr.Message()
		if parseErr.Position().Offset == 0 {
			message += " (expected RuleSyntax)"
		}
		return nil, newColumnError(parseErr.Position(), "%s", syntaxNames.Replace(message))
	}
	return syntax, err
}

func newColumnError(position lexer.Position, format string, arguments ...any) error {
	return fmt.Errorf("column %d: %s", position.Offset+1, fmt.Sprintf(format, arguments...))
}
