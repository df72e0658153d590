package metadata

import (
	"github.com/tervola/quorate/internal/api"
)

const AllNodes = ^api.NodeSet(0)

// RunTimeBits is the width of the low part of a Run, which holds Unix milliseconds. The rest is the incarnation.
const RunTimeBits = 44

// Stamp identifies one state of a node's disk. Stamps of one NodeID grow, across incarnations too.
type Stamp struct {
	// Run is the View.Run of the process that wrote the stamp.
	Run, Counter uint64
}

// Less reports whether s is older than other.
func (s Stamp) Less(other Stamp) bool {
	return s.Run < other.Run || (s.Run == other.Run && s.Counter < other.Counter)
}

// GetIncarnation returns the incarnation that wrote the stamp, or 0 for the zero Stamp.
func (s Stamp) GetIncarnation() uint64 { return s.Run >> RunTimeBits }
