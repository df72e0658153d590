// Package cursor finds a node that can serve a cursor of the change feed. Each node serves its own log, which starts
// later than its peers' after a rebuild. The router and the Go client share this search, and a node its errors.
package cursor

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/api"
)

// SearchTimeout is how long a search waits for a silent node. It exceeds a node's wait for a leader.
const SearchTimeout = 5 * time.Second

const (
	behindPrefix  = "this node is behind position "
	trimmedMarker = " are no longer retained: this node's log starts after "
)

// NewBehindError returns the refusal of a node that has not applied position.
func NewBehindError(position, applied api.Position) *api.Error {
	return api.Errorf(api.CodeRefused, behindPrefix+"%v: it has applied the log up to %v", position, applied)
}

// IsBehind reports whether err has the text of a NewBehindError.
func IsBehind(err error) bool { return err != nil && strings.Contains(err.Error(), behindPrefix) }

// NewTrimmedError returns the error of a node whose log starts after base, which follows position.
func NewTrimmedError(position, base api.Position) *api.Error {
	return api.Errorf(api.CodeErr, "the writes after position %v"+trimmedMarker+"%v; try another node", position, base)
}

// IsTrimmed reports whether err has the text of a NewTrimmedError.
func IsTrimmed(err error) bool {
	_, isTrimmed := parseBase(err)
	return isTrimmed
}

func parseBase(err error) (base api.Position, isTrimmed bool) {
	if err == nil {
		return base, false
	}
	_, suffix, _ := strings.Cut(err.Error(), trimmedMarker)
	text, _, _ := strings.Cut(suffix, ";")
	base, err = api.ParsePosition(text)
	return base, err == nil
}

// Search describes the nodes that may serve a cursor.
type Search struct {
	After api.Position
	// Members holds the client addresses of all data nodes. Seeds holds the addresses that the caller was given, which
	// may be all that it can reach.
	Members, Seeds []string
	// Probe asks one node for a change after After. Its calls are concurrent.
	Probe func(ctx context.Context, address string) error
}

// FindNode returns the first address whose probe succeeds. Its error is an ERR only if every member lacks the cursor.
func (s Search) FindNode(ctx context.Context) (string, *api.Error) {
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
	isUndecided := func(address string) bool { return !IsTrimmed(failures[address]) }
	seeds := slices.Compact(slices.Sorted(slices.Values(s.Seeds)))
	haveSeedsDecided := len(seeds) >= len(s.Members) && !slices.ContainsFunc(seeds, isUndecided)
	// The seeds stand for the members only if no member answers at its own address, as behind address translation.
	isTranslated := haveSeedsDecided && !slices.ContainsFunc(s.Members, func(address string) bool {
		return IsTrimmed(failures[address])
	})
	prefix := fmt.Sprintf("the writes after position %v are no longer retained", s.After)
	if len(s.Members) == 0 {
		return api.Errorf(api.CodeRefused, "%s by any node that has answered, and the other nodes are unknown", prefix)
	}
	if index := slices.IndexFunc(s.Members, isUndecided); index >= 0 && !isTranslated {
		return api.Errorf(api.CodeRefused, "%s by any node that has answered, but %s may retain them: %v",
			prefix, s.Members[index], failures[s.Members[index]])
	}
	var oldest api.Position
	for _, err := range failures {
		if base, isTrimmed := parseBase(err); isTrimmed && (oldest.Index == 0 || base.Index < oldest.Index) {
			oldest = base
		}
	}
	return api.Errorf(api.CodeErr,
		"%s by any node: the longest log starts after %v; reload the tables and resume from 0:0", prefix, oldest)
}
