package gateway

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"encoding/hex"

	"github.com/tervola/quorate/internal/api"
)

// idGenerator derives request IDs from serial numbers by encrypting them, so that the ID in one UNKNOWN reply says
// nothing about any other.
type idGenerator struct {
	cipher     cipher.Block
	lastSerial uint64
	// lastOrigin starts at a random value.
	lastOrigin uint32
	block      [aes.BlockSize]byte
	text       []byte
}

func newIDGenerator(key [16]byte) *idGenerator {
	block, _ := aes.NewCipher(key[:]) // It fails only for other key sizes.
	generator := &idGenerator{cipher: block}
	generator.lastOrigin = binary.LittleEndian.Uint32(generator.encrypt(0))
	return generator
}

// encrypt returns a buffer that is valid until the next call.
func (g *idGenerator) encrypt(serial uint64) []byte {
	clear(g.block[:])
	binary.LittleEndian.PutUint64(g.block[:], serial)
	g.cipher.Encrypt(g.block[:], g.block[:])
	return g.block[:]
}

// assignID sets the ID and the Origin of call's request.
func (g *idGenerator) assignID(call *Call) {
	request := &call.Request
	switch {
	case !call.isWrite() || call.IsResubmission:
		request.Origin = 0
	case len(call.IDText) == 0 && request.ID == (api.RequestID{}):
		request.Origin = 0
		g.lastSerial++
		call.idSerial = g.lastSerial
	default:
		g.lastOrigin = max(g.lastOrigin+1, 1)
		request.Origin = g.lastOrigin
	}
	if text := g.getText(call); len(text) > 0 {
		request.ID = api.HashRequestID(text)
	}
}

// getText returns the text of call's ID, or nil if only its digest is known. The result is valid until the next call.
func (g *idGenerator) getText(call *Call) []byte {
	if call.idSerial == 0 {
		return call.IDText
	}
	g.text = hex.AppendEncode(append(g.text[:0], 'g'), g.encrypt(call.idSerial))
	return g.text
}
