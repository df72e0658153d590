package rebuild

import (
	"errors"
	"fmt"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/storage"
)

// keepAliveInterval is the period of kindKeepAlive and kindInstalled messages.
const keepAliveInterval = 500 * time.Millisecond

// target fetches and installs checkpoints.
type target struct {
	*environment
	attempt *attempt // nil while idle.
	// staging outlives a failed attempt, so that the next one resumes at the same byte.
	staging staging
	// isStagingBusy means that work, possibly of an earlier attempt, owns staging.
	isStagingBusy bool
	// catchUp is set from an install until its source stops pinning the log.
	catchUp       *catchUp
	keepAliveTime host.Time
}

// attempt is one call of Transfer.Start.
type attempt struct {
	source   api.NodeID
	minIndex uint64
	done     func(api.Position, error)

	manifest     *storage.Manifest // nil until received.
	window       *window           // nil until staging is ready for manifest.
	isInstalling bool
	nextOpenTime host.Time
	// silentSince is when the source last sent a message, or when none was last expected.
	silentSince host.Time
}

type catchUp struct {
	source api.NodeID
	id     uint64
}

// staging is the open installer, if any. Its methods block.
type staging struct {
	source    api.NodeID
	id        uint64
	installer storage.Installer
}

func (s *staging) open(store storage.Store, source api.NodeID, manifest storage.Manifest) error {
	if s.installer != nil && s.source == source && s.id == manifest.ID {
		return nil
	}
	if err := s.close(); err != nil {
		return err
	}
	installer, err := store.BeginInstall(manifest)
	*s = staging{source, manifest.ID, installer}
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
	t.attempt, t.catchUp = &attempt{source: source, minIndex: minIndex, done: done, silentSince: t.host.Now()}, nil
	t.advance()
}

// callLater calls callback inside the state machine, after the current call has returned.
func (t *target) callLater(callback func()) { t.host.Run(host.QueueRead, func() {}, callback) }

func (t *target) finishAttempt(applied api.Position, err error) {
	finished := t.attempt
	t.attempt = nil
	if err != nil {
		err = fmt.Errorf("rebuild from node %d: %w", finished.source, err)
	}
	t.callLater(func() { finished.done(applied, err) })
}

func (t *target) receive(from api.NodeID, m message) {
	if m.kind == kindReleased && t.catchUp != nil && *t.catchUp == (catchUp{from, m.id}) {
		t.catchUp = nil
	}
	current := t.attempt
	if current == nil || current.source != from || current.isInstalling {
		return
	}
	switch hasManifest := current.manifest != nil; {
	case m.kind == kindPreparing && !hasManifest:
	case m.kind == kindManifest && !hasManifest && m.index <= t.lastDictionary && m.sequence <= t.stateVersion:
		manifest, err := decodeManifest(m.data)
		if err != nil || manifest.Applied.Index <= current.minIndex {
			return
		}
		current.manifest = &manifest
	case m.kind == kindChunk && current.window != nil && m.id == current.manifest.ID:
		current.window.addChunk(m, t.host.Now())
	case m.kind == kindReleased && hasManifest && m.id == current.manifest.ID:
		t.finishAttempt(api.Position{}, errors.New("the source no longer has the checkpoint"))
		return
	default:
		return
	}
	current.silentSince = t.host.Now()
	t.advance()
}

func (t *target) advance() {
	if t.attempt == nil && t.catchUp == nil {
		return
	}
	now, current := t.host.Now(), t.attempt
	t.sendKeepAlive(now)
	if current == nil || current.isInstalling {
		return
	}
	if current.manifest != nil && (current.window == nil || !current.window.isWaiting()) {
		current.silentSince = now
	}
	if now-current.silentSince >= t.options.SilenceTimeout {
		t.finishAttempt(api.Position{}, ErrSourceSilent)
		return
	}
	t.sendRequests(current, now)
	if current.manifest != nil && !t.isStagingBusy {
		t.advanceStaging(current)
	}
}

func (t *target) sendKeepAlive(now host.Time) {
	if now < t.keepAliveTime {
		return
	}
	t.keepAliveTime = now + keepAliveInterval
	if t.catchUp != nil {
		t.sendMessage(t.catchUp.source, message{kind: kindInstalled, id: t.catchUp.id, index: t.store.GetApplied().Index})
	} else if t.attempt.manifest != nil {
		t.sendMessage(t.attempt.source, message{kind: kindKeepAlive, id: t.attempt.manifest.ID})
	}
}

func (t *target) sendRequests(current *attempt, now host.Time) {
	if current.window != nil {
		for _, request := range current.window.listRequests(now) {
			request.id = current.manifest.ID
			t.sendMessage(current.source, request)
		}
	} else if current.manifest == nil && now >= current.nextOpenTime {
		current.nextOpenTime = now + retryInterval
		t.sendMessage(current.source, message{kind: kindOpen, index: current.minIndex})
	}
}

func (t *target) advanceStaging(current *attempt) {
	manifest := *current.manifest
	switch {
	case current.window == nil:
		t.runStaging(host.QueueBulk, func() error { return t.staging.open(t.store, current.source, manifest) }, func() {
			offset := t.staging.installer.GetOffset()
			current.window = newWindow(&t.options, offset, manifest.GetSize(), t.host.Now())
			if offset > 0 {
				t.host.CountEvent("rebuild_resumed")
			}
			t.host.Logger().Info("fetching checkpoint", "source", current.source, "applied", manifest.Applied,
				"bytes", current.window.size, "staged_bytes", offset)
		})
	case current.window.stagedOffset == current.window.size:
		current.isInstalling = true
		t.runStaging(host.QueueApply, func() error { return errors.Join(t.staging.installer.Commit(), t.staging.close()) }, func() {
			t.host.CountEvent("rebuild_installed")
			t.catchUp, t.keepAliveTime = &catchUp{current.source, manifest.ID}, 0
			t.finishAttempt(manifest.Applied, nil)
		})
	default:
		if parts := current.window.listReady(); len(parts) > 0 {
			t.runStaging(host.QueueBulk, func() error { return t.staging.writeParts(parts) }, func() { current.window.markStaged(len(parts)) })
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
