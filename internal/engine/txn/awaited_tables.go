package txn

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/flow/pacing"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/storage"
)

const (
	maxDecodedFrames = 64
	// A user's AWAITs may read logBytesPerSecond from the log, and be logReadBurst ahead of that rate.
	logBytesPerSecond = 16 << 20
	logReadBurst      = 500 * time.Millisecond
)

var errLogReadRate = api.NewOverloadError(
	"this user's AWAITs under a scope below a minimum rule read more than %d MiB/s of the log",
	logBytesPerSecond>>20)

// awaitedTableReader finds the tables that an entry wrote, which takes a whole frame of the log. It decodes a frame
// once for all the AWAITs of its entries, and limits the bytes that each user has it read. It is safe for concurrent
// use.
type awaitedTableReader struct {
	log storage.Log

	mutex sync.Mutex
	// frames is in order of reading. The log does not change within an epoch.
	frames []decodedFrame
	rates  pacing.UserRates
}

func newAwaitedTableReader(log storage.Log) *awaitedTableReader {
	return &awaitedTableReader{log: log, rates: pacing.NewUserRates(logBytesPerSecond, logReadBurst)}
}

type decodedFrame struct {
	firstIndex uint64
	tables     [][]api.TableID
}

// unknownTable stands for the tables of an entry that has left the log. No table has this ID.
const unknownTable api.TableID = 0

// readTables blocks. It returns no table for an entry that the log does not hold yet.
func (r *awaitedTableReader) readTables(
	now host.Time, user string, index uint64,
) (tables []api.TableID, refusal *api.Error, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, frame := range r.frames {
		if index >= frame.firstIndex && index-frame.firstIndex < uint64(len(frame.tables)) {
			return frame.tables[index-frame.firstIndex], nil, nil
		}
	}
	if r.rates.IsExceeded(now, user) {
		return nil, errLogReadRate, nil
	}
	frames, err := r.log.Read(index, 1)
	if errors.Is(err, storage.ErrTrimmed) {
		return []api.TableID{unknownTable}, nil, nil
	}
	if err != nil || len(frames) == 0 {
		return nil, nil, err
	}
	entries, err := frames[0].DecodeEntries()
	if err != nil {
		return nil, nil, err
	}
	decoded, byteCount := decodedFrame{firstIndex: frames[0].FirstIndex}, 0
	for i := range entries {
		decoded.tables = append(decoded.tables, slices.Clone(listWrittenTables(&entries[i])))
		byteCount += entries[i].EstimateSize()
	}
	r.rates.ChargeUser(now, user, byteCount)
	r.frames = append(r.frames[max(len(r.frames)+1-maxDecodedFrames, 0):], decoded)
	return decoded.tables[index-decoded.firstIndex], nil, nil
}
