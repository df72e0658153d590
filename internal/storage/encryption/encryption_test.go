package encryption_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/tervola/quorate/internal/storage/encryption"
)

func generateIdentity(t *testing.T) *age.X25519Identity {
	identity, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	return identity
}

func readIdentities(t *testing.T, text string) ([]age.Identity, error) {
	path := filepath.Join(t.TempDir(), "key.txt")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return encryption.ReadIdentities(path)
}

func TestIdentityFilesAsUsersSaveThem(t *testing.T) {
	identity, other := generateIdentity(t), generateIdentity(t).String()
	key := identity.String()
	envelope, err := encryption.Recipients{identity.Recipient()}.Encrypt([]byte("row"))
	require.NoError(t, err)
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("# created\r\n" + key + "\r\n")
	require.NoError(t, err)
	for _, text := range []string{
		key, "\ufeff# created\r\n" + key + "\r\n\r\n", utf16, "# created\r" + key + "\r", "  # r\xe9serve\n \n\t" + key + " \n",
		key + " # production\n", "\ufeff" + other + "\n\ufeff# second\n" + key,
	} {
		identities, err := readIdentities(t, text)
		require.NoError(t, err, "%q", text)
		plaintext, err := envelope.Decrypt(identities)
		require.NoError(t, err, "%q", text)
		require.Equal(t, "row", string(plaintext))
	}
	for text, expectedMessage := range map[string]string{
		"# empty\n": "no identities", identity.Recipient().String(): "expected a private key",
		"# created\r\n" + key[:len(key)-1]: "line 2", "age-encryption.org/v1\n-> scrypt": "itself encrypted",
	} {
		_, err := readIdentities(t, text)
		require.ErrorContains(t, err, expectedMessage)
		require.NotContains(t, err.Error(), key[20:40])
	}
}

func TestMisplacedPrivateKeyIsNotQuoted(t *testing.T) {
	key := generateIdentity(t).String()
	_, identityErr := encryption.ReadIdentities(key)
	_, recipientErr := encryption.ParseRecipients([]string{"# created\n" + strings.ToLower(key)})
	for _, err := range []error{identityErr, recipientErr} {
		require.ErrorContains(t, err, "a private key; expected")
		require.NotContains(t, strings.ToUpper(err.Error()), key[20:40])
	}
}

func TestPostQuantumRecipientsWorkOnlyAmongThemselves(t *testing.T) {
	identity, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	recipients, err := encryption.ParseRecipients([]string{identity.Recipient().String() + "\r\n"})
	require.NoError(t, err)
	envelope, err := recipients.Encrypt([]byte("row"))
	require.NoError(t, err)
	require.NoError(t, encryption.Recipients{identity.Recipient(), identity.Recipient()}.CheckMatch(envelope))
	identities, err := readIdentities(t, identity.String())
	require.NoError(t, err)
	_, err = envelope.Decrypt(identities)
	require.NoError(t, err)
	_, err = encryption.ParseRecipients([]string{identity.Recipient().String(), generateIdentity(t).Recipient().String()})
	require.ErrorContains(t, err, "post-quantum")
}

func TestEveryChangeOfTheCiphertextIsAnError(t *testing.T) {
	identity := generateIdentity(t)
	encoded, err := encryption.Recipients{identity.Recipient()}.AppendEnvelope(nil, []byte("summary"), []byte("row"))
	require.NoError(t, err)
	envelope, err := encryption.ParseEnvelope(encoded)
	require.NoError(t, err)
	decrypt := func(data []byte) error {
		parsed, err := encryption.ParseEnvelope(data)
		if err == nil {
			_, err = parsed.Decrypt([]age.Identity{identity})
		}
		return err
	}
	require.NoError(t, decrypt(encoded))
	for offset := len("QRATEAGE"); offset < len(encoded); offset++ {
		require.Error(t, decrypt(encoded[:offset]), offset)
		if offset >= len(encoded)-len(envelope.Ciphertext) {
			altered := bytes.Clone(encoded)
			altered[offset] ^= 1
			require.Error(t, decrypt(altered), offset)
		}
	}
}
