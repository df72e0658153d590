// Package clusterpin keeps a client or a router with one cluster. An address proves nothing, since a node of another
// cluster may start on it, and nor does a certificate, since clusters may share an authority. So the first command of
// every connection asks for the cluster's ID, and nothing else is sent, not even a password, unless that matches.
// See journal/cluster-pinning.md.
package clusterpin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tervola/quorate/internal/codec/resp"
)

const (
	// CommandName needs no authentication. Its reply is the cluster's ID.
	CommandName = "CLUSTERID"
	// UnstatedID stands for the cluster of a node that lacks the command.
	UnstatedID = "unstated (release 0.2.0 or earlier)"
	// seedTimeout is what a silent seed adds to the first connection.
	seedTimeout = 500 * time.Millisecond
)

var (
	// ErrOtherCluster is wrapped by the error for a node outside the pinned cluster.
	ErrOtherCluster = errors.New("the node belongs to another cluster")
	// ErrMixedSeeds is wrapped by the error for seeds that name several clusters.
	ErrMixedSeeds = errors.New("the addresses belong to different clusters")
)

// FetchFunc sends CommandName on a new connection, and returns the result of DecodeReply. It returns when ctx ends.
type FetchFunc func(ctx context.Context, address string) (id string, err error)

// Pin holds the ID of the one cluster that its owner uses. It is safe for concurrent use.
type Pin struct {
	seeds   []string
	fetchID FetchFunc
	// id is never nil. It changes only from "" or UnstatedID, so a client outlasts its cluster's upgrade.
	id      atomic.Pointer[string]
	lookups singleflight.Group

	mutex sync.Mutex
	// answers holds the last ID of each address. A failure removes none, or the outage of one of two clusters would
	// select the other.
	answers map[string]string
}

// New returns a Pin for expectedID. If that is empty, the first connection pins the cluster on which the seeds agree.
func New(expectedID string, seeds []string, fetchID FetchFunc) *Pin {
	p := &Pin{seeds: seeds, fetchID: fetchID, answers: map[string]string{}}
	p.id.Store(&expectedID)
	return p
}

// GetID returns "" while no cluster is pinned.
func (p *Pin) GetID() string { return *p.id.Load() }

// DecodeReply returns the ID in a reply to CommandName. ok is false for an error that says nothing about the cluster.
func DecodeReply(reply resp.Value) (id string, ok bool) {
	text := reply.GetText()
	if reply.Type != resp.TypeError && text != "" {
		return text, true
	}
	isUnsupported := strings.HasPrefix(text, "NOAUTH") || strings.HasPrefix(text, "ERR unknown command")
	return UnstatedID, isUnsupported || reply.Type != resp.TypeError
}

// CheckNode returns nil if the connection to address, whose node has answered with id, may be used.
func (p *Pin) CheckNode(ctx context.Context, address, id string) error {
	if pinned := p.GetID(); pinned != id && !isFinal(pinned) {
		p.recordAnswer(address, id)
		select {
		case result := <-p.lookups.DoChan("", func() (any, error) { return nil, p.pinCluster(ctx, address) }):
			if result.Err != nil {
				return result.Err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return checkID(id, p.GetID())
}

// CheckReply returns nil if reply, to CommandName, names expectedID. It serves a caller that has no Pin.
func CheckReply(reply resp.Value, expectedID string) error {
	id, ok := DecodeReply(reply)
	if !ok {
		return fmt.Errorf("%s has failed: %q", CommandName, reply.Bytes)
	}
	return checkID(id, expectedID)
}

func checkID(id, expectedID string) error {
	if id != expectedID {
		return fmt.Errorf("%w: its cluster ID is %.64q, expected %.64q", ErrOtherCluster, id, expectedID)
	}
	return nil
}

func isFinal(id string) bool { return id != "" && id != UnstatedID }

func (p *Pin) recordAnswer(address, id string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.answers[address] = id
}

func (p *Pin) forgetUnstatedAnswers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maps.DeleteFunc(p.answers, func(_, id string) bool { return id == UnstatedID })
}

// pinCluster asks every seed but answeredAddress. It serves several callers, so it outlasts ctx.
func (p *Pin) pinCluster(ctx context.Context, answeredAddress string) error {
	if isFinal(p.GetID()) {
		return nil
	}
	isUpgrade := p.GetID() == UnstatedID
	if isUpgrade {
		p.forgetUnstatedAnswers()
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), seedTimeout)
	defer cancel()
	var fetches sync.WaitGroup
	for _, address := range p.seeds {
		if address == answeredAddress {
			continue
		}
		fetches.Go(func() {
			id, err := p.fetchID(ctx, address)
			if err == nil {
				p.recordAnswer(address, id)
			}
		})
	}
	fetches.Wait()

	p.mutex.Lock()
	defer p.mutex.Unlock()
	ids := slices.Compact(slices.Sorted(maps.Values(p.answers)))
	if isUpgrade && slices.Contains(ids, UnstatedID) {
		// An upgrade stops every node first. The pinned cluster still runs, so the stated IDs belong to others.
		clear(p.answers)
		return nil
	}
	if len(ids) > 1 {
		return p.newMixedSeedsError(ids)
	}
	if len(ids) == 1 {
		p.id.Store(&ids[0])
	}
	return nil
}

// newMixedSeedsError requires p.mutex.
func (p *Pin) newMixedSeedsError(ids []string) error {
	var clusters []string
	for _, id := range ids {
		addresses := slices.DeleteFunc(slices.Sorted(maps.Keys(p.answers)), func(address string) bool {
			return p.answers[address] != id
		})
		clusters = append(clusters, fmt.Sprintf("%.64q at %s", id, strings.Join(addresses, ",")))
	}
	return fmt.Errorf("%w: %s; correct them, or give the expected cluster ID", ErrMixedSeeds,
		strings.Join(clusters, " and "))
}
