package respserver

import (
	"time"

	"github.com/tervola/quorate/internal/api"
)

var errOldInput = api.Errorf(api.CodeUnknown, "this attempt has no effect, because it waited behind earlier "+
	"commands for so long that its ID may be forgotten; closing the connection")

// inputAge bounds how long a connection's unparsed input has waited because its reader was blocked.
//
// The kernel records no arrival times, but tells how many bytes it holds. So the reader takes a mark: every byte
// beyond markOffset arrived after markTime. Once it has read up to the mark, it takes the next one. A client that
// keeps the socket full for hours therefore has young input, as long as its commands complete.
type inputAge struct {
	// arrivedAfter is zero if the reader has not blocked since the socket was last empty.
	arrivedAfter time.Time
	markTime     time.Time
	markOffset   int64
}

// noteBlock precedes each wait of the reader.
func (a *inputAge) noteBlock() {
	if a.arrivedAfter.IsZero() {
		now := time.Now()
		*a = inputAge{arrivedAfter: now, markTime: now}
	}
}

// advanceMark runs when every complete command that was read has started. hasBufferedInput says that TLS may hold more.
func (a *inputAge) advanceMark(s *socket, hasBufferedInput bool) {
	if a.arrivedAfter.IsZero() || s.readBytes < a.markOffset {
		return
	}
	now := time.Now()
	unreadBytes := countUnreadBytes(s.descriptor)
	if unreadBytes == 0 && !hasBufferedInput {
		*a = inputAge{}
		return
	}
	*a = inputAge{arrivedAfter: a.markTime, markTime: now, markOffset: s.readBytes + int64(unreadBytes)}
}

func (a *inputAge) exceeds(limit time.Duration) bool {
	return !a.arrivedAfter.IsZero() && time.Since(a.arrivedAfter) > limit
}
