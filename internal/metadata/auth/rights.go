// Package auth authenticates clients against the users in the control state and checks their rights.
// A cluster without users accepts the anonymous user, who has every right.
package auth

import (
	"errors"
	"fmt"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// Right is a level of access to a table. Each includes the ones before it.
type Right uint8

// Rights.
const (
	None Right = iota
	Read
	Write
	Admin
)

// AllTables is the table name of a right on every table. Admin on AllTables administers the cluster.
const AllTables = "*"

var rightNames = [...]string{"none", "read", "write", "admin"}

func (r Right) String() string { return rightNames[r] }

// ParseRight parses "read", "write" or "admin" in any letter case.
func ParseRight(text string) (Right, error) {
	if right := findRight(text); right != None {
		return right, nil
	}
	return None, fmt.Errorf("invalid right %.32q: expected read, write or admin", text)
}

func findRight(text string) Right {
	for right := Read; right <= Admin; right++ {
		if strings.EqualFold(text, rightNames[right]) {
			return right
		}
	}
	return None
}

// Authorize returns a *api.Error unless the authenticated user called userName has right on table.
func Authorize[T string | []byte](state *metadata.State, userName string, right Right, table T) error {
	if metadata.IsInternalTable(table) {
		return api.Errorf(api.CodeErr, "unknown table %.128q", string(table))
	}
	if userName == "" && len(state.Users) == 0 {
		return nil
	}
	user := state.FindUser(userName)
	if user == nil {
		return errAuthenticationRequired
	}
	if findRight(user.Rights[AllTables]) >= right || findRight(user.Rights[string(table)]) >= right {
		return nil
	}
	return api.Errorf(api.CodeNoPerm, "user %q lacks the %v right on table %.255q", userName, right, string(table))
}

// GetHighestRight returns the highest right that the authenticated user called userName has on any table.
func GetHighestRight(state *metadata.State, userName string) (highest Right) {
	if len(state.Users) == 0 {
		return Admin
	}
	if user := state.FindUser(userName); user != nil {
		for _, text := range user.Rights {
			highest = max(highest, findRight(text))
		}
	}
	return highest
}

// AuthorizeRequest checks the rights that a data request needs. One that names no table or user needs none.
func AuthorizeRequest(state *metadata.State, userName string, request *api.Request) error {
	switch request.Kind {
	case api.KindOutcome, api.KindCancel:
		if len(request.Key) == 0 || string(request.Key) == userName {
			return nil
		}
		return Authorize(state, userName, Admin, AllTables)
	case api.KindAwait, api.KindPosition, api.KindStateVersion:
		return nil
	case api.KindSnapshot:
		if GetHighestRight(state, userName) >= Read {
			return nil
		}
		return Authorize(state, userName, Read, AllTables)
	case api.KindGet, api.KindRange, api.KindQuery:
		return Authorize(state, userName, Read, request.Table)
	case api.KindWrite:
		for i := range request.Operations {
			operation, right := &request.Operations[i], Write
			if !operation.WritesKey() {
				right = Read
			}
			if err := Authorize(state, userName, right, operation.Table); err != nil {
				return err
			}
		}
		return nil
	default:
		return Authorize(state, userName, Admin, AllTables)
	}
}

// anonymousCredential is small, and so takes one byte of a forwarded request.
const anonymousCredential = 1

// DeniedCredential makes the leader answer a request without a user with NOAUTH.
const DeniedCredential = anonymousCredential + 1

// computeCredential is never 0. The salt of a hash makes it differ for a user who is dropped and created again.
func computeCredential(passwordHash string) uint64 {
	if passwordHash == "" {
		return anonymousCredential
	}
	return max(xxh3.HashString(passwordHash), anonymousCredential+1)
}

func hasCredential(user *metadata.User, credential uint64) bool {
	return user != nil && (computeCredential(user.PasswordHash) == credential ||
		(user.OldPasswordHash != "" && computeCredential(user.OldPasswordHash) == credential))
}

// CheckRequest checks that state still allows a request that a node has authorized, perhaps in an earlier state.
func CheckRequest(state *metadata.State, request *api.Request) *api.Error {
	if request.Credential == 0 {
		return CheckAuthor(state, request.Author)
	}
	if request.Credential == anonymousCredential && len(state.Users) == 0 {
		return nil
	}
	if !hasCredential(state.FindUser(request.User), request.Credential) {
		return errAuthenticationRequired
	}
	err, _ := errors.AsType[*api.Error](AuthorizeRequest(state, request.User, request))
	if err != nil && state.IsRouterReport(request) {
		return nil
	}
	return err
}

// HasRevocation reports whether state may deny a request that previous allowed.
func HasRevocation(previous, state *metadata.State) bool {
	if len(previous.Users) == 0 {
		return len(state.Users) > 0
	}
	for _, before := range previous.Users {
		after := state.FindUser(before.Name)
		if after == nil || !after.HasPasswordHash(before.PasswordHash) {
			return true
		}
		if before.OldPasswordHash != "" && !after.HasPasswordHash(before.OldPasswordHash) {
			return true
		}
		for table, right := range before.Rights {
			if after.Rights[table] != right && findRight(after.Rights[table]) < findRight(right) {
				return true
			}
		}
	}
	return false
}
