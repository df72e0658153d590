package console

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/term"

	"github.com/tervola/quorate/internal/api"
)

// ReadValue reads all of input as one value.
func ReadValue(input io.Reader) ([]byte, error) {
	value, err := io.ReadAll(io.LimitReader(input, api.MaxValueBytes+1))
	if len(value) > api.MaxValueBytes {
		return nil, fmt.Errorf("input is too large: it exceeds the limit of %d bytes", api.MaxValueBytes)
	}
	return value, err
}

// ReadPassword prompts without echo on a terminal. Otherwise it reads input, less its line ending.
func (c *Console) ReadPassword(input *os.File) (string, error) {
	read := func() ([]byte, error) { return ReadValue(input) }
	if isTerminal(input) {
		c.printNote("New password:")
		read = func() ([]byte, error) { return term.ReadPassword(int(input.Fd())) }
	}
	data, err := read()
	password := strings.TrimRight(strings.TrimPrefix(string(data), "\ufeff"), "\r\n")
	if err == nil && password == "" {
		err = errors.New("the new password is empty: supply it on standard input")
	}
	return password, err
}
