package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/node/datadir"
)

// F1302: a rebuild that reports its shortage from getUsableBytes omits what the reserve lacks.
func TestSurplusIsNegativeBelowTheReserve(t *testing.T) {
	space := diskSpace{availableBytes: 100, reserveBytes: 400}
	require.EqualValues(t, -400, space.getSurplusBytes())
	require.Zero(t, space.getUsableBytes())
}

// F1303: a log without usable bytes deletes the segments that it has kept for reuse.
func TestLogHasNoUsableBytesWhileARebuildLacksSpace(t *testing.T) {
	n := &node{directory: &datadir.Directory{Path: t.TempDir()}, options: Options{DiskReserveBytes: 1}}
	d := &dataPlane{instance: &instance{node: n}}
	options := d.getLogOptions(nil)
	require.Positive(t, options.GetUsableBytes())
	d.lacksRebuildSpace.Store(true)
	require.Zero(t, options.GetUsableBytes())
}
