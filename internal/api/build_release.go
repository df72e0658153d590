//go:build !nextrelease

package api

// IsTestBuild is true with the build tag nextrelease, which makes the binary a TestRelease. See journal/upgrades.md.
const IsTestBuild = false
