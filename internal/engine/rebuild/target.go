package rebuild

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/storage"
)

const (
	// keepAliveInterval is the period of kindKeepAlive, kindPin and kindPinned messages.
	keepAliveInterval = 500 * time.Millisecond
	// maxSilenceTimeout lets a source's machine reboot.
	maxSilenceTimeout = 5 * time.Minute
)

// target fetches and installs checkpoints.
type target struct {
	*environment
	attempt *attempt // nil while idle.
	// staging outlives a failed attempt, so that the next one resumes at the same byte.
	staging staging
	// isStagingBusy means that work, possibly of an earlier attempt, owns staging.
	isStagingBusy bool
	holders       logHolders
	// installedBytes is the size of the last checkpoint that this process has installed.
	installedBytes int64
	keepAliveTime  host.Time
	// stagingBytes is the free space of the store's disk above the node's reserve. It is negative below that.
	stagingBytes int64
	// stagedSourceDeadline ends Transfer.WaitForStagedSource. It is 0 before that wait begins.
	stagedSourceDeadline host.Time
}

// request is one call of Transfer.Start.
type request struct {
	source   api.NodeID
	minIndex uint64
	done     func(api.Position, error)
}

// attempt fetches one checkpoint. If the source releases that, the next attempt keeps the files that are in both.
type attempt struct {
	request
	// initialMissingBytes were not staged when the window was created. previousMissingBytes is the same count for the
	// attempt before.
	initialMissingBytes, previousMissingBytes int64
	// earlierStagedBytes is getStagedBytes of the attempt before.
	earlierStagedBytes, totalBytes int64
	// previousID is the checkpoint of the attempt before, or 0.
	previousID uint64
	// releasedOffset is the start of the part of the stream that the source had when it sent manifest.
	releasedOffset int64
	shortage       shortage

	manifest     *storage.Manifest // nil until received.
	window       *window           // nil until staging is ready for manifest.
	isInstalling bool
	nextOpenTime host.Time
	// silentSince is when the source last sent a message, or when none was last expected.
	silentSince host.Time
}

func (a *attempt) getStagedBytes() int64 {
	if a.window == nil {
		return a.earlierStagedBytes
	}
	return a.totalBytes - a.window.missingBytes
}

// getSilenceTimeout waits for a peer as long as it would take to copy byteCount again from another one.
func (t *target) getSilenceTimeout(byteCount int64) time.Duration {
	return max(t.options.SilenceTimeout, t.estimateCopyTime(byteCount))
}

// staging is the open installer, if any. Its methods block.
type staging struct {
	source    api.NodeID
	id        uint64
	installer storage.Installer
}

func (s *staging) open(store storage.Store, manifest storage.Manifest) error {
	if s.installer != nil && s.source == manifest.Source && s.id == manifest.ID {
		return nil
	}
	if err := s.close(); err != nil {
		return err
	}
	installer, err := store.BeginInstall(manifest)
	*s = staging{manifest.Source, manifest.ID, installer}
	return err
}

func (s *staging) writeParts(parts [][]byte) error {
	for _, part := range parts {
		if _, err := s.installer.Write(part); err != nil {
			return errors.Join(err, s.close())
		}
	}
	return nil
}

func (s *staging) close() error {
	installer := s.installer
	if installer == nil {
		return nil
	}
	s.installer = nil
	return installer.Close()
}

func (t *target) start(source api.NodeID, minIndex uint64, done func(api.Position, error)) {
	if t.attempt != nil {
		t.callLater(func() { done(api.Position{}, ErrInProgress) })
		return
	}
	t.attempt = &attempt{
		request: request{source, minIndex, done}, previousMissingBytes: math.MaxInt64, silentSince: t.host.Now(),
	}
	t.advance()
}

// callLater calls callback inside the state machine, after the current call has returned.
func (t *target) callLater(callback func()) { t.host.Run(host.QueueRead, func() {}, callback) }

func (t *target) finishAttempt(applied api.Position, err error) {
	finished := t.attempt
	t.attempt = nil
	if err != nil {
		t.holders.nodes = 0 // Their pins do not continue this node's log.
		if !errors.Is(err, ErrCanceled) && !errors.Is(err, storage.ErrDiskFull) {
			t.stagedSourceDeadline = t.host.Now()
		}
		err = fmt.Errorf("rebuild from node %d: %w", finished.source, err)
	}
	t.callLater(func() { finished.done(applied, err) })
}

func (t *target) receive(from api.NodeID, m message) {
	switch {
	case m.kind == kindUnpinned:
		t.holders.nodes = t.holders.nodes.Without(from)
	case m.kind != kindPinned:
		t.receiveFromSource(from, m)
	case t.attempt == nil:
		t.holders.handlePinned(from, m.index, nil)
	default:
		t.holders.handlePinned(from, m.index, t.attempt.manifest)
	}
}

func (t *target) receiveFromSource(from api.NodeID, m message) {
	current := t.attempt
	if current == nil || current.source != from || current.isInstalling {
		return
	}
	switch hasManifest := current.manifest != nil; {
	case m.kind == kindPreparing && !hasManifest:
	case m.kind == kindManifest && !hasManifest && m.index <= t.lastDictionary && m.sequence <= t.stateVersion:
		manifest, err := decodeManifest(m.data)
		if err != nil || manifest.Applied.Index <= current.minIndex || manifest.ID == current.previousID {
			return
		}
		manifest.Source = from
		current.manifest = &manifest
		current.totalBytes = manifest.GetSize()
		current.releasedOffset = m.offset
		t.holders.addHolder(from)
		t.keepAliveTime = 0
	case m.kind == kindChunk && current.window != nil && m.id == current.manifest.ID:
		current.window.addChunk(m, t.host.Now())
	case m.kind == kindReleased && hasManifest && m.id == current.manifest.ID:
		t.renewAttempt(current)
		return
	default:
		return
	}
	current.silentSince = t.host.Now()
	t.advance()
}

// renewAttempt asks the same source for a new checkpoint, for as long as each has less to fetch than the one before.
func (t *target) renewAttempt(released *attempt) {
	var err error
	if released.shortage.byteCount > 0 {
		err = released.shortage.newError()
	} else if released.window == nil || released.initialMissingBytes >= released.previousMissingBytes {
		err = errors.New("the source no longer has the checkpoint, or no peer has the log that follows it")
	}
	if err != nil {
		for node := range t.holders.nodes.All() {
			t.holders.releaseHolder(node)
		}
		t.finishAttempt(api.Position{}, err)
		return
	}
	t.host.CountEvent("rebuild_renewed")
	t.attempt = &attempt{
		request: released.request, previousMissingBytes: released.initialMissingBytes,
		earlierStagedBytes: released.getStagedBytes(), previousID: released.manifest.ID, silentSince: t.host.Now(),
	}
}

func (t *target) advance() {
	current := t.attempt
	if current == nil && t.holders.nodes != 0 && t.host.Now() >= t.keepAliveTime {
		t.keepAliveTime = t.host.Now() + keepAliveInterval
		t.holders.renewSilentPins(t.getSilenceTimeout(t.installedBytes))
	}
	if current == nil || current.isInstalling {
		return
	}
	now := t.host.Now()
	if current.manifest != nil && now >= t.keepAliveTime {
		t.sendKeepAlive(current)
	}
	if current.window != nil {
		t.updateShortage(current, now)
	}
	isPaused := current.shortage.byteCount > 0
	if isPaused {
		// A source that gets no request releases its checkpoint after SessionTimeout, and then answers each keep-alive.
		current.silentSince = max(current.silentSince, min(now, current.shortage.startedAt+t.options.SessionTimeout))
	} else if current.manifest != nil && (current.window == nil || !current.window.isWaiting()) {
		current.silentSince = now
	}
	if now-current.silentSince >= t.getSilenceTimeout(current.getStagedBytes()) {
		t.finishAttempt(api.Position{}, ErrSourceSilent)
		return
	}
	if !isPaused {
		t.sendRequests(current, now)
	}
	if current.manifest != nil && !t.isStagingBusy {
		t.advanceStaging(current)
	}
}

func (t *target) sendKeepAlive(current *attempt) {
	t.keepAliveTime = t.host.Now() + keepAliveInterval
	t.holders.requestPins(current.manifest)
	keepAlive := message{kind: kindKeepAlive, id: current.manifest.ID}
	if current.window != nil {
		keepAlive.offset = min(current.window.getStagedOffset(), current.totalBytes)
	}
	t.sendMessage(current.source, keepAlive)
}

func (t *target) sendRequests(current *attempt, now host.Time) {
	if current.window != nil {
		for _, read := range current.window.listRequests(now) {
			read.id = current.manifest.ID
			t.sendMessage(current.source, read)
		}
	} else if current.manifest == nil && now >= current.nextOpenTime {
		current.nextOpenTime = now + retryInterval
		t.sendMessage(current.source, message{kind: kindOpen, id: current.previousID, index: current.minIndex})
	}
}

func (t *target) advanceStaging(current *attempt) {
	manifest := *current.manifest
	switch {
	case current.window == nil:
		t.runStaging(host.QueueBulk, func() error { return t.staging.open(t.store, manifest) }, func() {
			current.window = newWindow(&t.options, t.staging.installer.ListMissing(), t.host.Now())
			current.initialMissingBytes = current.window.missingBytes
			t.stagedSourceDeadline = 0
			if current.getStagedBytes() > 0 {
				t.host.CountEvent("rebuild_resumed")
			}
			t.host.Logger().Info("fetching checkpoint", "source", current.source, "applied", manifest.Applied,
				"bytes", current.totalBytes, "staged_bytes", current.getStagedBytes())
		})
	case current.window.getStagedOffset() < current.releasedOffset: // This node has lost staged files.
		t.renewAttempt(current)
	case current.window.missingBytes == 0 && t.holders.listHeard(t.options.SessionTimeout) == 0:
		// Without the log, the installed store would need a whole copy. Staged files need only the difference.
		t.renewAttempt(current)
	case current.window.missingBytes == 0:
		current.isInstalling = true
		t.sendKeepAlive(current)
		t.runStaging(host.QueueApply, func() error { return errors.Join(t.staging.installer.Commit(), t.staging.close()) },
			func() {
				t.host.CountEvent("rebuild_installed")
				t.installedBytes = current.totalBytes
				t.finishAttempt(manifest.Applied, nil)
			})
	default:
		if parts := current.window.listReady(); len(parts) > 0 {
			t.runStaging(host.QueueBulk, func() error { return t.staging.writeParts(parts) }, func() {
				current.window.markStaged(len(parts))
			})
		}
	}
}

// runStaging runs work and then, if it succeeded and the attempt has not ended, onSuccess.
func (t *target) runStaging(queue host.Queue, work func() error, onSuccess func()) {
	current := t.attempt
	t.isStagingBusy = true
	var err error
	t.host.Run(queue, func() { err = work() }, func() {
		t.isStagingBusy = false
		switch {
		case t.attempt != current:
		case err != nil:
			t.finishAttempt(api.Position{}, err)
		default:
			onSuccess()
		}
		t.advance()
	})
}
