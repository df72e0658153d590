package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/storage"
)

const (
	// nodeTimeout is how long a node may take to answer, or to apply what the leader has logged, before others are asked.
	nodeTimeout = 2 * time.Second
	// catalogTimeout is how long a silent node can delay the archive while the archiver looks for missed catalogs. It is
	// below drainTimeout.
	catalogTimeout = 3 * time.Second
	// readTimeout bounds the transfer of one batch.
	readTimeout = 30 * time.Second
)

// AdminFunc runs an ADMIN operation and returns its reply.
type AdminFunc func(ctx context.Context, operation string, argument any) ([]byte, error)

// Node is a data node, or a router, from which an archiver can read.
type Node struct {
	Address  string
	RunAdmin AdminFunc
}

func (n Node) readBatch(ctx context.Context, clusterID string, request ReadRequest) (*batch, error) {
	reply, err := n.RunAdmin(ctx, api.AdminArchiveRead, request)
	if err != nil {
		return nil, err
	}
	received, err := decodeBatch(reply)
	switch {
	case err != nil:
		return nil, fmt.Errorf("invalid reply to %s: %w", api.AdminArchiveRead, err)
	case received.segment.ClusterID != clusterID:
		return nil, fmt.Errorf("the node is of cluster %s, expected %s", received.segment.ClusterID, clusterID)
	case request.After != nil && received.segment.After != *request.After:
		return nil, &trimmedError{received}
	}
	return received, nil
}

// trimmedError is the answer of a node whose log starts after the requested position.
type trimmedError struct{ reply *batch }

func (e *trimmedError) Error() string {
	return fmt.Sprintf("%v: the node's log starts after %v", storage.ErrTrimmed, e.reply.segment.After)
}

// nodeSelector reads from one node until it fails or lags.
type nodeSelector struct {
	// nodes starts with the current node. One that fails or lags moves to the end.
	nodes []Node
	// The current node must apply markedIndex, a position of the leader, within nodeTimeout of markedAt.
	markedIndex uint64
	markedAt    time.Time
}

type nodeReply struct {
	offset int
	batch  *batch
	err    error
}

// readBatch returns the first answer. It asks the next node whenever one fails, and all of them after nodeTimeout.
// After a failure, trimmed holds the replies of the nodes that have trimmed the requested frames. The error matches
// ErrOtherCluster if a node has another history.
func (s *nodeSelector) readBatch(
	ctx context.Context, clusterID string, request ReadRequest,
) (_ *batch, trimmed []*batch, _ error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	replies, askedCount := make(chan nodeReply, len(s.nodes)), 0
	askNodes := func(count int) {
		for end := min(askedCount+count, len(s.nodes)); askedCount < end; askedCount++ {
			offset, node := askedCount, s.nodes[askedCount]
			go func() {
				received, err := node.readBatch(ctx, clusterID, request)
				replies <- nodeReply{offset, received, err}
			}()
		}
	}
	askNodes(1)
	timeouts := time.Tick(nodeTimeout)
	var failures []error
	for len(failures) < len(s.nodes) {
		select {
		case <-timeouts:
			if askedCount == len(s.nodes) && len(failures) > len(trimmed) {
				// A silent node must not delay the next attempt at one that has refused.
				time.AfterFunc(nodeTimeout, cancel)
			}
			askNodes(len(s.nodes))
		case reply := <-replies:
			if reply.err == nil {
				s.selectNode(reply)
				return reply.batch, nil, nil
			}
			if answer, isTrimmed := errors.AsType[*trimmedError](reply.err); isTrimmed {
				trimmed = append(trimmed, answer.reply)
			}
			failures = append(failures, fmt.Errorf("%s: %w", s.nodes[reply.offset].Address, reply.err))
			askNodes(1)
		}
	}
	err := errors.Join(failures...)
	if slices.ContainsFunc(failures, isOtherHistory) {
		return nil, nil, newDivergenceError(err)
	}
	return nil, trimmed, err
}

// selectNode continues with the node of reply, unless that lags the leader.
func (s *nodeSelector) selectNode(reply nodeReply) {
	switch nodes, offset := s.nodes, reply.offset; {
	case offset > 0:
		s.nodes = slices.Concat(nodes[offset:offset+1], nodes[1:offset], nodes[offset+1:], nodes[:1])
	case reply.batch.AppliedIndex >= s.markedIndex:
	case time.Since(s.markedAt) < nodeTimeout:
		return
	default:
		s.nodes = slices.Concat(nodes[1:], nodes[:1])
	}
	s.markedIndex = reply.batch.LeaderIndex
	s.markedAt = time.Now()
}
