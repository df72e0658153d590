package api

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestReplyCarriesTheFieldsOfAnError(t *testing.T) {
	trimmed := &Error{Code: CodeErr, Message: "gone", Reason: ErrorCursorTrimmed, LogBase: Position{Epoch: 2, Index: 7}}
	for expected, err := range map[string]*Error{
		"ABORTED too slow": Errorf(CodeAborted, "too slow"),
		"REFUSED overload: 3 waiting [reason=overload]": NewOverloadError("%d waiting", 3),
		"ERR gone [reason=cursor_trimmed log_base=2:7]": trimmed,
		"ERR key [reason=overload] [reason=]":           Errorf(CodeErr, "key [reason=overload]"),
		"UNKNOWN id=x " + refusedAttemptPrefix +
			"REFUSED no leader: cut off [reason=no_leader attempt=REFUSED]": NewRefusedAttemptError(
			[]byte("x"), NewNoLeaderError("cut off")),
	} {
		assert.Equal(t, expected, err.FormatReply())
		assert.Equal(t, err, ParseError(expected))
	}
}

func TestOnlyTheFieldsOfAReplyDecideItsMeaning(t *testing.T) {
	assert.True(t, ParseError("REFUSED any wording [later_field=1 reason=overload]").IsOverload())
	assert.False(t, ParseError("REFUSED overload: a message without fields").IsOverload())
	assert.Equal(t, NewOverloadError("").Reason,
		ParseAttemptError("UNKNOWN reworded [reason=overload attempt=REFUSED]").Reason)
	assert.Equal(t, CodeRefused, ParseAttemptError("UNKNOWN reworded [attempt=REFUSED]").Code)
	// A client chooses the text of its request ID.
	quoted := FormatUnknown([]byte(refusedAttemptPrefix+"REFUSED"), "no answer")
	assert.Equal(t, CodeUnknown, ParseAttemptError(quoted.FormatReply()).Code)
}

func FuzzErrorReply(f *testing.F) {
	f.Add("key [reason=overload attempt=REFUSED]", uint8(CodeUnknown), false)
	f.Add("a [b", uint8(CodeRefused), true)
	f.Fuzz(func(t *testing.T, message string, code uint8, hasReason bool) {
		assert.LessOrEqual(t, ParseError(message).Code, CodeLost)
		err := &Error{Code: Code(code) % (CodeLost + 1), Message: message}
		if hasReason {
			err.Reason = ErrorBehind
		}
		assert.Equal(t, err, ParseError(err.FormatReply()))
	})
}

// A refusal that only reads like an overload would be retried, and one without ErrorNoLeader would keep its client on a
// node that is cut off.
func TestRefusalsUseTheConstructorsOfTheirReasons(t *testing.T) {
	refusal := regexp.MustCompile(`api\.CodeRefused,\s+"(overload|no leader).*`)
	require.NoError(t, filepath.WalkDir("..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		assert.Empty(t, refusal.FindString(string(source)), "%s: expected NewOverloadError or NewNoLeaderError", path)
		return err
	}))
}
