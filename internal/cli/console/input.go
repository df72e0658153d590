package console

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"golang.org/x/term"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/textfile"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// ReadValue reads all of input as one value.
func ReadValue(ctx context.Context, input io.Reader) ([]byte, error) {
	value, err := io.ReadAll(io.LimitReader(NewInterruptibleReader(ctx, input), api.MaxValueBytes+1))
	if len(value) > api.MaxValueBytes {
		return nil, fmt.Errorf("input is too large: it exceeds the limit of %d bytes", api.MaxValueBytes)
	}
	return value, err
}

// ReadPassword prompts twice without echo on a terminal. Otherwise it reads the one line of input that is not blank.
func (c *Console) ReadPassword(ctx context.Context, input *os.File) (string, error) {
	if !isTerminal(input) {
		data, err := ReadValue(ctx, input)
		if err != nil {
			return "", err
		}
		return parsePassword(data)
	}
	descriptor := int(input.Fd())
	state, err := term.GetState(descriptor)
	if err != nil {
		return "", err
	}
	var typed [2][]byte
	for i, prompt := range []string{"New password:", "Repeat it:"} {
		c.printNote("%s", prompt)
		line, err := readUntilDone(ctx, func() ([]byte, error) { return term.ReadPassword(descriptor) })
		if err != nil {
			// An abandoned term.ReadPassword leaves the echo off.
			return "", errors.Join(err, term.Restore(descriptor, state))
		}
		typed[i] = line
	}
	if !bytes.Equal(typed[0], typed[1]) {
		return "", errors.New("the two passwords differ")
	}
	return parsePassword(typed[0])
}

func parsePassword(data []byte) (string, error) {
	text, err := textfile.Decode(data)
	if err != nil {
		return "", err
	}
	lines := strings.FieldsFunc(string(text), func(character rune) bool {
		return character == '\r' || character == '\n'
	})
	lines = slices.DeleteFunc(lines, func(line string) bool { return strings.TrimSpace(line) == "" })
	switch {
	case bytes.IndexByte(text, 0) >= 0:
		return "", errors.New(
			"the new password contains NUL, as UTF-16 without a byte order mark does; save it in UTF-8")
	case len(lines) == 0:
		return "", errors.New("the new password is empty: supply it on standard input")
	case len(lines) > 1:
		return "", fmt.Errorf("standard input has %d lines of text; expected only the new password", len(lines))
	case strings.TrimSpace(lines[0]) != lines[0]:
		return "", errors.New("the new password starts or ends with white space; remove it")
	}
	return lines[0], auth.ValidatePassword(lines[0])
}
