package transport

import (
	"fmt"

	"github.com/tervola/quorate/internal/api"
)

// ReleaseError reports a peer that shares no cluster version with this binary.
type ReleaseError struct{ Peer api.Release }

func (e *ReleaseError) Error() string {
	return fmt.Sprintf("release %.32q cannot run together with release %q", e.Peer.Version, api.GetRelease().Version)
}

// checkRelease returns a *ReleaseError or nil.
func checkRelease(peer api.Release) error {
	if !api.GetRelease().IsCompatible(peer) {
		return &ReleaseError{peer}
	}
	return nil
}

// identifyRelease names the release of a peer whose handshake has another protocol version, and so states none.
func identifyRelease(peerProtocolVersion uint32) api.Release {
	switch peerProtocolVersion {
	case 1:
		return api.Release{Version: "0.1.0"}
	case 2:
		return api.Release{Version: "0.2.0"}
	default:
		return api.Release{Version: fmt.Sprint("with peer protocol ", peerProtocolVersion)}
	}
}
