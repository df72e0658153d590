package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/textfile"
	"github.com/tervola/quorate/internal/cli/console"
	"github.com/tervola/quorate/internal/codec/document"
)

// RowConditionFlags holds the conditions of the commands that replace, change or delete a row.
type RowConditionFlags struct {
	IfVersion *client.Position `xor:"condition" placeholder:"VERSION" help:"Fail unless the key has this version."`
	If        []fieldCondition `sep:"none" placeholder:"CONDITION" help:"Fail unless a field of the row's JSON meets this, such as '/status EQ \"HELD\"' or '/held_until GT NOW'. The comparisons are EQ, NE, LT, LE, GT and GE. It may be repeated."`
}

func (f *RowConditionFlags) applyConditions(operation client.Operation) client.Operation {
	for _, condition := range f.If {
		pointer, comparison := string(condition.Pointer), client.Comparison(condition.Comparison.String())
		if condition.IsNow {
			operation = operation.IfNow(pointer, comparison)
		} else {
			operation = operation.If(pointer, comparison, json.RawMessage(condition.Operand))
		}
	}
	return applyModifier(operation, client.Operation.IfVersion, f.IfVersion)
}

type fieldCondition api.FieldCondition

// fieldConditionPattern ends the pointer, which may be empty or hold spaces, at the first word that is a comparison.
var fieldConditionPattern = regexp.MustCompile(`(?is)^\s*(?:|(.*?)\s+)(EQ|NE|LT|LE|GT|GE)\s+(.*?)\s*$`)

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *fieldCondition) UnmarshalText(text []byte) error {
	match := fieldConditionPattern.FindSubmatch(text)
	if match == nil {
		return fmt.Errorf(`got %.80q; expected one argument such as '/status EQ "HELD"', with EQ, NE, LT, LE, GT or GE`, text)
	}
	comparison, _ := document.ParseComparison(string(match[2]))
	*c = fieldCondition{Pointer: match[1], Comparison: comparison, Operand: match[3], IsNow: strings.EqualFold(string(match[3]), "NOW")}
	_, err := document.ParseCondition((*api.FieldCondition)(c))
	return err
}

// PatchCommand is `quorate patch`.
type PatchCommand struct {
	KeyArguments
	Patch string  `arg:"" help:"A JSON Merge Patch such as '{\"status\": \"LOADED\"}', or a JSON Patch such as '[{\"op\": \"increment\", \"path\": \"/teu\", \"value\": 2}]'; - reads it from standard input."`
	TTL   *uint32 `name:"ttl" placeholder:"SECONDS" help:"Delete the key after this time (default: keep its TTL)."`
	RowConditionFlags
	WriteFlags
	ClientFlags
}

// Run implements the command.
func (c *PatchCommand) Run(ctx context.Context, s *session) (err error) {
	text := []byte(c.Patch)
	if c.Patch == "-" {
		if text, err = console.ReadValue(ctx, os.Stdin); err != nil {
			return err
		}
		if text, err = textfile.Decode(text); err != nil {
			return err
		}
	}
	return c.commitOperation(ctx, s, applyTTL(c.applyConditions(client.Patch(c.Table, c.Key, text)), c.TTL))
}

func applyTTL(operation client.Operation, seconds *uint32) client.Operation {
	if seconds == nil {
		return operation
	}
	return operation.WithTTL(time.Duration(*seconds) * time.Second)
}
