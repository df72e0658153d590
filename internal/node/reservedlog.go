package node

import (
	"fmt"
	"sync/atomic"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage"
)

// quotaDivisor relates the bytes that a reservedLog still takes to the space that it leaves.
const quotaDivisor = 32

var errSpaceReserved = fmt.Errorf("%w: the remaining space is reserved for the store's compactions",
	storage.ErrDiskFull)

// reservedLog leaves the second half of the disk reserve to the store, which needs space to free space. A leader stops
// at the reserve by itself, but a replica would follow one that has more. There the log takes only a quota, for
// the frames that start an epoch or drop a table, and then acts as on a full disk.
type reservedLog struct {
	storage.Log
	// quotaBytes is 0 while there is more space.
	quotaBytes atomic.Int64
	// usedBytes belongs to Append.
	usedBytes int64
}

func (l *reservedLog) observeSpace(spaces ...diskSpace) {
	var quotaBytes uint64
	for _, space := range spaces {
		if reservedBytes := min(space.reserveBytes, maxDiskReserveBytes) / 2; space.availableBytes < reservedBytes {
			quotaBytes = reservedBytes/quotaDivisor + 1
		}
	}
	l.quotaBytes.Store(int64(quotaBytes))
}

// Append implements storage.Log.
func (l *reservedLog) Append(frames []logentry.Frame) error {
	quotaBytes := l.quotaBytes.Load()
	if quotaBytes == 0 {
		l.usedBytes = 0
		return l.Log.Append(frames)
	}
	usedBytes := l.usedBytes
	for i := range frames {
		usedBytes += int64(len(frames[i].Data))
	}
	if usedBytes > quotaBytes {
		return errSpaceReserved
	}
	err := l.Log.Append(frames)
	if err == nil {
		l.usedBytes = usedBytes
	}
	return err
}
