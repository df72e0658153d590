package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// The archiver's own nodes can omit a member that retains the log, and include a node that has been removed. So a gap is
// decided by the members that a trimmed node names. That node has the leader's control state.

// memberFallback reads from members that are not among the archiver's own nodes.
type memberFallback struct {
	nodeSelector
	closers []func()
	// baseIndex is the index after which the log of an own node starts.
	baseIndex uint64
}

// readBatch returns an error that matches ErrGap if every data node has trimmed the requested frames.
func (a *Archiver) readBatch(ctx context.Context, request ReadRequest) (*batch, error) {
	if a.fallback != nil && request.After != nil && request.After.Index < a.fallback.baseIndex {
		if received, _, err := a.fallback.readBatch(ctx, a.clusterID, request); err == nil {
			return received, nil
		}
	}
	a.closeFallback()
	received, trimmed, err := a.nodes.readBatch(ctx, a.clusterID, request)
	if len(trimmed) == 0 {
		return received, err
	}
	isGap := len(trimmed) == len(a.nodes.nodes) // A node of release 0.5.0 names no members.
	if offset := slices.IndexFunc(trimmed, func(reply *batch) bool { return len(reply.Members) > 0 }); offset >= 0 &&
		a.ConnectMember != nil {
		if connectErr := a.openFallback(trimmed[offset], trimmed); connectErr != nil {
			return nil, errors.Join(err, connectErr)
		}
		received, others, fallbackErr := a.fallback.readBatch(ctx, a.clusterID, request)
		if received != nil {
			return received, nil
		}
		isGap, err = len(others) == len(a.fallback.nodes), errors.Join(err, fallbackErr)
		a.closeFallback()
	}
	if isGap {
		return nil, fmt.Errorf("%w: no node retains the log after %v; start an archive at a new location, "+
			"and then take a backup:\n%w", ErrGap, *request.After, err)
	}
	return nil, err
}

// openFallback connects to the members of reply that have sent none of trimmed.
func (a *Archiver) openFallback(reply *batch, trimmed []*batch) error {
	a.fallback = &memberFallback{baseIndex: reply.segment.After.Index}
	for _, member := range reply.Members {
		if slices.ContainsFunc(trimmed, func(other *batch) bool { return other.NodeName == member.Name }) {
			continue
		}
		runAdmin, closeNode, err := a.ConnectMember(member.ClientAddress)
		if err != nil {
			a.closeFallback()
			return err
		}
		a.fallback.nodes = append(a.fallback.nodes, Node{member.ClientAddress, runAdmin})
		a.fallback.closers = append(a.fallback.closers, closeNode)
	}
	return nil
}

func (a *Archiver) closeFallback() {
	if a.fallback != nil {
		for _, closeNode := range a.fallback.closers {
			closeNode()
		}
	}
	a.fallback = nil
}
