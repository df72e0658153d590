package api

// EpochSkipUnit divides every number of epochs that a restarted cluster skips, so an epoch's last three digits go on
// counting elections.
const EpochSkipUnit = 1000

// CountElections returns how many elections lie between two epochs of one cluster, if that is below EpochSkipUnit.
func CountElections(earlierEpoch, laterEpoch uint64) int {
	return int((laterEpoch - earlierEpoch) % EpochSkipUnit)
}
