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

	streamCounts := map[string]uint64{}
	for r := range recipients {
		r.users = slices.DeleteFunc(r.users, func(u activeUser) bool { return u.idleCount >= activeIssueCount })
		for index := range r.users {
			r.users[index].idleCount++
			streamCounts[r.users[index].name]++
		}
	}
	userCount := uint64(len(streamCounts))
	for r := range recipients {
		r.unsent = &Credits{ServiceTime: serviceTime, NewUserRate: i.SpareRate / (userCount + 1)}
		for _, u := range r.users {
			r.unsent.Users = append(r.unsent.Users, UserCredit{u.name, i.SpareRate / userCount / streamCounts[u.name]})
		}
	}
}
