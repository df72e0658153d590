package historycheck

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sync"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"
)

const (
	// shardCount divides the history by item, so that a check holds only a few shards in memory.
	shardCount       = 256
	batchRecordCount = 256
	blockBytes       = 32 << 10
)

// Recorder writes records to files. Append is safe for concurrent use.
type Recorder struct{ shards [shardCount]shardWriter }

type shardWriter struct {
	mutex      sync.Mutex
	file       *os.File
	compressor *s2.Writer
	encoder    *gob.Encoder
	batch      []Record
	err        error // The first failure, which Close returns.
}

func getShardPath(directory string, shard int) string {
	return filepath.Join(directory, fmt.Sprintf("%03d.v2.history", shard))
}

// NewRecorder replaces the history in directory.
func NewRecorder(directory string) (*Recorder, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	r := new(Recorder)
	for i := range r.shards {
		file, err := os.Create(getShardPath(directory, i))
		if err != nil {
			return nil, errors.Join(err, r.Close())
		}
		compressor := s2.NewWriter(file, s2.WriterConcurrency(1), s2.WriterBlockSize(blockBytes))
		r.shards[i] = shardWriter{file: file, compressor: compressor, encoder: gob.NewEncoder(compressor)}
	}
	return r, nil
}

// Append adds a copy of record.
func (r *Recorder) Append(record *Record) {
	shard := &r.shards[(record.Item.Number+67*uint32(record.Item.Table))%shardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.batch = append(shard.batch, *record)
	if len(shard.batch) == batchRecordCount {
		shard.flushBatch()
	}
}

func (s *shardWriter) flushBatch() {
	if s.err == nil && len(s.batch) > 0 {
		s.err = s.encoder.Encode(s.batch)
	}
	s.batch = s.batch[:0]
}

// Close completes the files, and reports any failed Append. A second call does nothing.
func (r *Recorder) Close() (err error) {
	for i := range r.shards {
		if shard := &r.shards[i]; shard.file != nil {
			shard.flushBatch()
			if shardErr := errors.Join(shard.err, shard.compressor.Close(), shard.file.Close()); shardErr != nil {
				err = fmt.Errorf("write history: %w", shardErr)
			}
			shard.file = nil
		}
	}
	return err
}

// visitShards calls visit for every shard, on up to maxParallelShardCount cores.
func visitShards(visit func(shard int) error) error {
	var group errgroup.Group
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxParallelShardCount))
	for shard := range shardCount {
		group.Go(func() error { return visit(shard) })
	}
	return group.Wait()
}

func readBatches(directory string, shard int, visit func([]Record)) error {
	file, err := os.Open(getShardPath(directory, shard))
	if err != nil {
		return err
	}
	defer file.Close()
	for decoder := gob.NewDecoder(s2.NewReader(file, s2.ReaderMaxBlockSize(blockBytes))); ; {
		var batch []Record
		if err := decoder.Decode(&batch); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read %s: %w", file.Name(), err)
		}
		visit(batch)
	}
}

func readShard(directory string, shard int) (map[Item][]*Record, error) {
	items := map[Item][]*Record{}
	return items, readBatches(directory, shard, func(batch []Record) {
		for i := range batch {
			items[batch[i].Item] = append(items[batch[i].Item], &batch[i])
		}
	})
}
