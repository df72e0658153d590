package commit

import (
	"container/list"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/flow/fairshare"
)

// A waiter is a request that logs nothing and cannot be answered yet: an AWAIT, a resend, or a read or a failed
// condition that depends on an unresolved write. Its memory counts toward its user until it is answered.

const (
	maxWaiterBytes = 192 << 20
	// waiterOverheadBytes approximates a Transaction with its response or its parking.
	waiterOverheadBytes = 512
	// One user may hold two thirds of maxWaiterBytes.
	waiterHeadroomDivisor = 2
	// A waiter for a lagging node must leave slowWaiterHeadroom more, so that the brief waits of its own user go on.
	slowWaiterHeadroom = maxWaiterBytes / 4
	rowOverheadBytes   = 80
)

var (
	errTooManyWaiters = api.NewOverloadError(
		"this user's requests that wait on the leader have used its share of %d MiB", maxWaiterBytes>>20)
	// errResendCannotWait is no refusal, because the write has been logged.
	errResendCannotWait = api.Errorf(api.CodeUnknown, "the write is not confirmed yet: %s", errTooManyWaiters.Message)
)

// charge is an amount that counts toward an account. The zero value is none.
type charge struct {
	account *fairshare.Account
	amount  int
}

func newCharge(account *fairshare.Account, amount int) charge {
	account.Add(amount)
	return charge{account, amount}
}

func (c charge) release() { c.account.Add(-c.amount) }

// Waiters lists the unanswered waiters of one Client. The zero value is ready.
type Waiters struct{ list list.List }

// IsEmpty reports whether no waiter is left.
func (w *Waiters) IsEmpty() bool { return w.list.Len() == 0 }

// WaiterOwner is a Client that can end before its waiters do, and then calls Tracker.DropWaiters.
type WaiterOwner interface{ GetWaiters() *Waiters }

// waiterCharge holds a waiter's charge and, unless owner is nil, its element of that list.
type waiterCharge struct {
	charge
	owner   *Waiters
	element *list.Element
}

func (c *waiterCharge) release() {
	c.charge.release()
	if c.owner != nil {
		c.owner.list.Remove(c.element)
	}
}

// DropWaiters ends up to maxCount of waiters without a response, and returns their number. Their gateway resends them,
// so each would otherwise count twice toward its user until its timeout.
func (t *Tracker) DropWaiters(waiters *Waiters, maxCount int) (count int) {
	for ; count < maxCount && waiters.list.Len() > 0; count++ {
		t.markAnswered(waiters.list.Front().Value.(*Transaction))
	}
	return count
}

// admitWaiter charges waiter's user, or else answers it and returns false.
func (t *Tracker) admitWaiter(waiter *Transaction, dependencyCount int, isSlow bool) bool {
	size := waiterOverheadBytes + 8*(dependencyCount+len(waiter.Results))
	if response := waiter.response; response != nil {
		size += len(response.Value)
		for i := range response.Rows {
			size += rowOverheadBytes + len(response.Rows[i].Key) + len(response.Rows[i].Value)
		}
	}
	account := t.waiterBytes.GetAccount(waiter.Caller.User)
	if account.HasCapacity(size+slowWaiterHeadroom) || (!isSlow && account.HasCapacity(size)) {
		waiter.charge = &waiterCharge{charge: newCharge(account, size)}
		if client, ok := waiter.Caller.Client.(WaiterOwner); ok {
			waiter.charge.owner = client.GetWaiters()
			waiter.charge.element = waiter.charge.owner.list.PushBack(waiter)
		}
		return true
	}
	t.host.CountEvent("waiter_refused")
	if waiter.response == nil && waiter.Caller.Kind == api.KindWrite {
		waiter.Caller.Respond().Error = errResendCannotWait
	} else {
		waiter.Caller.Respond().Error = errTooManyWaiters
	}
	return false
}

// markAnswered ends a request's wait.
func (t *Tracker) markAnswered(transaction *Transaction) {
	transaction.isAnswered = true
	t.WaitingCount--
	if transaction.charge != nil {
		transaction.charge.release()
	}
	if transaction.parked != nil {
		transaction.waitQueue.unparkAwait(transaction)
	}
}

// appendBlocked drops what has timed out or aborted before it lets the list grow, so that a write that stays
// unresolved does not retain every request that ever waited for it.
func appendBlocked(blocked []*Transaction, added *Transaction) []*Transaction {
	if len(blocked) == cap(blocked) && len(blocked) > 0 {
		blocked = slices.DeleteFunc(blocked, func(other *Transaction) bool {
			return other.isAnswered && (!other.isWrite || other.State == Aborted)
		})
		blocked = slices.Grow(blocked, len(blocked))
	}
	return append(blocked, added)
}
