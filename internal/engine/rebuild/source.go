package rebuild

import (
	"errors"
	"math"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/storage"
)

// maxPendingReadBytes bounds the reads in progress for one target. Further requests count as lost.
const maxPendingReadBytes = 32 << 20

// source serves checkpoints.
type source struct {
	*environment
	// sessions has at most one element per target.
	sessions []*session
	lastID   uint64
	// usableBytes is as in Transfer.SetUsableBytes.
	usableBytes int64
}

// session is one checkpoint for one target.
type session struct {
	target api.NodeID
	id     uint64
	// checkpoint is nil while it is being created, and once the target has installed it.
	checkpoint  storage.Checkpoint
	isPreparing bool
	size        int64
	// requestedOffset is the highest end of a read. Only its growth extends the session.
	requestedOffset int64
	// The session ends once source.usableBytes is below minUsableBytes.
	minUsableBytes int64
	// pinnedIndex is at most the index from which the target will continue in the log.
	pinnedIndex uint64
	// smallestLag is the least number of entries by which the target has trailed since its install.
	smallestLag      uint64
	pendingReadBytes int64
	// reads holds the unanswered requests of each connection in order. Replies keep that order, because the target takes a reply that
	// trails a later one for lost, and behind a slow link it would trail for long.
	reads    [host.RebuildConnectionCount][]*chunkRead
	deadline host.Time
}

// chunkRead has a payload once it has succeeded.
type chunkRead struct{ payload []byte }

func (s *source) receive(from api.NodeID, m message) {
	var current *session
	if i := slices.IndexFunc(s.sessions, func(candidate *session) bool { return candidate.target == from }); i >= 0 {
		current = s.sessions[i]
	}
	switch {
	case m.kind == kindOpen:
		s.handleOpen(from, current, m.index)
	case current == nil || current.id != m.id || current.isPreparing:
		s.sendMessage(from, message{kind: kindReleased, id: m.id})
	case m.kind == kindInstalled:
		s.handleInstalled(current, m.index)
	case current.checkpoint == nil:
	case m.kind == kindRead:
		s.sendChunk(current, m)
	case current.requestedOffset == current.size: // The target is installing.
		s.extendSession(current)
	}
}

func (s *source) extendSession(current *session) {
	current.deadline = s.host.Now() + s.options.SessionTimeout
}

// handleOpen does not answer while this node has not applied beyond minIndex.
func (s *source) handleOpen(target api.NodeID, current *session, minIndex uint64) {
	switch {
	case current != nil && current.isPreparing:
		s.sendMessage(target, message{kind: kindPreparing})
	case current != nil && current.checkpoint != nil && current.pinnedIndex > minIndex:
		s.sendManifest(current)
	case s.store.GetApplied().Index > minIndex:
		if current != nil {
			s.endSession(current)
		}
		s.beginSession(target)
	}
}

func (s *source) beginSession(target api.NodeID) {
	s.lastID = max(s.lastID+1, uint64(s.host.WallTime().UnixNano()))
	id := s.lastID
	created := &session{
		target: target, id: id, isPreparing: true, minUsableBytes: s.usableBytes / 4,
		pinnedIndex: s.store.GetApplied().Index, smallestLag: math.MaxUint64,
	}
	s.sessions = append(s.sessions, created)
	var checkpoint storage.Checkpoint
	var err error
	s.host.Run(host.QueueBulk, func() { checkpoint, err = s.store.CreateCheckpoint(id) }, func() {
		if created.isPreparing = false; err != nil {
			s.failSession(created, err)
			return
		}
		manifest := checkpoint.GetManifest()
		created.checkpoint, created.size, created.pinnedIndex = checkpoint, manifest.GetSize(), manifest.Applied.Index
		s.host.CountEvent("rebuild_checkpoint_created")
		s.host.Logger().Info("serving checkpoint", "target", target, "applied", manifest.Applied, "bytes", created.size)
		s.extendSession(created)
		s.sendManifest(created)
	})
}

func (s *source) sendManifest(current *session) {
	data := encodeManifest(current.checkpoint.GetManifest())
	s.sendMessage(current.target, message{kind: kindManifest, index: s.lastDictionary, sequence: s.accessVersion, data: data})
}

func (s *source) sendChunk(current *session, request message) {
	if request.offset > current.size-request.size || current.pendingReadBytes >= maxPendingReadBytes {
		return
	}
	if endOffset := request.offset + request.size; endOffset > current.requestedOffset {
		current.requestedOffset = endOffset
		s.extendSession(current)
	}
	current.pendingReadBytes += request.size
	checkpoint, connectionIndex := current.checkpoint, request.index%host.RebuildConnectionCount
	read := new(chunkRead)
	current.reads[connectionIndex] = append(current.reads[connectionIndex], read)
	var payload []byte
	var err error
	s.host.Run(host.QueueBulk, func() {
		reply := request
		reply.kind, reply.data = kindChunk, make([]byte, request.size)
		_, err = checkpoint.ReadAt(reply.data, request.offset)
		payload = reply.encode()
	}, func() {
		current.pendingReadBytes -= request.size
		if err == nil {
			read.payload = payload
			s.sendFinishedReads(current, connectionIndex)
		} else if current.checkpoint != nil { // Otherwise the files were deleted during the read.
			s.failSession(current, err)
		}
	})
}

func (s *source) sendFinishedReads(current *session, connectionIndex uint64) {
	reads := &current.reads[connectionIndex]
	for len(*reads) > 0 && (*reads)[0].payload != nil {
		s.host.Send(current.target, host.GetRebuildConnection(connectionIndex), (*reads)[0].payload)
		*reads = slices.Delete(*reads, 0, 1)
	}
}

// handleInstalled moves the pin along with a target that is catching up from the log. The session
// expires once the lag stops shrinking, because the target has caught up or never will.
func (s *source) handleInstalled(current *session, appliedIndex uint64) {
	s.closeCheckpoint(current)
	current.pinnedIndex = max(current.pinnedIndex, appliedIndex)
	if lag := max(s.store.GetApplied().Index, appliedIndex) - appliedIndex; lag == 0 {
		s.endSession(current)
	} else if lag < current.smallestLag {
		current.smallestLag = lag
		s.extendSession(current)
	}
}

func (s *source) failSession(failed *session, err error) {
	s.endSession(failed)
	s.host.Logger().Warn("cannot serve checkpoint", "target", failed.target, "error", err)
	if errors.Is(err, storage.ErrCorrupt) {
		s.host.Fail(err)
	}
}

func (s *source) endSession(ended *session) {
	s.closeCheckpoint(ended)
	s.sessions = slices.DeleteFunc(s.sessions, func(candidate *session) bool { return candidate == ended })
}

func (s *source) closeCheckpoint(current *session) {
	checkpoint := current.checkpoint
	if checkpoint == nil {
		return
	}
	current.checkpoint = nil
	var err error
	s.host.Run(host.QueueBulk, func() { err = checkpoint.Close() }, func() {
		if err != nil {
			s.host.Logger().Warn("cannot delete checkpoint", "error", err)
		}
	})
}

func (s *source) expireSessions() {
	for _, current := range slices.Backward(s.sessions) {
		switch {
		case current.isPreparing:
		case s.host.Now() >= current.deadline:
			s.endSession(current)
		case s.usableBytes < current.minUsableBytes:
			s.host.CountEvent("rebuild_released_for_space")
			s.host.Logger().Warn("released a checkpoint to free disk space", "target", current.target, "usable_bytes", s.usableBytes)
			s.endSession(current)
		}
	}
}

func (s *source) getPinnedIndex() uint64 {
	index := uint64(math.MaxUint64)
	for _, current := range s.sessions {
		index = min(index, current.pinnedIndex)
	}
	return index
}
