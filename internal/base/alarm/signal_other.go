//go:build !linux

package alarm

// Signal resumes one waiting goroutine. Here it is an Alarm without a delay.
type Signal struct{ *Alarm }

// NewSignal returns a Signal that is not raised. The caller must call Close.
func NewSignal() (*Signal, error) {
	alarm, err := New()
	return &Signal{alarm}, err
}

// Raise is safe on any goroutine. Several calls may end only one Wait.
func (s *Signal) Raise() { s.Set(0) }
