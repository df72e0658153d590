package control

import (
	"fmt"

	"github.com/klauspost/compress/s2"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/host"
)

// Messages and records start with their format version, which is the cluster version that the writer knew. So a release
// without that cluster version reads neither. In api.TestClusterVersion, S2 also compresses the rest.

// encodeFormat converts a message or record from the format of api.FirstClusterVersion to that of the cluster's
// version. It overwrites the first byte of encoded.
func (n *localNode) encodeFormat(encoded []byte) []byte {
	encoded[0] = byte(max(n.latest.State.GetClusterVersion(), api.FirstClusterVersion))
	if encoded[0] < api.TestClusterVersion {
		return encoded
	}
	return append([]byte{encoded[0]}, s2.Encode(nil, encoded[1:])...)
}

// decodeFormat undoes the compression of encodeFormat, and keeps the version. The error wraps api.ErrUnsupportedVersion
// if the version is later than release.
func decodeFormat(data []byte, release api.Release) ([]byte, error) {
	switch {
	case len(data) == 0:
		return nil, wire.ErrMalformed
	case int(data[0]) > release.MaxClusterVersion:
		return nil, fmt.Errorf("%w: it has format version %d, but this release reads version %d: "+
			"the cluster was finalized with a newer release than %s, so install that one",
			api.ErrUnsupportedVersion, data[0], release.MaxClusterVersion, release.Version)
	case data[0] < api.TestClusterVersion:
		return data, nil
	}
	if size, err := s2.DecodedLen(data[1:]); err != nil || size > host.MaxMessageBytes {
		return nil, wire.ErrMalformed
	}
	body, err := s2.Decode(nil, data[1:])
	if err != nil {
		return nil, fmt.Errorf("%w: %w", wire.ErrMalformed, err)
	}
	return append([]byte{data[0]}, body...), nil
}
