package linkserver

import (
	"fmt"
	"maps"
	"net"
	"regexp"
	"slices"
	"strconv"
	"sync"

	"github.com/tervola/quorate/internal/api"
)

// maxListedRouterCount keeps a list of routers within a peer call.
const maxListedRouterCount = 2048

var releaseVersionPattern = regexp.MustCompile(`^[0-9A-Za-z.+-]{1,32}$`)

// parseRouterRelease takes the arguments of ROUTER.
func parseRouterRelease(arguments [][]byte) (release api.Release, err error) {
	release.Version = "unknown"
	if len(arguments) > 2 {
		release.Version = string(arguments[2])
	}
	release.MaxClusterVersion, err = strconv.Atoi(string(arguments[0]))
	if err != nil || !releaseVersionPattern.MatchString(release.Version) {
		return release, fmt.Errorf(
			"the router's protocol version is %.16q and its release %.32q, expected a number and a version such as %s",
			arguments[0], release.Version, api.GetRelease().Version)
	}
	return release, nil
}

// routerReleases counts the open links by their routers' address and release. The zero value is ready.
type routerReleases struct {
	mutex      sync.Mutex
	linkCounts map[api.RouterRelease]int
}

func (r *routerReleases) addLink(remote net.Addr, release api.Release) (removeLink func()) {
	router := api.RouterRelease{Release: release}
	router.Address, _, _ = net.SplitHostPort(remote.String()) // It stays empty for an address without a port.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.linkCounts == nil {
		r.linkCounts = map[api.RouterRelease]int{}
	}
	r.linkCounts[router]++
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.linkCounts[router]--
		if r.linkCounts[router] == 0 {
			delete(r.linkCounts, router)
		}
	}
}

// ListRouters returns the routers that have a link to this node, the earliest releases first.
func (s *Server) ListRouters() []api.RouterRelease {
	releases := &s.releases
	releases.mutex.Lock()
	routers := slices.Collect(maps.Keys(releases.linkCounts))
	releases.mutex.Unlock()
	slices.SortFunc(routers, func(left, right api.RouterRelease) int {
		return left.MaxClusterVersion - right.MaxClusterVersion
	})
	return routers[:min(len(routers), maxListedRouterCount)]
}
