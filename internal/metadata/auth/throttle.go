package auth

import (
	"cmp"
	"context"
	"crypto/hmac"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/flow/fairshare"
)

// Wrong passwords must not delay other logins, even from the same address, where only the name tells them apart. So
// each name has its own queue, which a failure blocks for a while. All names share only the core that runs the slow
// hash, and few attempts need that: an unknown name is wrong, and so is any password but those that have been
// verified. Such an attempt takes as long as a hash, so that timing does not reveal which names exist.

const (
	// queueTimeout bounds the wait of one attempt.
	queueTimeout = 3 * time.Second
	// After a failure the name stays blocked for this multiple of the hash time, so the attempts on one name use
	// at most a quarter of a core.
	failurePenaltyFactor = 3
	maxFailurePenalty    = time.Second
	// typicalHashTime applies until a hash has been timed.
	typicalHashTime = 50 * time.Millisecond
)

type throttle struct {
	hashSlot fairshare.Queue
	// hashTime is the time.Duration of the last hash.
	hashTime atomic.Int64

	// mutex guards names and each referenceCount. names holds the queues that are in use.
	mutex sync.Mutex
	names map[string]*nameQueue
}

type nameQueue struct {
	fairshare.Queue
	referenceCount int
	// failedDigest belongs to the holder of the slot. Clients that share an outdated password need one hash in all.
	failedDigest []byte
}

func (t *throttle) getHashTime() time.Duration {
	return cmp.Or(time.Duration(t.hashTime.Load()), typicalHashTime)
}

// acquireName waits until no other attempt on name is running or being penalized.
func (t *throttle) acquireName(ctx context.Context, name string) (queue *nameQueue, release func(), err error) {
	t.mutex.Lock()
	queue = t.names[name]
	if queue == nil {
		queue = &nameQueue{Queue: fairshare.Queue{SlotCount: 1}}
		t.names[name] = queue
	}
	queue.referenceCount++
	t.mutex.Unlock()
	dropReference := func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		queue.referenceCount--
		if queue.referenceCount == 0 {
			delete(t.names, name)
		}
	}
	releaseSlot, err := queue.Acquire(ctx, fairshare.GetOwner(ctx))
	if err != nil {
		dropReference()
		return nil, nil, err
	}
	return queue, func() {
		releaseSlot()
		dropReference()
	}, nil
}

func (a *Authenticator) verifyInTurn(parent context.Context, current *attempt) error {
	ctx, cancel := context.WithTimeout(parent, queueTimeout)
	defer cancel()
	queue, release, err := a.throttle.acquireName(ctx, current.name)
	if err != nil {
		return errHashQueueTimeout
	}
	digest := a.computeFailureDigest(current)
	if hmac.Equal(queue.failedDigest, digest) {
		release()
		sleep.For(parent, a.throttle.getHashTime())
		return errInvalidCredentials
	}
	untested := a.checkCache(current)
	if len(untested) == 0 && current.matchedHash == "" {
		sleep.For(parent, a.throttle.getHashTime())
	}
	for ; len(untested) > 0 && current.matchedHash == "" && err == nil; untested = untested[1:] {
		err = a.runHash(ctx, current, untested[0])
	}
	if current.matchedHash != "" || err != nil {
		release()
		return err
	}
	queue.failedDigest = digest
	time.AfterFunc(min(failurePenaltyFactor*a.throttle.getHashTime(), maxFailurePenalty), release)
	return errInvalidCredentials
}

// runHash runs one slow hash at a time, so that logins do not delay commits.
func (a *Authenticator) runHash(ctx context.Context, current *attempt, hash string) error {
	release, err := a.throttle.hashSlot.Acquire(ctx, fairshare.GetOwner(ctx))
	if err != nil {
		return errHashQueueTimeout
	}
	defer release()
	start := time.Now()
	isValid := a.verify(hash, current.password)
	if len(current.password) <= MaxPasswordBytes {
		a.throttle.hashTime.Store(int64(time.Since(start)))
	}
	if isValid {
		a.addVerified(current, hash)
		current.matchedHash = hash
	}
	return nil
}
