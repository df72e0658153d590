package client

import (
	"hash/maphash"
	"sync"

	"github.com/tervola/quorate/internal/api"
)

const (
	// unansweredBitCount takes 2 MiB. After 130,000 IDs, about one other ID in a million matches; after a million, 0.2%.
	unansweredBitCount  = 1 << 24
	unansweredHashCount = 4
)

// unansweredIDs holds the request IDs of the calls that ended while an attempt had no reply. A paused node or proxy can
// deliver that attempt at any later time, so the refusal of a later call under the ID is never final. It is a Bloom
// filter: it forgets no ID, and a false match only turns a refusal into ErrUnknown. The zero value is ready.
type unansweredIDs struct {
	mutex sync.Mutex
	// words is nil until the first ID.
	words *[unansweredBitCount / 64]uint64
}

var unansweredSeed = maphash.MakeSeed()

func listBitIndexes(requestID string) (indexes [unansweredHashCount]int) {
	hash := maphash.String(unansweredSeed, requestID)
	for i := range indexes {
		indexes[i] = int((hash + uint64(i)*(hash>>32|1)) % unansweredBitCount)
	}
	return indexes
}

func (u *unansweredIDs) addID(requestID string) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.words == nil {
		u.words = new([unansweredBitCount / 64]uint64)
	}
	for _, index := range listBitIndexes(requestID) {
		u.words[index/64] |= 1 << (index % 64)
	}
}

// mayContradict reports whether an unanswered attempt under requestID can take effect although a later one got err.
func (u *unansweredIDs) mayContradict(requestID string, err error) bool {
	reply := convertError(err)
	isMatch := reply.Code == ErrRefused || (reply.Code == ErrAborted && !reply.hasReason(api.ErrorCancelled))
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, index := range listBitIndexes(requestID) {
		isMatch = isMatch && u.words != nil && u.words[index/64]&(1<<(index%64)) != 0
	}
	return isMatch
}
