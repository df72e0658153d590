package overload

import (
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/host"
)

const (
	// MaxServiceTime is Credits.ServiceTime without pressure. With 500 ms, writes outlast their scopes' timeouts.
	MaxServiceTime = 200 * time.Millisecond
	// DefaultSpareRate is the default of Issuer.SpareRate.
	DefaultSpareRate = 20_000
	// Full pressure halves the service time halvingCount times.
	halvingCount  = 10
	issueInterval = 25 * time.Millisecond
	// The pressure falls faster than it rises, so that the leader is not idle once the backlog of a stall has gone.
	risingWeight, fallingWeight = 0.125, 0.5
	// The standing wait for the sequencer counts as up to maxLoopPressure, which it reaches at maxLoopDelay.
	maxLoopDelay, maxLoopPressure = MaxServiceTime / 4, 0.5
	// A user is active on a stream for activeIssueCount computations after its last request.
	activeIssueCount = 40
	// Hundreds of routers send nearly one batch for each request, and a batch and its reply cost the leader about as much as
	// ten writes. So under pressure, larger batches come before a shorter service time: each of a user's busy streams beyond
	// unpacedStreamCount adds up to intervalPerStream to Credits.BatchInterval, in full from fullPacingPressure on.
	// See journal/batching-rule.md.
	unpacedStreamCount = 16
	intervalPerStream  = 100 * time.Microsecond
	maxBatchInterval   = 20 * time.Millisecond
	fullPacingPressure = 0.1
	// Pacing removes its own cause, so it ends slowly: it halves in about 1.7 s.
	pacingDecay = 0.99
)

// Credits is what the leader allows one gateway. Each user may have in flight what the cluster serves in ServiceTime,
// at that user's measured rate plus a spare rate. So a window grows while the latency is below ServiceTime, and the
// rates of users who saturate the cluster converge to the ratio of their spare rates. A Credits is immutable.
type Credits struct {
	ServiceTime time.Duration
	// Users is ascending in User, because a router may have thousands.
	Users []UserCredit
	// NewUserRate is the spare rate of a user who is not in Users.
	NewUserRate uint64
	// BatchInterval is the minimum time between the gateway's batches. It is 0 while the leader has had no pressure.
	BatchInterval time.Duration
}

// UserCredit is one user's part of Credits.
type UserCredit struct {
	User string
	// SpareRate is in cost per second.
	SpareRate uint64
}

// CompareUsers is the order of Credits.Users.
func CompareUsers(a, b UserCredit) int { return strings.Compare(a.User, b.User) }

// initialCredits applies until a leader has sent any.
var initialCredits = &Credits{ServiceTime: MaxServiceTime, NewUserRate: DefaultSpareRate / 2}

func (c *Credits) getSpareRate(user string) uint64 {
	if index, isActive := slices.BinarySearchFunc(c.Users, UserCredit{User: user}, CompareUsers); isActive {
		return c.Users[index].SpareRate
	}
	return c.NewUserRate
}

// Recipient is the leader's record of one gateway's stream. The zero value is ready to use.
type Recipient struct {
	// users is ascending in name.
	users []activeUser
	// unsent is nil if the stream has the newest credits.
	unsent *Credits
}

type activeUser struct {
	name      string
	idleCount int
}

// ObserveRequest makes user active.
func (r *Recipient) ObserveRequest(user string) {
	index, isActive := slices.BinarySearchFunc(r.users, user, func(u activeUser, name string) int {
		return strings.Compare(u.name, name)
	})
	if !isActive {
		r.users = slices.Insert(r.users, index, activeUser{name: user})
	} else {
		r.users[index].idleCount = 0
	}
}

// TakeCredits returns the credits for the stream's next reply, or nil if they have been sent.
func (r *Recipient) TakeCredits() *Credits {
	credits := r.unsent
	r.unsent = nil
	return credits
}

// Issuer computes a leader's credits. Its one signal is the pressure: the highest of the standing wait for the
// sequencer and the leader's debts, from 0 to 1. Each tenth of it halves Credits.ServiceTime.
type Issuer struct {
	// SpareRate is divided equally between the active users, and each user's part between that user's streams.
	SpareRate uint64

	issueAt host.Time
	// minLoopDelay is the lowest since the last computation, so a queue that empties is no pressure.
	minLoopDelay time.Duration
	pressure     float64
	// pacingShare is the part of intervalPerStream that applies.
	pacingShare float64
}

// ObserveLoopDelay follows each pass of the sequencer. delay is the age of the oldest request for which it had no time.
func (i *Issuer) ObserveLoopDelay(delay time.Duration) { i.minLoopDelay = min(i.minLoopDelay, delay) }

// IsDue reports whether to call IssueCredits.
func (i *Issuer) IsDue(now host.Time) bool { return now >= i.issueAt }

// IssueCredits gives each recipient new credits. debt is the used fraction of the fullest budget at whose end writes
// are refused or stall. Its first half is no pressure.
func (i *Issuer) IssueCredits(now host.Time, debt float64, recipients iter.Seq[*Recipient]) {
	pressure := max(2*debt-1, 0)
	if i.minLoopDelay != math.MaxInt64 {
		pressure = max(pressure, maxLoopPressure*min(i.minLoopDelay.Seconds()/maxLoopDelay.Seconds(), 1))
	}
	weight := risingWeight
	if pressure < i.pressure {
		weight = fallingWeight
	}
	i.pressure += weight * (min(pressure, 1) - i.pressure)
	i.issueAt = now + issueInterval
	i.minLoopDelay = math.MaxInt64
	serviceTime := time.Duration(float64(MaxServiceTime) * math.Exp2(-halvingCount*i.pressure))

	i.pacingShare = max(i.pacingShare*pacingDecay, min(i.pressure/fullPacingPressure, 1))

	// A busy stream has had a request since the last computation.
	streamCounts, busyCounts := map[string]uint64{}, map[string]int{}
	for r := range recipients {
		r.users = slices.DeleteFunc(r.users, func(u activeUser) bool { return u.idleCount >= activeIssueCount })
		for index := range r.users {
			if r.users[index].idleCount == 0 {
				busyCounts[r.users[index].name]++
			}
			r.users[index].idleCount++
			streamCounts[r.users[index].name]++
		}
	}
	userCount := uint64(len(streamCounts))
	for r := range recipients {
		r.unsent = &Credits{ServiceTime: serviceTime, NewUserRate: i.SpareRate / (userCount + 1)}
		r.unsent.BatchInterval = time.Duration(i.pacingShare * float64(r.computeBatchInterval(busyCounts)))
		for _, u := range r.users {
			r.unsent.Users = append(r.unsent.Users, UserCredit{u.name, i.SpareRate / userCount / streamCounts[u.name]})
		}
	}
}

// computeBatchInterval follows the stream's user with the fewest busy streams, so that no user slows another.
func (r *Recipient) computeBatchInterval(busyCounts map[string]int) time.Duration {
	if len(r.users) == 0 {
		return 0
	}
	busyCount := math.MaxInt
	for _, u := range r.users {
		busyCount = min(busyCount, busyCounts[u.name])
	}
	return min(time.Duration(max(busyCount-unpacedStreamCount, 0))*intervalPerStream, maxBatchInterval)
}
