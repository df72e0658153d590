package api

import "strconv"

// The traced index ends the part of the leader's log that no failover can lose, and that may therefore leave the cluster. It
// follows the safe index, and trails it only while one of two data nodes serves alone.

// EncodeTracedIndex returns the Response.Value of KindPosition.
func EncodeTracedIndex(index uint64) []byte { return strconv.AppendUint(nil, index, 10) }

// DecodeTracedIndex takes a response to KindPosition. A leader of release 0.5.0 sends none, and sets no limit on its log.
func DecodeTracedIndex(response *Response) uint64 {
	if len(response.Value) == 0 {
		return response.Version.Index
	}
	index, _ := strconv.ParseUint(string(response.Value), 10, 64) // The leader has formatted it.
	return index
}
