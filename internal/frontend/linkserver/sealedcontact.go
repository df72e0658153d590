package linkserver

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/metadata"
)

// A router at which nobody has logged in must notice its own pause, but may not learn the log's position. So it gets
// the position encrypted, and sends it back to any node. The key comes from a user's salted password hash, which all
// members hold and no client does.

// maxSealingUserCount bounds the work for a contact that anybody can send. The first user seals, and only the creation of
// that many others between two queries hides it.
const maxSealingUserCount = 256

func newContactCipher(passwordHash string) cipher.AEAD {
	key := sha256.Sum256([]byte("sealed contact " + passwordHash))
	block, _ := aes.NewCipher(key[:])              // The key size is valid.
	aead, _ := cipher.NewGCMWithRandomNonce(block) // The block is AES.
	return aead
}

// sealContact returns nil if state has no users.
func sealContact(state *metadata.State, contact api.Position) []byte {
	if len(state.Users) == 0 {
		return nil
	}
	plaintext := wire.AppendFixed64(wire.AppendFixed64(nil, contact.Epoch), contact.Index)
	return newContactCipher(state.Users[0].PasswordHash).Seal(nil, nil, plaintext, nil)
}

// openContact returns zero unless sealed is a result of sealContact with the key of a current user.
func openContact(state *metadata.State, sealed []byte) api.Position {
	for i := 0; i < min(len(state.Users), maxSealingUserCount) && len(sealed) > 0; i++ {
		for _, hash := range state.Users[i].ListPasswordHashes() {
			plaintext, err := newContactCipher(hash).Open(nil, nil, sealed, nil)
			if err == nil {
				reader := wire.NewReader(plaintext)
				return api.Position{Epoch: reader.Fixed64(), Index: reader.Fixed64()}
			}
		}
	}
	return api.Position{}
}
