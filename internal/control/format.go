package control

import (
	"fmt"

	"github.com/klauspost/compress/s2"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/host"
)

// Messages and records start with their format version. In api.TestClusterVersion that is one higher, and S2 compresses
// the rest, so a release without that cluster version can read neither.

// encodeFormat converts an encoded message or record to the format of the cluster's version.
func (n *localNode) encodeFormat(encoded []byte) []byte {
	if n.latest.State.GetClusterVersion() < api.TestClusterVersion {
		return encoded
	}
	return append([]byte{encoded[0] + 1}, s2.Encode(nil, encoded[1:])...)
}

// decodeFormat is the inverse of encodeFormat for data whose format version is otherwise baseVersion. It returns data
// of a format that release does not know unchanged, for the decoder to refuse.
func decodeFormat(data []byte, baseVersion byte, release api.Release) ([]byte, error) {
	if len(data) == 0 || data[0] != baseVersion+1 || !release.Supports(api.TestClusterVersion) {
		return data, nil
	}
	if size, err := s2.DecodedLen(data[1:]); err != nil || size > host.MaxMessageBytes {
		return nil, wire.ErrMalformed
	}
	body, err := s2.Decode(nil, data[1:])
	if err != nil {
		return nil, fmt.Errorf("%w: %w", wire.ErrMalformed, err)
	}
	return append([]byte{baseVersion}, body...), nil
}
