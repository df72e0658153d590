package client

import (
	"context"
	"sync"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
)

// maxSinceAge leaves most of the retention of request IDs to a write's resends.
const maxSinceAge = 30 * time.Second

// Position identifies a write by its fields Epoch and Index. It is also the version of each key that
// the write changed. Its text form is "epoch:index".
type Position = api.Position

// ParsePosition parses "epoch:index".
func ParsePosition(text string) (Position, error) { return api.ParsePosition(text) }

// GetPosition returns a recent position from the leader, for WriteOptions.Since.
func (c *Client) GetPosition(ctx context.Context) (Position, error) {
	return c.fetchPosition(ctx, readClass, time.Now())
}

// GetTime returns the cluster's time, by which keys expire.
func (c *Client) GetTime(ctx context.Context) (time.Time, error) {
	command := newCommand("POSITION")
	command.class = readClass
	return runAndDecode(ctx, c, command, func(d *decoder, reply resp.Value) time.Time {
		return time.UnixMilli(d.getField(reply, "time").Integer)
	})
}

func (c *Client) fetchPosition(ctx context.Context, class string, startTime time.Time) (Position, error) {
	command := newCommand("POSITION")
	command.class = class
	command.startTime = startTime
	position, err := runAndDecode(ctx, c, command, func(d *decoder, reply resp.Value) Position {
		return d.decodePosition(d.getField(reply, "position"))
	})
	if err == nil {
		c.recent.storePosition(position)
	}
	return position, err
}

// positionCache holds the position that the Client saw last. That is not always the highest: the cluster
// may have been restored.
type positionCache struct {
	mutex    sync.Mutex
	position Position
	seenAt   time.Time
}

func (p *positionCache) storePosition(position Position) {
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.position = position
	p.seenAt = now
}

// getPosition returns the zero Position if the last one is missing, or older than maxSinceAge at now.
func (p *positionCache) getPosition(now time.Time) Position {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.seenAt) > maxSinceAge {
		return Position{}
	}
	return p.position
}
