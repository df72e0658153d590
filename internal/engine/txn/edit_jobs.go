package txn

import (
	"cmp"
	"slices"

	"github.com/gammazero/deque"
)

// A job's duration is unknown until it ends: a short patch of a tiny row can take evaluate.MaxWork. So no limit on the
// queue's bytes bounds its delay, and each user has a queue of its own. The user with the fewest jobs gets the next one.

const (
	// maxEditJobs bounds the read workers that stage 3 occupies. Their memory may allow fewer (edit_memory.go).
	maxEditJobs = 8
	// spareEditJobs more are only for users that have none, so that one busy user delays no other.
	spareEditJobs = 1
)

// editJobs schedules the jobs of stage 3 (edits.go).
type editJobs struct {
	// count reservations have a jobUser.
	count  int
	byUser map[string]*userEditJobs
	// waitingUsers have a queue that is not empty. The one that has waited longest is first.
	waitingUsers []*userEditJobs
}

type userEditJobs struct {
	count int
	queue deque.Deque[*reservation]
}

func (j *editJobs) getUser(name string) *userEditJobs {
	if j.byUser[name] == nil {
		j.byUser[name] = new(userEditJobs)
	}
	return j.byUser[name]
}

func (j *editJobs) hasCapacity(user *userEditJobs) bool {
	return j.count < maxEditJobs || (user.count == 0 && j.count < maxEditJobs+spareEditJobs)
}

// takeJob reports whether own may start a job. Otherwise it is woken once it may.
func (j *editJobs) takeJob(own *reservation) bool {
	user := j.getUser(own.request.User)
	switch {
	case own.jobUser != nil:
	case j.hasCapacity(user):
		own.jobUser = user
		user.count++
		j.count++
	default:
		if user.queue.PushBack(own); user.queue.Len() == 1 {
			j.waitingUsers = append(j.waitingUsers, user)
		}
	}
	return own.jobUser != nil
}

// releaseJob passes on the job of own and its memory, unless its worker is still running.
func (j *editJobs) releaseJob(own *reservation) {
	if own.jobUser == nil || own.isRunning {
		return
	}
	own.releaseJobMemory()
	own.jobUser.count--
	j.count--
	own.jobUser = nil
	for len(j.waitingUsers) > 0 {
		user := slices.MinFunc(j.waitingUsers, func(left, right *userEditJobs) int { return cmp.Compare(left.count, right.count) })
		if !j.hasCapacity(user) {
			return
		}
		next := user.queue.PopFront()
		j.waitingUsers = slices.DeleteFunc(j.waitingUsers, func(other *userEditJobs) bool { return other == user })
		if user.queue.Len() > 0 {
			j.waitingUsers = append(j.waitingUsers, user)
		}
		if next.request != nil && j.takeJob(next) {
			next.wake()
		}
	}
}
