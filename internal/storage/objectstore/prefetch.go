package objectstore

import (
	"context"
	"iter"
	"slices"
	"sync"
)

// PrefetchCount is the usual number of objects that are read ahead.
const PrefetchCount = 4

// Prefetch yields the result of read for each key, in order, while it reads the following aheadCount. An error of
// keys is yielded in its turn.
func Prefetch[Key, Value any](
	ctx context.Context, keys iter.Seq2[Key, error], aheadCount int, read func(context.Context, Key) (Value, error),
) iter.Seq2[Value, error] {
	return func(yield func(Value, error) bool) {
		var readers sync.WaitGroup
		defer readers.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var pending []func() (Value, error)
		for key, keyErr := range keys {
			getResult := sync.OnceValues(func() (value Value, err error) {
				if keyErr != nil {
					return value, keyErr
				}
				return read(ctx, key)
			})
			readers.Go(func() { _, _ = getResult() })
			pending = append(pending, getResult)
			if len(pending) <= aheadCount {
				continue
			}
			if !yield(pending[0]()) {
				return
			}
			pending = slices.Delete(pending, 0, 1)
		}
		for _, getResult := range pending {
			if !yield(getResult()) {
				return
			}
		}
	}
}
