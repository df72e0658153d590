package fairshare

// Accounts is a Budget for a state machine that knows only users, such as the write leader. It takes no lock, and
// a holder keeps its Account, so that charging and releasing cost two additions. It is not safe for concurrent use.
type Accounts struct {
	Limit int
	// A user must leave free one part in HeadroomDivisor of what it holds.
	HeadroomDivisor int

	total  int
	byUser map[string]*Account
	// last is the result of the last GetAccount, which spares most calls the map.
	last *Account
}

// Account is one user's part of Accounts. A nil Account belongs to the node itself: it always has capacity, and counts
// nothing.
type Account struct {
	accounts *Accounts
	user     string
	amount   int
}

// GetAccount returns the account of an authenticated user.
func (a *Accounts) GetAccount(user string) *Account {
	if a.last != nil && a.last.user == user {
		return a.last
	}
	account := a.byUser[user]
	if account == nil {
		if a.byUser == nil {
			a.byUser = map[string]*Account{}
		}
		account = &Account{accounts: a, user: user}
		a.byUser[user] = account
	}
	a.last = account
	return account
}

// GetTotal returns the amount that all users hold.
func (a *Accounts) GetTotal() int { return a.total }

// GetAmount returns the amount that the user holds.
func (a *Account) GetAmount() int { return a.amount }

// HasCapacity reports whether the user may take amount more.
func (a *Account) HasCapacity(amount int) bool {
	return a == nil || a.accounts.total+amount+a.amount/a.accounts.HeadroomDivisor <= a.accounts.Limit
}

// Add charges amount, with or without room. A negative amount releases.
func (a *Account) Add(amount int) {
	if a != nil {
		a.amount += amount
		a.accounts.total += amount
	}
}
