package console

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/metadata/auth"
)

func TestPasswordFileGivesItsOneLine(t *testing.T) {
	for _, file := range []string{
		"ä b", "ä b\n", "ä b\r", "\ufeffä b\r\n", "\n \r\nä b\n\n\t\n",
		"\xff\xfe\xe4\x00 \x00b\x00\r\x00\n\x00", "\xfe\xff\x00\xe4\x00 \x00b",
	} {
		password, err := parsePassword([]byte(file))
		require.NoError(t, err, "%q", file)
		require.Equal(t, "ä b", password)
	}
}

func TestAmbiguousPasswordFileIsRefused(t *testing.T) {
	for file, expected := range map[string]string{
		"\r\n\n": "empty", "a\nb\n": "2 lines", "a \r\n": "white space", "a\x00b\x00\n\x00": "UTF-16",
		"p\xe4ss": "UTF-8", "\ufeff\ufeffa": "U+FEFF", "a\x1a": "U+001A",
	} {
		_, err := parsePassword([]byte(file))
		require.ErrorContains(t, err, expected, "%q", file)
	}
}

func FuzzParsePassword(f *testing.F) {
	f.Add([]byte("\xff\xfea\x00\n\x00"))
	f.Fuzz(func(t *testing.T, file []byte) {
		password, err := parsePassword(file)
		if err != nil {
			return
		}
		require.NoError(t, auth.ValidatePassword(password))
		again, err := parsePassword([]byte(password + "\r\n"))
		require.NoError(t, err)
		require.Equal(t, password, again)
	})
}
