package api

import (
	"errors"
	"fmt"
)

// A cluster version names a set of disk and wire formats. The control plane holds the cluster's, and every process
// writes the formats of that version. A release supports its own cluster version and the preceding one, so two adjacent
// releases run together until an operator raises the version. docs/internals/formats.md has the rules for changing a
// format.
const (
	// FirstClusterVersion was introduced by release 0.3.0. Earlier releases run together with no other.
	FirstClusterVersion = 3
	// ClusterVersion4 was introduced by release 0.4.0.
	ClusterVersion4 = 4
	// ClusterVersion5 was introduced by release 0.5.0.
	ClusterVersion5 = 5
	// ClusterVersion6 was introduced by release 0.6.0.
	ClusterVersion6 = 6
	// TestClusterVersion follows that of this release. It changes formats only so that tests can upgrade.
	TestClusterVersion = latestClusterVersion + 1

	latestClusterVersion = ClusterVersion6
	releaseName          = "0.6.0"
)

// ErrUnsupportedVersion reports a cluster or a file whose formats a release does not know.
var ErrUnsupportedVersion = errors.New("unsupported version")

// Release describes a binary.
type Release struct {
	Version           string `json:"version"`
	MaxClusterVersion int    `json:"max_cluster_version"`
}

// testBuild makes the binary a TestRelease unless it is empty. No real release can open a cluster that such a binary
// has finalized, so set it only to test an upgrade, with the linker's flag -X. See journal/upgrades.md.
var testBuild string

// IsTestBuild reports whether this binary is a TestRelease.
func IsTestBuild() bool { return testBuild != "" }

// TestRelease is the release of a test build, and of upgraded nodes in the simulator.
var TestRelease = Release{releaseName + "+next", TestClusterVersion}

// PreviousRelease runs together with this release until the upgrade is finalized.
var PreviousRelease = Release{"0.5.0", latestClusterVersion - 1}

// GetRelease returns the release of this binary.
func GetRelease() Release {
	if IsTestBuild() {
		return TestRelease
	}
	return Release{releaseName, latestClusterVersion}
}

// GetMinClusterVersion returns the lowest cluster version that r supports.
func (r Release) GetMinClusterVersion() int { return max(r.MaxClusterVersion-1, FirstClusterVersion) }

// Supports reports whether r reads and writes the formats of clusterVersion.
func (r Release) Supports(clusterVersion int) bool {
	return r.GetMinClusterVersion() <= clusterVersion && clusterVersion <= r.MaxClusterVersion
}

// IsCompatible reports whether r and other support a common cluster version.
func (r Release) IsCompatible(other Release) bool {
	return r.Supports(other.MaxClusterVersion) || other.Supports(r.MaxClusterVersion)
}

// CheckClusterVersion returns an error with the remedy unless r supports clusterVersion.
func (r Release) CheckClusterVersion(clusterVersion int) error {
	switch {
	case r.Supports(clusterVersion):
		return nil
	case clusterVersion > r.MaxClusterVersion:
		return fmt.Errorf("%w: the cluster was finalized at cluster version %d, but release %s supports at most %d: install the newer release",
			ErrUnsupportedVersion, clusterVersion, r.Version, r.MaxClusterVersion)
	default:
		return fmt.Errorf("%w: the cluster has cluster version %d, but release %s needs at least %d: upgrade and finalize one release at a time",
			ErrUnsupportedVersion, clusterVersion, r.Version, r.GetMinClusterVersion())
	}
}

// Values of UpgradeStatus.State.
const (
	// UpgradeFinalized says that no member that answered supports a later cluster version.
	UpgradeFinalized = "finalized"
	// UpgradeInProgress says that some member does, and that UpgradeStatus.Blockers is not empty.
	UpgradeInProgress = "in_progress"
	UpgradeReady      = "ready"
)

// UpgradeStatus lists the releases that are running.
type UpgradeStatus struct {
	ClusterVersion int             `json:"cluster_version"`
	State          string          `json:"state"`
	Nodes          []NodeRelease   `json:"nodes"`
	Routers        []RouterRelease `json:"routers"`
	// Blockers says what prevents the finalization of an upgrade that is in progress.
	Blockers []string `json:"blockers"`
}

// NodeRelease is a member's release. If the member does not answer, it is the last one that was seen, or zero.
type NodeRelease struct {
	Name string `json:"name"`
	Release
	Reachable bool `json:"reachable"`
	// UnconvertedBytes estimates the part of the node's store that has the format of release 0.4.0 or earlier. The node
	// converts it in the background once the upgrade is finalized.
	UnconvertedBytes uint64 `json:"unconverted_bytes,omitempty"`
}

// RouterRelease says that one or more routers of a release are connected from an IP address.
type RouterRelease struct {
	Address string `json:"address"`
	Release
}

// FinalizeArgument has Confirm set to finalize although routers of the earlier release are connected.
type FinalizeArgument struct {
	Confirm bool `json:"confirm,omitempty"`
}
