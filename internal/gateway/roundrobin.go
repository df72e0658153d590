package gateway

import "github.com/gammazero/deque"

// roundRobin orders the bulk queues that wait for a window: the users take turns, and in each user's turn the next of that
// user's sessions is served. With turns by session alone, one user's 250 connections would keep another user's large call
// waiting for 250 large replies. The zero value is empty.
type roundRobin struct {
	// users holds no empty element, and byName indexes it.
	users  deque.Deque[*userQueues]
	byName map[string]*userQueues
	count  int
	// spare is the last element that became empty, or nil. A user with one pipeline leaves and returns for each call.
	spare *userQueues
}

type userQueues struct {
	name   string
	queues deque.Deque[*bulkQueue]
}

// Len returns the number of queues.
func (r *roundRobin) Len() int { return r.count }

// Front returns the queue whose turn it is.
func (r *roundRobin) Front() *bulkQueue { return r.users.Front().queues.Front() }

// PushBack adds a queue that is not empty, for the user of its first call.
func (r *roundRobin) PushBack(queue *bulkQueue) {
	name := queue.calls.Front().Request.User
	user := r.byName[name]
	if user == nil {
		if r.byName == nil {
			r.byName = map[string]*userQueues{}
		}
		user, r.spare = r.spare, nil
		if user == nil {
			user = new(userQueues)
		}
		user.name = name
		r.byName[name] = user
		r.users.PushBack(user)
	}
	user.queues.PushBack(queue)
	r.count++
}

// PopFront removes Front, and ends its user's turn.
func (r *roundRobin) PopFront() *bulkQueue {
	user := r.users.PopFront()
	queue := user.queues.PopFront()
	r.count--
	if user.queues.Len() > 0 {
		r.users.PushBack(user)
	} else {
		delete(r.byName, user.name)
		r.spare = user
	}
	return queue
}
