package rebuild

import (
	"errors"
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
	pins     *logPins
}

// session is one checkpoint for one target.
type session struct {
	target api.NodeID
	id     uint64
	// checkpoint is nil while it is being created, and once it is closed.
	checkpoint  storage.Checkpoint
	isPreparing bool
	size        int64
	// requestedOffset is the highest end of a read. Only its growth extends the session.
	requestedOffset int64
	// The session ends once environment.usableBytes is below minUsableBytes.
	minUsableBytes int64
	// releasedOffset is the end of the files that the target has staged, and that are deleted or being deleted.
	releasedOffset   int64
	isReleasing      bool
	pendingReadBytes int64
	// reads holds the unanswered requests of each connection in order. Replies keep that order, because the target takes a
	// reply that trails a later one for lost, and behind a slow link it would trail for long.
	reads    [host.RebuildConnectionCount][]*chunkRead
	deadline host.Time
}

// chunkRead has a payload once it has succeeded.
type chunkRead struct {
	payload    []byte
	isFinished bool
}

func (s *source) receive(from api.NodeID, m message) {
	var current *session
	if i := slices.IndexFunc(s.sessions, func(candidate *session) bool { return candidate.target == from }); i >= 0 {
		current = s.sessions[i]
	}
	switch {
	case m.kind == kindOpen:
		s.handleOpen(from, current, m)
	case current == nil || current.id != m.id || current.isPreparing:
		s.sendMessage(from, message{kind: kindReleased, id: m.id})
	case m.kind == kindRead:
		s.sendChunk(current, m)
	default:
		s.releaseFiles(current, m.offset)
	}
}

func (s *source) extendSession(current *session) {
	current.deadline = s.host.Now() + s.options.SessionTimeout
}

// handleOpen does not answer while this node has not applied beyond minIndex.
func (s *source) handleOpen(target api.NodeID, current *session, request message) {
	minIndex := request.index
	switch {
	case current != nil && current.isPreparing:
		s.sendMessage(target, message{kind: kindPreparing})
	case current != nil && current.id != request.id && current.checkpoint.GetManifest().Applied.Index > minIndex:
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
	created := &session{target: target, id: id, isPreparing: true, minUsableBytes: s.getMinUsableBytes()}
	s.sessions = append(s.sessions, created)
	s.pins.pinNewCheckpoint(target)
	var checkpoint storage.Checkpoint
	var err error
	s.host.Run(host.QueueBulk, func() { checkpoint, err = s.store.CreateCheckpoint(id) }, func() {
		created.isPreparing = false
		if err != nil {
			s.failSession(created, err)
			return
		}
		manifest := checkpoint.GetManifest()
		created.checkpoint = checkpoint
		created.size = manifest.GetSize()
		s.pins.pinLog(target, manifest.Applied.Index)
		s.host.CountEvent("rebuild_checkpoint_created")
		s.host.Logger().Info("serving checkpoint", "target", target, "applied", manifest.Applied, "bytes", created.size)
		s.extendSession(created)
		s.sendManifest(created)
	})
}

func (s *source) sendManifest(current *session) {
	data := encodeManifest(current.checkpoint.GetManifest())
	s.sendMessage(current.target, message{
		kind: kindManifest, index: s.lastDictionary, sequence: s.accessVersion, offset: current.releasedOffset, data: data,
	})
}

func (s *source) sendChunk(current *session, request message) {
	isRetained := request.offset >= current.releasedOffset && request.offset <= current.size-request.size
	if !isRetained || current.pendingReadBytes >= maxPendingReadBytes {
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
		reply.kind = kindChunk
		header := reply.encodeHeader(int(request.size))
		payload = header[:len(header)+int(request.size)]
		_, err = checkpoint.ReadAt(payload[len(header):], request.offset)
		setChecksum(payload)
	}, func() {
		current.pendingReadBytes -= request.size
		read.isFinished = true
		switch {
		case current.checkpoint == nil || request.offset < current.releasedOffset: // The read raced with the deletion.
		case err != nil:
			s.failSession(current, err)
		default:
			read.payload = payload
		}
		s.sendFinishedReads(current, connectionIndex)
	})
}

func (s *source) sendFinishedReads(current *session, connectionIndex uint64) {
	reads := &current.reads[connectionIndex]
	for len(*reads) > 0 && (*reads)[0].isFinished {
		if payload := (*reads)[0].payload; payload != nil {
			s.host.Send(current.target, host.GetRebuildConnection(connectionIndex), payload)
		}
		*reads = slices.Delete(*reads, 0, 1)
	}
}

// releaseFiles deletes the files that the target has staged, so that the store's compactions free their space.
func (s *source) releaseFiles(current *session, stagedOffset int64) {
	checkpoint := current.checkpoint
	manifest := checkpoint.GetManifest()
	fileCount, endOffset := manifest.CountFilesBefore(stagedOffset)
	if current.isReleasing || endOffset <= current.releasedOffset {
		return
	}
	current.isReleasing = true
	current.releasedOffset = endOffset
	var err error
	s.host.Run(host.QueueBulk, func() { err = checkpoint.ReleaseFiles(fileCount) }, func() {
		current.isReleasing = false
		if err != nil {
			s.failSession(current, err)
		} else if endOffset == current.size {
			s.endSession(current)
		}
	})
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
			s.host.Logger().Warn("released a checkpoint to free disk space", "target", current.target,
				"usable_bytes", s.usableBytes)
			s.endSession(current)
		}
	}
}
