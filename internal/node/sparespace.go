package node

// spareMarginFactor times the reserve is never spare. A store begins to save space at twice the default reserve.
const spareMarginFactor = 2

// getSpareBytes returns the free space that the node may use for files which it can delete at any time.
func (s diskSpace) getSpareBytes() int64 {
	return int64(s.availableBytes - min(s.availableBytes, spareMarginFactor*s.reserveBytes))
}
