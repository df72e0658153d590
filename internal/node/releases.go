package node

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"sync"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/node/admin"
	"github.com/tervola/quorate/internal/transport"
)

// peerReleases holds the release of each peer at its last handshake. A starting node dials every member, so an entry is
// current while its peer is reachable. The zero value is ready.
type peerReleases struct {
	mutex  sync.Mutex
	byName map[string]api.Release
}

func (p *peerReleases) recordRelease(name string, release api.Release) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.byName == nil {
		p.byName = map[string]api.Release{}
	}
	p.byName[name] = release
}

// observeCall serves an empty node, which makes only calls.
func (p *peerReleases) observeCall(result *callResult) {
	if mismatch, isMismatch := errors.AsType[*transport.ReleaseError](result.err); isMismatch {
		p.recordRelease(result.name, mismatch.Peer)
	} else if result.err == nil {
		p.recordRelease(result.name, result.Release)
	}
}

// getReleases returns the last known release of each member, or without a cluster of each peer.
func (n *node) getReleases() map[string]api.Release {
	releases := map[string]api.Release{}
	n.releases.mutex.Lock()
	maps.Copy(releases, n.releases.byName)
	n.releases.mutex.Unlock()
	if membership := n.discovery.membership.Load(); membership != nil {
		maps.DeleteFunc(releases, func(name string, _ api.Release) bool { return membership.FindMember(name) == nil })
	}
	releases[n.self.Name] = api.GetRelease()
	return releases
}

// appendReleaseConflict adds a line to each readiness reply of next while a peer's release cannot run together with
// this node's. The status code stays, because the other members may be enough to serve.
func (n *node) appendReleaseConflict(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		next.ServeHTTP(writer, request)
		if request.URL.Path != "/readyz" && request.URL.Path != "/readyz/reads" {
			return
		}
		if conflict := admin.DescribeReleaseConflict(n.getReleases()); conflict != "" {
			_, _ = fmt.Fprintln(writer, conflict)
		}
	})
}
