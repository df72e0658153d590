// Package encryption encrypts the objects of backups and archives with age (https://age-encryption.org).
//
// A writer has only public keys, but must continue an archive, find a base and prune. So each object has a summary in
// plain text beside its ciphertext, with the positions, times and numeric IDs that those jobs need. A restore uses only
// the ciphertext. See journal/encrypted-backups.md.
package encryption

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"filippo.io/age"

	"github.com/tervola/quorate/internal/base/wire"
)

// An encoded Envelope is: magic | Fingerprint and Summary, each after its length as a uvarint | Ciphertext.
const magic = "QRATEAGE"

// ErrIdentity reports an intact object that the given identities cannot decrypt.
var ErrIdentity = errors.New("it is encrypted")

// Envelope is an encrypted object. It has no checksum, because each format that contains one has its own.
type Envelope struct {
	// Fingerprint identifies the set of recipients, which an age file does not reveal.
	Fingerprint []byte `json:"recipients_sha256"`
	// Summary is not encrypted.
	Summary []byte `json:"summary,omitempty"`
	// Ciphertext is an age file.
	Ciphertext []byte `json:"ciphertext"`
}

// AppendEnvelope appends the encoded envelope of plaintext to buffer. r must not be empty.
func (r Recipients) AppendEnvelope(buffer, summary, plaintext []byte) ([]byte, error) {
	const typicalHeaderBytes, bytesPerOverheadByte = 4 << 10, 4 << 10 // age adds 16 bytes to each 64 KiB.
	buffer = wire.AppendBytes(append(buffer, magic...), r.computeFingerprint())
	output := bytes.NewBuffer(wire.AppendBytes(buffer, summary))
	output.Grow(typicalHeaderBytes + len(plaintext) + len(plaintext)/bytesPerOverheadByte)
	writer, err := age.Encrypt(output, r...)
	if err != nil {
		return nil, err
	}
	_, err = writer.Write(plaintext)
	err = errors.Join(err, writer.Close())
	return output.Bytes(), err
}

// Encrypt returns the envelope of plaintext, without a summary. r must not be empty.
func (r Recipients) Encrypt(plaintext []byte) (*Envelope, error) {
	encoded, err := r.AppendEnvelope(nil, nil, plaintext)
	if err != nil {
		return nil, err
	}
	return ParseEnvelope(encoded)
}

// Decrypt returns the plaintext. An error that does not match ErrIdentity means damage.
func (e *Envelope) Decrypt(identities []age.Identity) ([]byte, error) {
	if len(identities) == 0 {
		return nil, fmt.Errorf("%w, and no identity was given; name the file of its private key with --identity, or "+
			"archive_identity on a node", ErrIdentity)
	}
	reader, err := age.Decrypt(bytes.NewReader(e.Ciphertext), identities...)
	if _, isWrong := errors.AsType[*age.NoIdentityMatchError](err); isWrong {
		return nil, fmt.Errorf("%w, and no given identity matches any of its recipients", ErrIdentity)
	}
	plaintext := bytes.NewBuffer(make([]byte, 0, len(e.Ciphertext)+bytes.MinRead))
	if err == nil {
		_, err = io.Copy(plaintext, reader)
	}
	if err != nil {
		return nil, fmt.Errorf("its ciphertext is invalid: %w", err)
	}
	return plaintext.Bytes(), nil
}

// ParseEnvelope returns nil if data is not encrypted. The result aliases data.
func ParseEnvelope(data []byte) (*Envelope, error) {
	rest, isEncrypted := bytes.CutPrefix(data, []byte(magic))
	if !isEncrypted {
		return nil, nil
	}
	reader := wire.NewReader(rest)
	envelope := &Envelope{Fingerprint: reader.Bytes(), Summary: reader.Bytes(), Ciphertext: reader.Rest()}
	return envelope, reader.Err()
}
