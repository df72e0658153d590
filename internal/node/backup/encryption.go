package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"

	"filippo.io/age"

	"github.com/tervola/quorate/internal/storage/archive"
	"github.com/tervola/quorate/internal/storage/encryption"
	"github.com/tervola/quorate/internal/storage/objectstore"
)

// In an encrypted backup each part is an encryption.Envelope, and its checksum is that of the envelope. The stored
// manifest is a summary, which is enough for an increment and for Prune, with the whole manifest in Manifest.Encrypted.

// encryptManifest returns the manifest to store, which is m itself if there are no recipients.
func encryptManifest(m *Manifest, recipients encryption.Recipients) (*Manifest, error) {
	if len(recipients) == 0 {
		return m, nil
	}
	encoded, err := json.Marshal(m)
	if err != nil {
		return nil, err
	}
	summary := &Manifest{
		FormatVersion: encryptedFormatVersion, CreatedAt: m.CreatedAt, Base: m.Base,
		Description: Description{Checkpoint: m.Checkpoint, LogTime: m.LogTime, State: archive.RedactState(m.State)},
	}
	summary.State.History, summary.NodeHashes = m.State.History, m.NodeHashes // Prune compares both.
	summary.Encrypted, err = recipients.Encrypt(encoded)
	return summary, err
}

// decryptManifests replaces the summaries of b and its opened bases, and lets them read their parts.
func (b *storedBackup) decryptManifests(identities []age.Identity) error {
	for ; b != nil; b = b.base {
		if b.Encrypted == nil {
			continue
		}
		encoded, err := decryptObject(b.store, manifestName, b.Encrypted, identities)
		if err != nil {
			return err
		}
		m := &Manifest{}
		if json.Unmarshal(encoded, m) != nil || m.State == nil || m.getKey() != b.getKey() ||
			!reflect.DeepEqual(m.Base, b.Base) || !reflect.DeepEqual(m.Checkpoint, b.Checkpoint) {
			return newDamageError(b.store, manifestName, "does not match its encrypted copy")
		}
		b.Manifest, b.identities = m, identities
	}
	return nil
}

func decryptObject(
	store *objectstore.Store, name string, envelope *encryption.Envelope, identities []age.Identity,
) ([]byte, error) {
	plaintext, err := envelope.Decrypt(identities)
	switch {
	case errors.Is(err, encryption.ErrIdentity):
		return nil, fmt.Errorf("cannot read %s: %w", store.FormatName(name), err)
	case err != nil:
		return nil, newDamageError(store, name, "cannot be decrypted: %v", err)
	}
	return plaintext, nil
}

// parsePartEnvelope returns nil for a plain part.
func parsePartEnvelope(store *objectstore.Store, name string, data []byte) (*encryption.Envelope, error) {
	envelope, err := encryption.ParseEnvelope(data)
	if err != nil {
		return nil, newDamageError(store, name, "is invalid: %v", err)
	}
	return envelope, nil
}

// checkStoredRecipients fails if an interrupted run has written for other recipients than d's, or for none. All parts of
// a snapshot have the same recipients, because each run that resumes it has passed this check.
func (d *download) checkStoredRecipients(ctx context.Context) error {
	for i, part := range d.storedParts {
		if i > 0 && part.snapshotID == d.storedParts[i-1].snapshotID {
			continue
		}
		data, err := readObject(ctx, d.store, part.String())
		if err != nil {
			return err
		}
		envelope, err := parsePartEnvelope(d.store, part.String(), data)
		if err == nil {
			err = d.recipients.CheckMatch(envelope)
		}
		if err != nil {
			return fmt.Errorf("cannot resume the interrupted backup %s: %w; repeat its options, or delete it", d.store, err)
		}
	}
	return nil
}

// A run resumes after the last key of a stored part, but cannot read that part, and a key must not be stored in plain
// text. So the part's summary is that key, encrypted for Description.ResumeIdentity, which ends with the snapshot.

func generateResumeIdentity() (string, error) {
	identity, err := age.GenerateX25519Identity()
	if err != nil {
		return "", err
	}
	return identity.String(), nil
}

// parseResumeIdentity returns nil if the node has sent none.
func parseResumeIdentity(text string) (*age.X25519Identity, error) {
	if text == "" {
		return nil, nil
	}
	return age.ParseX25519Identity(text)
}

// encryptPart returns the encrypted form of part, which ends at lastKey.
func (d *download) encryptPart(part, lastKey []byte) ([]byte, error) {
	var summary []byte
	if d.resumeIdentity != nil {
		cursor, err := encryption.Recipients{d.resumeIdentity.Recipient()}.Encrypt(lastKey)
		if err != nil {
			return nil, err
		}
		summary = cursor.Ciphertext
	}
	return d.recipients.AppendEnvelope(nil, summary, part)
}

// decryptLastKey returns the key that encryptPart has stored with the part called name.
func (d *download) decryptLastKey(ctx context.Context, name string) ([]byte, error) {
	_, envelope, err := readStoredPart(ctx, d.store, name, io.Discard)
	if err != nil {
		return nil, err
	}
	if envelope == nil {
		return nil, newDamageError(d.store, name, "is not encrypted")
	}
	return decryptObject(d.store, name, &encryption.Envelope{Ciphertext: envelope.Summary}, []age.Identity{d.resumeIdentity})
}

// verifyChecksums is verifyData for a reader without an identity.
func (b *storedBackup) verifyChecksums(ctx context.Context, progress ProgressFunc) error {
	counter := progress.beginStep("Verifying", b.getTotalBytes())
	for ; b != nil; b = b.base {
		verifyPart := func(ctx context.Context, name string) (struct{}, error) {
			_, _, err := readStoredPart(ctx, b.store, name, counter)
			return struct{}{}, err
		}
		for _, err := range objectstore.Prefetch(ctx, b.listPartNames, objectstore.PrefetchCount, verifyPart) {
			if err != nil {
				return err
			}
		}
	}
	return nil
}
