package cursor

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
)

// A fetch may block or carry a large page, so its duration says nothing about its node. That node is probed every
// probeInterval instead, and the others are asked once a probe has taken as long.
const probeInterval = 250 * time.Millisecond

// FetchPage calls fetch, one call at a time, with the address of a node that can serve the cursor. It starts with
// lastAddress, which holds nil or the result of the last search. If no node is found, it returns the failure of
// FindNode. Otherwise err is the result of the last call of fetch. As for Probe, a reply's error is an *api.Error.
func (s Search) FetchPage(
	ctx context.Context, lastAddress *atomic.Pointer[string], fetch func(ctx context.Context, address string) error,
) (failure *api.Error, err error) {
	var silentAddresses []string
	address := lastAddress.Load()
	for isFromSearch := false; ; isFromSearch = true {
		if address == nil {
			found, failure := s.FindNode(ctx)
			if failure != nil {
				return failure, nil
			}
			address, isFromSearch = &found, true
			lastAddress.Store(address)
		}
		var replacement string
		fetchContext, cancel := context.WithCancel(ctx)
		watched := make(chan struct{})
		go func() {
			defer close(watched)
			defer cancel()
			replacement, failure = s.watchNode(fetchContext, *address, silentAddresses)
		}()
		err = fetch(fetchContext, *address)
		cancel()
		<-watched
		switch {
		case err == nil || ctx.Err() != nil:
			return nil, err
		case replacement != "":
			silentAddresses = append(silentAddresses, *address)
			address = &replacement
			lastAddress.Store(address)
		case failure != nil || (isFromSearch && !IsTrimmed(err)):
			lastAddress.CompareAndSwap(address, nil)
			return failure, err
		default:
			if IsTrimmed(err) {
				s = s.excludeNode(*address, err)
			}
			lastAddress.CompareAndSwap(address, nil)
			address = nil
		}
	}
}

// excludeNode returns a Search whose probe of failedAddress fails with err. A node may answer a probe, and yet lack the rest
// of the page: it trims its log meanwhile, or it runs release 0.5.0, and its archive ends before its log starts.
func (s Search) excludeNode(failedAddress string, err error) Search {
	probe := s.Probe
	s.Probe = func(ctx context.Context, address string) error {
		if address == failedAddress {
			return err
		}
		return probe(ctx, address)
	}
	return s
}

// watchNode returns once the node at address is silent while another, which is not among excluded, serves the cursor.
// It returns a failure if no node does, and neither when ctx ends.
func (s Search) watchNode(ctx context.Context, address string, excluded []string) (string, *api.Error) {
	for sleep.For(ctx, probeInterval) {
		probeContext, cancel := context.WithTimeout(ctx, probeInterval)
		_ = s.Probe(probeContext, address) // The fetch gets any error too.
		isSilent := probeContext.Err() != nil
		cancel()
		if !isSilent || ctx.Err() != nil {
			continue
		}
		found, failure := s.FindNode(ctx)
		if ctx.Err() == nil && (failure != nil || (found != address && !slices.Contains(excluded, found))) {
			return found, failure
		}
	}
	return "", nil
}
