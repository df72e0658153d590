package textfile_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/tervola/quorate/internal/base/textfile"
	"github.com/tervola/quorate/internal/node/certs"
)

func TestPEMFilesInAnyEncoding(t *testing.T) {
	directory := t.TempDir()
	_, err := certs.Generate(directory, nil, time.Hour)
	require.NoError(t, err)
	certificatePath, keyPath := certs.GetPaths(directory, certs.AuthorityName)
	expected, err := textfile.ReadAuthorities(certificatePath)
	require.NoError(t, err)
	certificate, _ := os.ReadFile(certificatePath)
	key, _ := os.ReadFile(keyPath)
	both := string(key) + string(certificate)
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(both)
	require.NoError(t, err)

	path := filepath.Join(directory, "variant.pem")
	for name, text := range map[string]string{
		"byte order marks": "\ufeff" + string(key) + "\ufeff" + string(certificate),
		"CRLF":             strings.ReplaceAll(both, "\n", "\r\n"),
		"CR":               strings.ReplaceAll(both, "\n", "\r"),
		"indentation":      "\n  " + strings.ReplaceAll(both, "\n", "\n  "),
		"UTF-16":           utf16,
	} {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		actual, err := textfile.ReadAuthorities(path)
		require.NoError(t, err, name)
		require.True(t, expected.Equal(actual), name)
		_, err = textfile.ReadKeyPair(path, path)
		require.NoError(t, err, name)
	}
	for cause, text := range map[string]string{"1 are malformed": both + both[:100], "no PEM certificate": string(key)} {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		_, err := textfile.ReadAuthorities(path)
		require.ErrorContains(t, err, cause)
	}
}
