package respserver

import (
	"github.com/tervola/quorate/internal/base/cpucache"
	"github.com/tervola/quorate/internal/base/tlsinput"
)

// A connection of the main job sends a request every 0.5 s, so none of its memory is in a cache or the TLB when the next
// one arrives. Each miss takes about 0.6 µs in a virtual machine, and a request would have four in a row, or eleven with
// TLS. So a round prefetches its connections together, and then what they point to. See journal/router-cache-misses.md.

// footprints holds the objects outside a connection that a read and a write of a small command use.
type footprints struct{ read, write cpucache.Footprint }

// findFootprints runs on the reader after the TLS handshake, and before the first reply. It reports whether crypto/tls has the
// expected fields.
func (c *connection) findFootprints() (isComplete bool) {
	read, write := &c.footprints.read, &c.footprints.write
	read.AddObject(c.context)
	secure, isTLS := c.stream.(*tlsinput.Conn)
	return !isTLS ||
		read.AddObject(secure) && read.AddObject(secure.Conn) && read.AddObject(secure.Conn, "rawInput", "buf") &&
			read.AddObject(secure.Conn, "in", "cipher") && read.AddObject(secure.Conn, "in", "cipher", "aead") &&
			write.AddObject(secure) && write.AddObject(secure.Conn) &&
			write.AddObject(secure.Conn, "out", "cipher") && write.AddObject(secure.Conn, "out", "cipher", "aead")
}

// prefetchForQueue precedes readQueue.pushConnection. In an overload, the connection's turn comes much later.
func (c *connection) prefetchForQueue() {
	cpucache.Prefetch(&c.admission)
	cpucache.Prefetch(&c.readableAt)
}

func prefetchForRead(connections []*connection) {
	for _, c := range connections {
		cpucache.Prefetch(c)
	}
	for _, c := range connections {
		c.footprints.read.Prefetch()
	}
}

func prefetchForWrite(connections []*connection) {
	for _, c := range connections {
		cpucache.Prefetch(c)
	}
	for _, c := range connections {
		c.footprints.write.Prefetch()
	}
}

// takeSpareCommand is newCommand. A pooled command was last used a round trip ago, and often on another core.
func (d *dispatcher) takeSpareCommand() *command {
	cmd := d.spare
	if cmd == nil {
		cmd = allocateCommand()
	}
	d.spare = allocateCommand()
	cpucache.Prefetch(d.spare)
	return cmd.initialize(d.connection)
}

// prefetchSpareStorage runs long enough after takeSpareCommand for the spare command to have arrived.
func (d *dispatcher) prefetchSpareStorage() {
	cpucache.PrefetchSlice(d.spare.storage[:cap(d.spare.storage)])
}
