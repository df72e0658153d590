package router

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/flow/fairshare"
)

// watchFixture plays the node and the goroutines of a watchSet, one step at a time.
type watchFixture struct {
	watchSet
	login *login
	// log has the change of index i+1 at i.
	log      []api.Change
	commands []*watchCommand
}

func newWatchFixture() *watchFixture {
	return &watchFixture{login: new(login), watchSet: watchSet{bufferBudget: fairshare.Budget{Limit: 64 << 10, HeadroomDivisor: 16}}}
}

func newPosition(index int) api.Position { return api.Position{Epoch: 1, Index: uint64(index)} }

func (f *watchFixture) getKey(index, count int) watchKey {
	return watchKey{f.login, "bookings", api.Partition{Index: index, Count: count}}
}

func (f *watchFixture) appendChange(key string, valueBytes int) {
	f.log = append(f.log, api.Change{Position: newPosition(len(f.log) + 1), Key: []byte(key), Value: make([]byte, valueBytes)})
}

// appendToPartition appends a change of the partition of key.
func (f *watchFixture) appendToPartition(key watchKey) {
	for serial := 0; ; serial++ {
		if api.ComputePartitionIndex(api.ComputeKeyHash(fmt.Append(nil, serial)), key.partition.Count) == key.partition.Index {
			f.appendChange(fmt.Sprint(serial), 1)
			return
		}
	}
}

// readPage answers request as a node that has applied appliedIndex.
func (f *watchFixture) readPage(request api.ChangesRequest, appliedIndex int) api.ChangesPage {
	page := api.ChangesPage{Next: request.After}
	for _, change := range f.log[request.After.Index:max(uint64(appliedIndex), request.After.Index)] {
		if page.Next = change.Position; request.GetPartitions().ContainsHash(api.ComputeKeyHash(change.Key)) {
			page.Changes = append(page.Changes, change)
		}
		if len(page.Changes) == request.Limit {
			break
		}
	}
	return page
}

func (f *watchFixture) addCommand(command *watchCommand) {
	if command != nil {
		f.commands = append(f.commands, command)
	}
}

func (f *watchFixture) joinWatch(key watchKey, after api.Position, isFromNode bool) *changeWait {
	wait, command := f.addWaiter(key, after, isFromNode)
	f.addCommand(command)
	return wait
}

func (f *watchFixture) answerCommand(index, appliedIndex int, err error) {
	command, page := f.commands[index], api.ChangesPage{}
	if f.commands = slices.Delete(f.commands, index, index+1); err == nil {
		page = f.readPage(command.request, appliedIndex)
	}
	f.addCommand(f.finishCommand(command, page, err))
}

// leaveWait ends the BLOCK of request, unless wait has ended.
func (f *watchFixture) leaveWait(wait *changeWait, request api.ChangesRequest) (api.ChangesPage, error) {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return f.waitForPage(ctx, wait, request)
}

func hasEnded(wait *changeWait) bool {
	select {
	case <-wait.ended:
		return true
	default:
		return false
	}
}

func TestEachConsumerGetsExactlyItsChangesInAnyInterleaving(t *testing.T) {
	type consumer struct {
		key     watchKey
		request api.ChangesRequest
		wait    *changeWait
	}
	for seed := range uint64(40) {
		f, random := newWatchFixture(), rand.New(rand.NewPCG(seed, 0))
		count := []int{0, 1, 5, 70}[seed%4]
		consumers := make([]consumer, 12)
		for i := range consumers {
			key := f.getKey(max(count-1-random.IntN(10), 0), count)
			request := api.ChangesRequest{After: newPosition(0), Partition: key.partition, Limit: []int{1, 1000}[random.IntN(2)]}
			consumers[i] = consumer{key: key, request: request}
		}
		deliverPage := func(c *consumer, page api.ChangesPage) {
			unlimited := c.request
			unlimited.Limit = -1
			require.False(t, page.Next.Less(c.request.After), "seed %d", seed)
			require.Equal(t, f.readPage(unlimited, int(page.Next.Index)).Changes, append([]api.Change(nil), page.Changes...), "seed %d", seed)
			c.request.After = page.Next
		}
		for range 3000 {
			c, appliedIndex := &consumers[random.IntN(len(consumers))], max(len(f.log)-random.IntN(4), 0)
			switch step := random.IntN(10); {
			case step < 3:
				f.appendChange(fmt.Sprint(random.IntN(200)), []int{10, 10, 10, 3000, 9000}[random.IntN(5)])
			case step < 5 && len(f.commands) > 0:
				failure := []error{errCutOff, api.Errorf(api.CodeErr, "dropped"), 30: nil}[random.IntN(31)]
				f.answerCommand(random.IntN(len(f.commands)), appliedIndex, failure)
			case c.wait == nil:
				if c.wait = f.joinWatch(c.key, c.request.After, false); c.wait == nil {
					page := f.readPage(c.request, appliedIndex)
					f.recordEndCursor(c.key, &c.request, &page)
					if deliverPage(c, page); len(page.Changes) == 0 {
						c.wait = f.joinWatch(c.key, page.Next, true)
					}
				}
			case hasEnded(c.wait) || step == 9:
				if page, err := f.leaveWait(c.wait, c.request); err == nil {
					deliverPage(c, page)
				}
				c.wait = nil
			default:
				_, offset := c.key.splitGroup()
				require.True(t, slices.ContainsFunc(f.commands, func(command *watchCommand) bool {
					return command.watches[offset] != nil && command.watches[offset].wait == c.wait
				}), "seed %d: a command runs for each blocked consumer", seed)
			}
		}
		for len(f.commands) > 0 {
			f.answerCommand(0, 0, errCutOff)
		}
		require.Zero(t, f.bufferBudget.GetTotal(), "seed %d", seed)
	}
}

func TestPartitionsOfAGroupSoonShareOneCommand(t *testing.T) {
	const count = 8
	f := newWatchFixture()
	for index := range count {
		f.joinWatch(f.getKey(index, count), newPosition(0), true)
	}
	for range count {
		f.answerCommand(0, 0, nil)
	}
	require.Len(t, f.commands, 1)
	require.EqualValues(t, 1<<count-1, f.commands[0].request.PartitionMask)
}

func TestBufferedChangesAreServedOnlyWhileACommandRuns(t *testing.T) {
	for _, isSiblingBlocked := range []bool{true, false} {
		f := newWatchFixture()
		busy, sibling := f.getKey(0, 2), f.getKey(1, 2)
		request := api.ChangesRequest{After: newPosition(0), Limit: 10}
		f.recordEndCursor(busy, &request, &api.ChangesPage{Next: request.After})
		if wait := f.joinWatch(sibling, request.After, true); !isSiblingBlocked {
			_, _ = f.leaveWait(wait, request)
		}
		f.appendToPartition(busy)
		f.answerCommand(0, 1, nil)
		require.Equal(t, isSiblingBlocked, hasEnded(f.joinWatch(busy, request.After, false)))
	}
}

func TestConsumerBeyondAFailedWatchFetchesItsOwnCursor(t *testing.T) {
	f, start, later := newWatchFixture(), newPosition(5), newPosition(9)
	key, sibling := f.getKey(0, 2), f.getKey(1, 2)
	f.recordEndCursor(sibling, &api.ChangesRequest{Limit: 1}, &api.ChangesPage{Next: later})
	waits := []*changeWait{f.joinWatch(key, start, true), f.joinWatch(key, later, true), f.joinWatch(sibling, later, false)}
	failure := api.Errorf(api.CodeErr, "the table was dropped").WithReason(api.ErrorCursorExpired)
	f.answerCommand(0, 0, failure)

	_, err := f.waitForPage(t.Context(), waits[0], api.ChangesRequest{After: start})
	require.Equal(t, failure, err)
	for _, wait := range waits[1:] {
		page, err := f.waitForPage(t.Context(), wait, api.ChangesRequest{After: later})
		require.NoError(t, err)
		require.Equal(t, api.ChangesPage{Next: later}, page)
	}
}
