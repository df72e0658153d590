package historycheck

import "slices"

// checkSnapshot verifies that a snapshot's position agrees with real time.
func (c *checker) checkSnapshot(r *Record) {
	c.Counts["snapshot "+r.Result.String()]++
	if r.Result == OK {
		c.order.addStart(r.ID, r.Start, r.Position)
		c.order.addEnd(r.ID, r.End, r.Position)
	}
}

// checkSnapshotRead verifies that r returned the last write before its snapshot's position.
func (c *checker) checkSnapshotRead(t *timeline, r *Record) {
	isMissing := slices.ContainsFunc(t.listWritesAfter(r.Position), func(w *write) bool {
		// A fence never waits for a write that a majority has confirmed before the snapshot was requested.
		isRequired := !r.Flags.Has(InDoubt) || (w.wasAcknowledgedBefore(r.IssuedAt) && w.receipt.Rule <= MajorityCluster)
		return isRequired && w.position.Less(r.Argument)
	})
	c.expect(ExactSnapshots, r.Position.Less(r.Argument) && !isMissing, "the read is not the state at %v: %v", r.Argument,
		r)
}
