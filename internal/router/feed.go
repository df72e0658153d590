package router

import (
	"context"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/feed/cursor"
	"github.com/tervola/quorate/internal/frontend/service"
)

// Consumers block in the router, not at a node. A consumer fetches its page without BLOCK, in one of its user's slots.
// If the page is empty, it joins the watch of its user, table and partition; see watch.go. So the connections, the unread replies
// and the commands that a move repeats follow the number of slots and tables, and not that of the consumers.

const (
	fetchSlotCount, userFetchSlotCount = 256, 32
	// A consumer that is far behind holds its slot for much longer, so it has slots and turns of its own. There are as
	// many slots again for named consumers that resume without a position: any of them may be far behind, or at the end.
	backlogSlotCount, userBacklogSlotCount = 128, 16
	// discardSlotCount bounds the large pages that are being read for a watch or a search.
	discardSlotCount, userDiscardSlotCount = 4, 2
	// sharedReplyTimeout is how long a node may be silent beyond the BLOCK of a command that consumers share. It exceeds the
	// node's wait for a leader. A consumer's own fetch ends with its client, and may wait much longer for its turn at the node.
	sharedReplyTimeout = 5 * time.Second
)

// feed reads the change feed from the nodes.
type feed struct {
	router                                              *Router
	fetchQueue, backlogQueue, resumeQueue, discardQueue *fairshare.UserQueue
	watches                                             watchSet
	acknowledgements                                    acknowledgementSet
	// fallbackAddress is the result of the last search, or nil.
	fallbackAddress atomic.Pointer[string]
}

func newFeed(r *Router) *feed {
	return &feed{
		router: r, fetchQueue: fairshare.NewUserQueue(fetchSlotCount, userFetchSlotCount),
		backlogQueue: fairshare.NewUserQueue(backlogSlotCount, userBacklogSlotCount),
		resumeQueue:  fairshare.NewUserQueue(backlogSlotCount, userBacklogSlotCount),
		discardQueue: fairshare.NewUserQueue(discardSlotCount, userDiscardSlotCount),
		watches:      watchSet{bufferBudget: fairshare.Budget{Limit: watchBufferBytes, HeadroomDivisor: headroomDivisor}},
	}
}

// ReadChanges implements service.Commands.
func (f *feed) ReadChanges(ctx context.Context, request api.ChangesRequest) (api.ChangesPage, error) {
	l := f.router.getIdentityLogin(service.GetIdentity(ctx))
	if l == nil {
		return api.ChangesPage{}, errRevoked
	}
	if request.PartitionMask != 0 {
		return api.ChangesPage{}, api.Errorf(api.CodeErr, "a router does not accept MASK; send one command for each partition")
	}
	blockContext, cancel := context.WithTimeout(ctx, request.Block)
	defer cancel()
	defer context.AfterFunc(f.router.server.GetBlockContext(ctx), cancel)() // The consumer gets an empty page.
	key := watchKey{l, request.Table, request.Partition}
	mayJoinAtOnce := !request.StartsNow && request.Block >= minUnfetchedBlock
	if mayJoinAtOnce && request.Consumer != "" && request.Partition.Count > 0 && f.watches.coversCursor(key, request.After) {
		isSaved, err := f.saveCursor(ctx, key, request.Consumer, request.After)
		if err != nil {
			return api.ChangesPage{}, err
		}
		if isSaved {
			request.Consumer = ""
		}
	}
	var joined *changeWait
	if mayJoinAtOnce && request.Consumer == "" {
		joined = f.joinWatch(key, request.After, false)
	}
	for ; ; joined = nil {
		if joined == nil {
			page, err := f.fetchInSlot(ctx, l, request)
			// A page that is not full may still end far behind, and a watch there would delay its group.
			isAtEnd := err == nil && !f.router.pool.isBacklog(page.Next)
			if isAtEnd {
				f.watches.recordEndCursor(key, &request, &page)
			}
			// Only a node can resolve $ and a name to a cursor.
			mayRepeat := cursor.IsBehind(err) && !request.StartsNow && request.Consumer == ""
			if len(page.Changes) > 0 || blockContext.Err() != nil || (err != nil && !mayRepeat) {
				return page, err
			}
			fairshare.GetTurn(ctx).Release()
			if err == nil {
				request.After, request.StartsNow, request.Consumer = page.Next, false, ""
			}
			if isAtEnd {
				joined = f.joinWatch(key, request.After, true)
			}
		}
		if joined == nil {
			sleep.For(blockContext, retryInterval) // The cursor is far behind, or the node has yet to apply it or the watch's start.
			continue
		}
		page, err := f.watches.waitForPage(blockContext, joined, request)
		if len(page.Changes) > 0 || blockContext.Err() != nil || err != nil {
			return page, err
		}
		request.After = page.Next
	}
}

func (f *feed) chooseQueue(request *api.ChangesRequest) *fairshare.UserQueue {
	switch {
	case request.Consumer != "" && request.After == api.Position{}:
		return f.resumeQueue
	case !request.StartsNow && f.router.pool.isBacklog(request.After):
		return f.backlogQueue
	default:
		return f.fetchQueue
	}
}

// fetchInSlot ignores request.Block.
func (f *feed) fetchInSlot(ctx context.Context, l *login, request api.ChangesRequest) (api.ChangesPage, error) {
	queue := f.chooseQueue(&request)
	fairshare.GetTurn(ctx).IsBacklog = queue != f.fetchQueue
	release, err := l.acquireRelaySlot(ctx, queue)
	if err != nil {
		return api.ChangesPage{}, err
	}
	defer release()
	request.Block = 0
	return f.fetchPage(ctx, l, request)
}

// fetchPage asks the request's standby if it has one, then the pool's active node, and then one that can serve the cursor.
func (f *feed) fetchPage(ctx context.Context, l *login, request api.ChangesRequest) (api.ChangesPage, error) {
	if standby := f.router.pool.chooseFeedStandby(&request); standby != nil {
		page, err := l.relayToStandby(ctx, standby, request)
		if !isTransient(err) && !cursor.IsTrimmed(err) {
			return page, err
		}
		fairshare.GetTurn(ctx).Release()
	}
	page, activeErr := l.relayChanges(ctx, "", request)
	if !cursor.IsTrimmed(activeErr) && !cursor.IsBehind(activeErr) {
		return page, activeErr
	}
	search := cursor.Search{After: request.After, Consumer: request.Consumer, Members: f.router.addresses.listMembers()}
	search.Seeds = f.router.addresses.seeds
	probe := request
	probe.Limit = 1
	probe.Block = 0
	search.Probe = func(ctx context.Context, address string) error {
		ctx, turn := fairshare.WithTurn(ctx, f.discardQueue)
		defer turn.Release()
		_, err := l.relayChanges(ctx, address, probe)
		return err
	}
	failure, err := search.FetchPage(ctx, &f.fallbackAddress, func(ctx context.Context, address string) (err error) {
		if page, err = l.relayChanges(ctx, address, request); err != nil {
			fairshare.GetTurn(ctx).Release()
		}
		return err
	})
	switch {
	case failure == nil:
		return page, err
	case cursor.IsBehind(activeErr):
		return page, activeErr
	default:
		return page, failure
	}
}

// relayChanges sends request to the node at address, or to the active one if that is empty.
func (l *login) relayChanges(ctx context.Context, address string, request api.ChangesRequest) (api.ChangesPage, error) {
	command := newChangesCommand(&request)
	command.nodeAddress = address
	_, err := l.relayCommand(ctx, command)
	return *command.page, err
}

func newChangesCommand(request *api.ChangesRequest) *relayedCommand {
	arguments := []string{
		"CHANGES", request.FormatStart(), "LIMIT", strconv.Itoa(request.Limit),
		"BLOCK", strconv.FormatInt(request.Block.Milliseconds(), 10),
	}
	if request.Consumer != "" {
		arguments = append(arguments, "CONSUMER", request.Consumer)
	}
	if request.Table != "" {
		arguments = append(arguments, "TABLE", request.Table)
	}
	if partition := request.Partition; partition.Count > 0 {
		arguments = append(arguments, "PARTITION", strconv.Itoa(partition.Index), strconv.Itoa(partition.Count))
	}
	if request.PartitionMask != 0 {
		arguments = append(arguments, "MASK", strconv.FormatUint(request.PartitionMask, 16))
	}
	if request.Acknowledged != nil {
		arguments = append(arguments, "ACKNOWLEDGE")
		for offset := range request.GetPartitions().ListOffsets {
			arguments = append(arguments, request.Acknowledged[offset].String())
		}
	}
	command := &relayedCommand{text: resp.AppendCommand(nil, arguments...), isRepeatable: true, page: new(api.ChangesPage)}
	if isShared := request.Block > 0 || request.Acknowledged != nil; isShared {
		command.replyTimeout = request.Block + sharedReplyTimeout
	}
	return command
}
