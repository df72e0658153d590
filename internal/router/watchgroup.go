package router

import (
	"errors"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/flow/fairshare"
)

// A command costs a node and a router many times as much as one more change in its reply. So the watches of a group
// of partitions share their commands, and the router divides each reply. A command selects only the partitions that have a
// watch here, so more routers do not multiply the traffic. See journal/feed-partition-groups.md.
//
// A blocked command cannot be extended, so a watch that none selects starts another. A command that has ended is followed
// by one for the whole group, unless every waiting watch is still selected. So a group soon has one command again.

// watchBlock is the BLOCK of a watch's commands. Each reply moves its cursor, so the log is not trimmed past it.
const watchBlock = time.Second

// groupWatches is indexed by the offset of watchKey.splitGroup.
type groupWatches [api.PartitionGroupSize]*watch

// watchGroup has watches that watchSet.mutex guards.
type watchGroup struct {
	key     watchKey
	owner   fairshare.Owner
	watches groupWatches
}

// watchCommand starts at the earliest cursor of its watches.
type watchCommand struct {
	group   *watchGroup
	watches groupWatches
	request api.ChangesRequest
}

// newCommand returns a command for the watches that isSelected accepts, of which one has consumers.
func (g *watchGroup) newCommand(isSelected func(*watch) bool) *watchCommand {
	command, now := &watchCommand{group: g}, time.Now()
	request := api.ChangesRequest{Table: g.key.table, Partition: g.key.partition, Limit: api.DefaultPageLimit, Block: watchBlock}
	for offset, w := range &g.watches {
		if w == nil || w.isExpired(now) || !isSelected(w) {
			continue
		}
		if request.PartitionMask == 0 || w.through.Less(request.After) {
			request.After = w.through
		}
		request.PartitionMask |= 1 << offset
		command.watches[offset] = w
		w.commandCount++
	}
	if request.Partition.Count == 0 {
		request.PartitionMask = 0
	}
	command.request = request
	return command
}

// joinWatch is watchSet.addWaiter, and runs its command.
func (f *feed) joinWatch(key watchKey, after api.Position, isFromNode bool) *changeWait {
	wait, command := f.watches.addWaiter(key, after, isFromNode)
	if command != nil {
		go f.runWatchCommands(command)
	}
	return wait
}

func (f *feed) runWatchCommands(command *watchCommand) {
	l := command.group.key.login
	ctx, turn := fairshare.WithTurn(fairshare.WithOwner(l.ctx, command.group.owner), f.discardQueue)
	for command != nil {
		page, err := f.fetchPage(ctx, l, command.request)
		turn.Release()
		command = f.watches.finishCommand(command, page, err)
	}
}

// divideChanges returns the changes of each partition of the group that starts at first.
func divideChanges(changes []api.Change, first api.Partition) (divided [api.PartitionGroupSize][]api.Change) {
	if first.Count == 0 {
		divided[0] = changes
		return divided
	}
	for i := range changes {
		index := api.ComputePartitionIndex(api.ComputeKeyHash(changes[i].Key), first.Count)
		divided[index%api.PartitionGroupSize] = append(divided[index%api.PartitionGroupSize], changes[i])
	}
	return divided
}

// finishCommand takes the reply to command, and returns the next command or nil.
func (s *watchSet) finishCommand(command *watchCommand, page api.ChangesPage, err error) (next *watchCommand) {
	group, now := command.group, time.Now()
	divided := divideChanges(page.Changes, group.key.partition)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for offset, w := range &command.watches {
		if w == nil || group.watches[offset] != w {
			continue
		}
		if w.commandCount--; w.hasConsumers() {
			w.usedAt = now
		}
		if err == nil && s.advanceWatch(group, w, api.ChangesPage{Changes: divided[offset], Next: page.Next}) {
			continue
		}
		if w.wait != nil && (!isCursorError(err) || command.request.After == w.through) {
			w.wait.err = err
		}
		w.endWait()
		s.takeBuffered(group, w)
		group.watches[offset] = nil
	}
	if slices.ContainsFunc(group.watches[:], func(w *watch) bool { return w != nil && w.commandCount == 0 && w.hasConsumers() }) {
		next = group.newCommand(func(*watch) bool { return true })
	}
	for _, w := range &group.watches {
		if w != nil && w.commandCount == 0 && len(s.takeBuffered(group, w)) > 0 {
			w.through = w.start
		}
	}
	return next
}

// isCursorError reports whether err may not apply to a later cursor. The earlier one may be of a dropped table.
func isCursorError(err error) bool {
	failure, isReply := errors.AsType[*api.Error](err)
	return isReply && failure.Code == api.CodeErr
}
