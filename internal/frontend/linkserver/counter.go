package linkserver

import (
	"maps"
	"sync"
)

// counter is safe for concurrent use. The zero value is ready.
type counter[Key comparable] struct {
	mutex  sync.Mutex
	counts map[Key]int
}

func (c *counter[Key]) addCount(key Key, delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.counts == nil {
		c.counts = map[Key]int{}
	}
	if c.counts[key] += delta; c.counts[key] == 0 {
		delete(c.counts, key)
	}
}

// listCounts returns those that are not 0.
func (c *counter[Key]) listCounts() map[Key]int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return maps.Clone(c.counts)
}
