package linkserver

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"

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

// ListRouters returns the routers that have a link to this node, the earliest releases first.
func (s *Server) ListRouters() []api.RouterRelease {
	routers := slices.Collect(maps.Keys(s.releases.listCounts()))
	slices.SortFunc(routers, func(left, right api.RouterRelease) int {
		return left.MaxClusterVersion - right.MaxClusterVersion
	})
	return routers[:min(len(routers), maxListedRouterCount)]
}
