package archive

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"github.com/tervola/quorate/internal/api"
)

// releaseTimeout is how long after its last request an archiver counts as running. It polls many times a second.
const releaseTimeout = 10 * time.Second

// unnamedRelease is the release of a request that names none.
var unnamedRelease = api.Release{Version: "0.3.0", MaxClusterVersion: api.FirstClusterVersion}

// CheckRelease fails if clusterVersion is too late for a command of release. An archiver or a backup encodes the control
// state again, so one of an earlier release would store it without the fields that it does not know.
func CheckRelease(release api.Release, clusterVersion int) error {
	if release = cmp.Or(release, unnamedRelease); clusterVersion > release.MaxClusterVersion {
		return fmt.Errorf("this quorate command cannot copy the cluster: %w", release.CheckClusterVersion(clusterVersion))
	}
	return nil
}

// releaseTracker holds the earliest release among the archivers that are running.
type releaseTracker struct {
	mutex      sync.Mutex
	release    api.Release
	receivedAt time.Time
}

func (t *releaseTracker) recordRelease(release api.Release) {
	release = cmp.Or(release, unnamedRelease)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if release.MaxClusterVersion <= t.release.MaxClusterVersion || time.Since(t.receivedAt) > releaseTimeout {
		t.release, t.receivedAt = release, time.Now()
	}
}

// GetEarliestRelease returns the earliest release among the archivers that read from this node, or zero if none does.
func (s *Source) GetEarliestRelease() api.Release {
	s.releases.mutex.Lock()
	defer s.releases.mutex.Unlock()
	if time.Since(s.releases.receivedAt) > releaseTimeout {
		return api.Release{}
	}
	return s.releases.release
}
