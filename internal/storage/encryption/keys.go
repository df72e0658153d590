package encryption

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"filippo.io/age"

	"github.com/tervola/quorate/internal/base/textfile"
)

const privateKeyPrefix = "AGE-SECRET-KEY-"

// Recipients holds the public keys of a writer. If it is empty, the writer does not encrypt.
type Recipients []age.Recipient

// ParseRecipients takes the values of --encrypt-to. Its errors quote no private key.
func ParseRecipients(texts []string) (recipients Recipients, _ error) {
	for _, text := range texts {
		if containsPrivateKey(text) {
			return nil, errors.New("--encrypt-to has a private key; expected its public key, which 'age-keygen -y' prints")
		}
		parsed, err := age.ParseRecipients(strings.NewReader(normalizeLines(text)))
		if err != nil {
			return nil, fmt.Errorf("--encrypt-to is %.80q; expected an age recipient, which starts with age1: %w", text, err)
		}
		recipients = append(recipients, parsed...)
	}
	if len(recipients) > 0 { // age refuses to combine post-quantum recipients with others.
		if _, err := recipients.Encrypt(nil); err != nil {
			return nil, fmt.Errorf("--encrypt-to: %w", err)
		}
	}
	return recipients, nil
}

// computeFingerprint ignores order and repetition.
func (r Recipients) computeFingerprint() []byte {
	texts := make([]string, len(r))
	for i, recipient := range r {
		texts[i] = fmt.Sprint(recipient) // Each type that age parses is a fmt.Stringer.
	}
	slices.Sort(texts)
	fingerprint := sha256.Sum256([]byte(strings.Join(slices.Compact(texts), "\n")))
	return fingerprint[:]
}

// CheckMatch fails unless r would write what stored is, which is nil for a plain object. A restore needs all objects of
// an archive, or of a backup and its bases, so one identity must read them all.
func (r Recipients) CheckMatch(stored *Envelope) error {
	switch {
	case stored == nil && len(r) > 0:
		return errors.New("it is not encrypted, but --encrypt-to was given")
	case stored == nil:
		return nil
	case len(r) == 0:
		return errors.New("it is encrypted, but --encrypt-to was not given")
	case !bytes.Equal(stored.Fingerprint, r.computeFingerprint()):
		return errors.New("it is encrypted to other recipients than those of --encrypt-to")
	}
	return nil
}

// ReadIdentities reads files in the format of age-keygen. Its errors quote no private key.
func ReadIdentities(paths ...string) (identities []age.Identity, _ error) {
	for _, path := range paths {
		if containsPrivateKey(path) {
			return nil, errors.New("the identity is a private key; expected the path of a file that holds it")
		}
		data, err := textfile.Read(path)
		if err != nil {
			return nil, fmt.Errorf("read the identity file: %w", err)
		}
		text := normalizeLines(string(data))
		if strings.HasPrefix(text, "age-encryption.org/") || strings.HasPrefix(text, "-----BEGIN AGE ENCRYPTED") {
			return nil, fmt.Errorf("identity file %s is itself encrypted; pass it as <(age --decrypt FILE)", path)
		}
		parsed, err := age.ParseIdentities(strings.NewReader(text))
		if err != nil {
			return nil, fmt.Errorf("identity file %s: %w; expected a private key, which starts with %s", path, err,
				privateKeyPrefix)
		}
		identities = append(identities, parsed...)
	}
	return identities, nil
}

func containsPrivateKey(text string) bool {
	return strings.Contains(strings.ToUpper(text), privateKeyPrefix+"1") ||
		strings.Contains(strings.ToUpper(text), privateKeyPrefix+"PQ-1")
}

// normalizeLines removes what age rejects around a key: blanks, a trailing comment, and the byte order marks inside a
// concatenation of files. It keeps the line numbers.
func normalizeLines(text string) string {
	lines := strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text), "\n")
	for i, line := range lines {
		line, _, _ = strings.Cut(line, "#")
		lines[i] = strings.Trim(line, " \t\u00a0\ufeff")
	}
	return strings.Join(lines, "\n")
}
