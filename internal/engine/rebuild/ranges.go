package rebuild

import (
	"errors"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/storage"
)

// A copy by key range reads snapshots that all followers take at the same frame. Rows come from any of them, and the
// other keys, whose layout differs between replicas, from the primary source.

const (
	snapshotDelayMillis = 500
	pagesPerSource      = 3
	pageChunkCount      = 4
	pageTimeout         = 2 * time.Second
)

// rangeSource serves one snapshot to any target.
type rangeSource struct {
	*environment
	pins *logPins
	// unixMillis identifies the snapshot, and is 0 without one. snapshot and bounds are nil while it is awaited.
	unixMillis uint64
	snapshot   storage.RangeSnapshot
	bounds     []byte
	deadline   host.Time
	// forceTime is when the snapshot is taken without its frame.
	forceTime host.Time
}

func (s *rangeSource) receive(from api.NodeID, m message) {
	switch {
	case m.kind == kindScan && m.id == s.unixMillis && s.snapshot != nil:
		s.sendPage(from, m)
	case m.kind == kindScan:
	case s.unixMillis == 0 || m.id > s.unixMillis || s.snapshot != nil && !s.isUsable(m.index):
		s.closeSnapshot()
		s.unixMillis = m.id
		if m.id == 0 {
			s.unixMillis = uint64(s.store.GetAppliedMillis() + snapshotDelayMillis)
			s.pins.pinNewCheckpoint(from)
		}
		s.deadline = s.host.Now() + s.options.SessionTimeout
		s.forceTime = s.host.Now() + 3*snapshotDelayMillis*time.Millisecond
		s.store.RequestRangeSnapshot(int64(s.unixMillis))
		s.sendMessage(from, message{kind: kindSnapshot, id: s.unixMillis})
	default:
		s.sendMessage(from, message{
			kind: kindSnapshot, id: s.unixMillis, index: s.lastDictionary, sequence: s.accessVersion, data: s.bounds,
		})
	}
}

func (s *rangeSource) isUsable(minIndex uint64) bool {
	index := s.snapshot.GetPosition().Index
	return index > minIndex && index >= s.log.BaseIndex
}

func (s *rangeSource) sendPage(target api.NodeID, request message) {
	s.deadline = s.host.Now() + s.options.SessionTimeout
	snapshot := s.snapshot
	var payload []byte
	var err error
	s.host.Run(host.QueueBulk, func() {
		reader := wire.NewReader(request.data)
		var page, next []byte
		page, next, err = snapshot.ReadPage(reader.Bytes(), reader.Bytes(), int(request.size))
		reply := message{kind: kindPage, id: request.id, sequence: request.sequence}
		reply.data = wire.AppendBytes(wire.AppendBytes(wire.AppendPosition(nil, snapshot.GetPosition()), request.data), next)
		reply.data = append(reply.data, page...)
		payload = reply.encode()
	}, func() {
		if err == nil {
			s.host.Send(target, host.GetRebuildConnection(getConnectionIndex(request.sequence)), payload)
		} else if s.snapshot == snapshot {
			s.closeSnapshot()
		}
	})
}

func (s *rangeSource) closeSnapshot() {
	if snapshot := s.snapshot; snapshot != nil {
		s.host.Run(host.QueueBulk, func() { _ = snapshot.Close() }, nil)
	}
	s.unixMillis, s.snapshot, s.bounds = 0, nil, nil
}

func (s *rangeSource) advance() {
	if s.unixMillis != 0 && s.host.Now() >= s.deadline {
		s.closeSnapshot()
	}
	if s.unixMillis == 0 || s.snapshot != nil {
		return
	}
	if s.host.Now() >= s.forceTime {
		s.forceTime = s.deadline
		host.RunChecked(s.host, host.QueueApply, "take a snapshot", s.store.ForceRangeSnapshot, func() {})
	}
	snapshot := s.store.TakeRangeSnapshot()
	if s.snapshot = snapshot; snapshot == nil {
		return
	}
	var encoded []byte
	s.host.Run(host.QueueBulk, func() {
		bounds, _ := snapshot.ListBounds() // A read of a page reports the error.
		encoded = wire.AppendPosition(nil, snapshot.GetPosition())
		for _, bound := range bounds {
			encoded = wire.AppendBytes(encoded, bound)
		}
	}, func() {
		if s.snapshot == snapshot {
			s.bounds = encoded
		}
	})
}

// keyRange is the part of a range that is not received.
type keyRange struct {
	lower, upper []byte
	source       api.NodeID
	// deadline is 0 unless a page is requested.
	deadline host.Time
}

func (r *keyRange) encode() []byte { return wire.AppendBytes(wire.AppendBytes(nil, r.lower), r.upper) }

// rangeCopy is one attempt of a target.
type rangeCopy struct {
	request
	unixMillis uint64
	// manifest has the position of the primary's snapshot, which sources have too.
	manifest               *storage.Manifest
	sources                api.NodeSet
	ranges                 []*keyRange
	pages                  [][]byte
	receivedBytes          int64
	isOpen, isInstalling   bool
	openTime, progressTime host.Time
}

type rangeTarget struct {
	*environment
	holders      *logHolders
	current      *rangeCopy
	installer    storage.RangeInstaller
	isBusy       bool
	lastSequence uint64
}

func (t *rangeTarget) finishCopy(err error) {
	finished := t.current
	t.current = nil
	var applied api.Position
	if err == nil {
		applied = finished.manifest.Applied
	} else {
		t.holders.nodes = 0
	}
	t.host.Run(host.QueueRead, func() {}, func() { finished.done(applied, err) })
}

func (t *rangeTarget) receive(from api.NodeID, m message) {
	c := t.current
	if c != nil && c.unixMillis == 0 && from == c.source && m.kind == kindSnapshot {
		c.unixMillis, c.openTime = m.id, 0
	}
	if c == nil || m.id != c.unixMillis || len(m.data) == 0 {
		return
	}
	reader := wire.NewReader(m.data)
	position := reader.Position()
	isAcceptable := m.index <= t.lastDictionary && m.sequence <= t.stateVersion && position.Index > c.minIndex
	if m.kind == kindSnapshot && c.manifest == nil && from == c.source && isAcceptable {
		c.manifest = &storage.Manifest{Applied: position, Source: from}
		for lower := reader.Bytes(); reader.Len() > 0; lower = c.ranges[len(c.ranges)-1].upper {
			c.ranges = append(c.ranges, &keyRange{lower: lower, upper: reader.Bytes()})
		}
		t.host.Logger().Info("fetching checkpoint", "range_count", len(c.ranges))
	}
	if c.manifest == nil || position != c.manifest.Applied {
		return
	}
	c.sources = c.sources.With(from)
	if m.kind != kindPage {
		return
	}
	requested := string(reader.Bytes())
	i := slices.IndexFunc(c.ranges, func(r *keyRange) bool { return string(r.encode()) == requested })
	if i < 0 {
		return
	}
	if from != c.source {
		t.host.CountEvent("rebuild_page_from_secondary")
	}
	if next := reader.Bytes(); len(next) > 0 {
		c.ranges[i].lower, c.ranges[i].deadline = slices.Clone(next), 0
	} else {
		c.ranges = slices.Delete(c.ranges, i, i+1)
	}
	c.pages = append(c.pages, reader.Rest())
	c.receivedBytes += int64(len(m.data))
	c.progressTime = t.host.Now()
}

func (t *rangeTarget) advance() {
	c, now := t.current, t.host.Now()
	if c == nil || c.isInstalling {
		return
	}
	if now-c.progressTime > 2*t.options.SilenceTimeout && !t.isBusy {
		t.finishCopy(ErrSourceSilent)
		return
	}
	if now >= c.openTime {
		c.openTime = now + retryInterval
		nodes := api.NodeSet(0).With(c.source)
		if c.unixMillis != 0 {
			nodes |= t.followers
		}
		for node := range (nodes &^ c.sources).All() {
			t.sendMessage(node, message{kind: kindOpenSnapshot, id: c.unixMillis, index: c.minIndex})
		}
		if c.manifest != nil {
			t.holders.requestPins(c.manifest)
		}
	}
	t.requestPages(c, now)
	if c.manifest != nil && !t.isBusy {
		t.advanceStaging(c)
	}
}

func (t *rangeTarget) requestPages(c *rangeCopy, now host.Time) {
	var pageCounts [api.MaxMembers]int
	for _, r := range c.ranges {
		if r.deadline > now {
			pageCounts[r.source]++
		} else if r.deadline != 0 {
			r.deadline, c.sources = 0, c.sources.Without(r.source)
		}
	}
	for _, r := range c.ranges {
		best := api.NoNode
		for node := range c.sources.All() {
			canServe := pageCounts[node] < pagesPerSource && (node == c.source || storage.IsRowRange(r.lower))
			if canServe && (best == api.NoNode || pageCounts[node] < pageCounts[best]) {
				best = node
			}
		}
		if r.deadline != 0 || best == api.NoNode || len(c.pages) >= t.options.WindowChunks/pageChunkCount {
			continue
		}
		pageCounts[best]++
		t.lastSequence++
		r.source, r.deadline = best, now+pageTimeout
		t.sendMessage(best, message{
			kind: kindScan, id: c.unixMillis, sequence: t.lastSequence, size: pageChunkCount * t.options.ChunkBytes, data: r.encode(),
		})
	}
}

func (t *rangeTarget) advanceStaging(c *rangeCopy) {
	var work func() error
	switch pages := c.pages; {
	case !c.isOpen:
		c.isOpen = true
		work = func() (err error) {
			if t.installer != nil {
				_ = t.installer.Close() // Its files are deleted next.
			}
			t.installer, err = t.store.BeginRangeInstall()
			return err
		}
	case len(pages) > 0:
		c.pages = nil
		work = func() (err error) {
			for _, page := range pages {
				err = errors.Join(err, t.installer.WritePage(page))
			}
			return err
		}
	case len(c.ranges) == 0:
		c.isInstalling = true
		t.host.Logger().Info("fetched ranges", "bytes", c.receivedBytes, "source_count", c.sources.Count())
		work = func() error {
			installer := t.installer
			t.installer = nil
			return installer.Commit(c.manifest.Applied)
		}
	default:
		return
	}
	t.isBusy = true
	var err error
	t.host.Run(host.QueueApply, func() { err = work() }, func() {
		t.isBusy = false
		c.progressTime = t.host.Now()
		if t.current == c && (err != nil || c.isInstalling) {
			t.finishCopy(err)
		}
	})
}
