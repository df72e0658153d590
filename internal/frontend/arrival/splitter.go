package arrival

// Splitter returns the last byte of each read in a call of its own. Neither crypto/tls nor net/http tells whether it
// has buffered input beyond a record or a request, but each reads only while that is incomplete. So one that was
// completed while IsHolding is false ends with the last byte that has been read.
type Splitter struct {
	lastByte  byte
	IsHolding bool
}

// Read implements io.Reader over read.
func (s *Splitter) Read(read func([]byte) (int, error), buffer []byte) (int, error) {
	if s.IsHolding && len(buffer) > 0 {
		buffer[0], s.IsHolding = s.lastByte, false
		return 1, nil
	}
	count, err := read(buffer)
	if count > 1 && err == nil {
		count--
		s.lastByte, s.IsHolding = buffer[count], true
	}
	return count, err
}
