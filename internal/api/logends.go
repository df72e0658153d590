package api

import "fmt"

// LogEnds says how much of the leader's log may leave the cluster. Both indexes follow the safe index, except while exactly
// half of the data nodes serve. It is the Response.Value of KindPosition.
type LogEnds struct {
	// MajorityIndex ends what a majority of the data nodes has. It is 0 until that includes the epoch's first entry.
	MajorityIndex uint64
	// TracedIndex ends what no failover can lose.
	TracedIndex uint64
}

// Encode returns the indexes in decimal.
func (e LogEnds) Encode() []byte { return fmt.Appendf(nil, "%d %d", e.MajorityIndex, e.TracedIndex) }

// DecodeLogEnds takes a response to KindPosition. A leader of release 0.5.0 sends none, and sets no limit on its log.
func DecodeLogEnds(response *Response) (ends LogEnds) {
	if len(response.Value) == 0 {
		return LogEnds{response.Version.Index, response.Version.Index}
	}
	_, _ = fmt.Sscan(string(response.Value), &ends.MajorityIndex, &ends.TracedIndex) // The leader has formatted it.
	return ends
}
