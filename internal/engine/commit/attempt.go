package commit

// Attempt identifies an attempt of a write under a client's ID. It is zero for any other write.
type Attempt struct {
	// RequestHash stands for the user, the ID and the operations.
	RequestHash uint64
	Source      AttemptSource
}

// AttemptSource names the call and the connection of an attempt.
type AttemptSource struct {
	// Origin and Session are those of api.Request. Stream numbers the leader's streams.
	Origin          uint32
	Stream, Session uint64
}

// IsOrderedWith reports whether two attempts are of one call or one connection, and so are sequenced in their order.
func (s AttemptSource) IsOrderedWith(other AttemptSource) bool {
	return s.Origin == other.Origin || (s.Session != 0 && s.Session == other.Session && s.Stream == other.Stream)
}
