// Package cursor finds a node that can serve a cursor of the change feed. Each node serves its own log, which starts
// later than its peers' after a rebuild. The router and the Go client share this search, and a node its errors.
package cursor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
)

// SearchTimeout is how long a search waits for a silent node. It exceeds a node's wait for a leader.
const SearchTimeout = 5 * time.Second

// The remedies for a cursor that cannot be resumed. 0:0 is none: it depends on the node, and never fails.
const (
	ReloadAdvice = "reload the tables, and resume from the `next` of a CHANGES $ that precedes the reload"
	// ConsumerReloadAdvice is for a named consumer.
	ConsumerReloadAdvice = "drop the consumer, create it again at $, and then reload the tables"
)

const positionPrefix = "the writes after position "

// NewBehindError returns the refusal of a node that has not applied position.
func NewBehindError(position, applied api.Position) *api.Error {
	return api.Errorf(api.CodeRefused, "this node is behind position %v: it has applied the log up to %v",
		position, applied).WithReason(api.ErrorCursorAhead)
}

// IsBehind reports whether err is from NewBehindError.
func IsBehind(err error) bool { return api.GetErrorReason(err) == api.ErrorCursorAhead }

// NewTrimmedError returns the error of a node whose log starts after base, which follows position.
func NewTrimmedError(position, base api.Position) *api.Error {
	err := api.Errorf(api.CodeErr,
		positionPrefix+"%v are no longer retained: this node's log starts after %v; try another node", position, base)
	err.Reason = api.ErrorCursorTrimmed
	err.LogBase = base
	return err
}

// NewArchiveError returns the refusal of a node whose log starts after position, and whose archive fails with cause.
func NewArchiveError(position api.Position, cause error) *api.Error {
	return api.Errorf(api.CodeRefused, positionPrefix+"%v are not in this node's log, and it cannot read the archive: %v",
		position, cause).WithReason(api.ErrorArchiveFailed)
}

// NewReadError returns the refusal of a node that cannot read its own log after position. It has the reason of
// NewArchiveError, on which every release asks the other nodes.
func NewReadError(position api.Position) *api.Error {
	return api.Errorf(api.CodeRefused, positionPrefix+"%v cannot be read from this node's disk", position).
		WithReason(api.ErrorArchiveFailed)
}

// IsTrimmed reports whether err is from NewTrimmedError, NewArchiveError or NewReadError.
func IsTrimmed(err error) bool {
	return isGone(err) || api.GetErrorReason(err) == api.ErrorArchiveFailed
}

// isGone reports whether err is from NewTrimmedError.
func isGone(err error) bool { return api.GetErrorReason(err) == api.ErrorCursorTrimmed }

// Search describes the nodes that may serve a cursor.
type Search struct {
	// After is the position after which the changes start. Consumer, unless empty, names a cursor that the cluster keeps.
	After    api.Position
	Consumer string
	// Members holds the client addresses of all data nodes. Seeds holds the addresses that the caller was given, which
	// may be all that it can reach.
	Members, Seeds []string
	// ListMembers, unless nil, supplies Members once they are needed.
	ListMembers func(ctx context.Context) []string
	// Probe asks one node for a change after After. Its calls are concurrent. A reply's error is an *api.Error.
	Probe func(ctx context.Context, address string) error
}

// FindNode returns the first address whose probe succeeds. Its error is an ERR only if every member lacks the cursor.
func (s Search) FindNode(ctx context.Context) (string, *api.Error) {
	if s.ListMembers != nil {
		s.Members = s.ListMembers(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, SearchTimeout)
	defer cancel()
	type result struct {
		address string
		err     error
	}
	addresses := slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.Members, s.Seeds))))
	results := make(chan result, len(addresses))
	for _, address := range addresses {
		go func() { results <- result{address, s.Probe(ctx, address)} }()
	}
	failures := map[string]error{}
	for range addresses {
		received := <-results
		if received.err == nil {
			return received.address, nil
		}
		failures[received.address] = received.err
	}
	return "", s.explainFailures(failures)
}

func (s Search) explainFailures(failures map[string]error) *api.Error {
	isUndecided := func(address string) bool { return !isGone(failures[address]) }
	seeds := slices.Compact(slices.Sorted(slices.Values(s.Seeds)))
	haveSeedsDecided := len(seeds) >= len(s.Members) && !slices.ContainsFunc(seeds, isUndecided)
	// The seeds stand for the members only if no member answers at its own address, as behind address translation.
	isTranslated := haveSeedsDecided && !slices.ContainsFunc(s.Members, func(address string) bool {
		return IsTrimmed(failures[address])
	})
	prefix := fmt.Sprintf(positionPrefix+"%v are no longer retained", s.After)
	if s.Consumer != "" {
		prefix = fmt.Sprintf("the writes after the cursor of consumer %q are no longer retained", s.Consumer)
	}
	if len(s.Members) == 0 {
		return api.Errorf(api.CodeRefused, "%s by any node that has answered, and the other nodes are unknown", prefix)
	}
	if index := slices.IndexFunc(s.Members, isUndecided); index >= 0 && !isTranslated {
		return api.Errorf(api.CodeRefused, "%s by any node that has answered, but %s may retain them: %v",
			prefix, s.Members[index], failures[s.Members[index]])
	}
	var oldest api.Position
	for _, err := range failures {
		if failure, _ := errors.AsType[*api.Error](err); isGone(err) &&
			(oldest.Index == 0 || failure.LogBase.Index < oldest.Index) {
			oldest = failure.LogBase
		}
	}
	remedy := ReloadAdvice
	if s.Consumer != "" {
		remedy = ConsumerReloadAdvice
	}
	return api.Errorf(api.CodeErr, "%s by any node: the longest log starts after %v; %s", prefix, oldest, remedy).
		WithReason(api.ErrorCursorExpired)
}
