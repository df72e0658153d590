//go:build nextrelease

package api

// IsTestBuild makes the binary a TestRelease. No real release can open a cluster that it has finalized.
const IsTestBuild = true
