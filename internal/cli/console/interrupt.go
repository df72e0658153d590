package console

import (
	"context"
	"io"
)

// NewInterruptibleReader returns a reader whose Read fails once ctx ends, also while input blocks. input must not be
// used after that, because an abandoned read may still consume it.
func NewInterruptibleReader(ctx context.Context, input io.Reader) io.Reader {
	return interruptibleReader{ctx, input}
}

type interruptibleReader struct {
	ctx   context.Context
	input io.Reader
}

func (r interruptibleReader) Read(buffer []byte) (int, error) {
	ownBuffer := make([]byte, len(buffer)) // An abandoned read must not write to buffer.
	data, err := readUntilDone(r.ctx, func() ([]byte, error) {
		count, err := r.input.Read(ownBuffer)
		return ownBuffer[:count], err
	})
	return copy(buffer, data), err
}

// readUntilDone abandons read when ctx ends. Standard input is in blocking mode, so neither a deadline nor Close ends it.
// ctx takes precedence over the result, since Ctrl-C also ends a pipe's writer, whose EOF then marks no complete input.
func readUntilDone(ctx context.Context, read func() ([]byte, error)) ([]byte, error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	var data []byte
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		data, err = read()
	}()
	select {
	case <-done:
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return data, err
}
