package admin

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/strictjson"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// userArgument is api.UserDefinition, except that an empty password is an error instead of keeping the old one.
type userArgument struct {
	Name            string                    `json:"name"`
	Password        strictjson.NonEmptyString `json:"password,omitempty"`
	AddPassword     strictjson.NonEmptyString `json:"add_password,omitempty"`
	DropOldPassword bool                      `json:"drop_old_password,omitempty"`
	Rights          map[string]string         `json:"rights"`
}

func (c *call) listUsers(struct{}) ([]api.UserDefinition, error) {
	state := c.GetState()
	uses := c.fetchOldPasswordUses(state)
	return convertAll(state.Users, func(user metadata.User) api.UserDefinition {
		return api.UserDefinition{Name: user.Name, Rights: user.Rights, OldPassword: uses[user.Name]}
	}), nil
}

// fetchOldPasswordUses asks every data node, unless no user has two passwords.
func (c *call) fetchOldPasswordUses(state *metadata.State) map[string]*api.PasswordUse {
	totals := map[string]*api.PasswordUse{}
	for _, user := range state.Users {
		if user.OldPasswordHash != "" {
			totals[user.Name] = &api.PasswordUse{Addresses: []string{}, UnknownNodes: []string{}}
		}
	}
	var usesByNode [api.MaxMembers]map[string]*api.PasswordUse
	var fetches sync.WaitGroup
	for node := range state.GetLogRecipients().All() {
		if len(totals) > 0 {
			fetches.Go(func() { usesByNode[node] = c.FetchOldPasswordUses(c.ctx, state.GetMember(node)) })
		}
	}
	fetches.Wait()
	for name, total := range totals {
		for node := range state.GetLogRecipients().All() {
			if use := usesByNode[node][name]; use != nil {
				total.Add(*use)
			} else {
				total.UnknownNodes = append(total.UnknownNodes, state.GetNodeName(node))
			}
		}
	}
	return totals
}

func (c *call) createUser(definition userArgument) (api.CatalogChange, error) {
	user, err := c.prepareUser(definition)
	switch {
	case err != nil:
	case definition.AddPassword != "" || definition.DropOldPassword:
		err = errors.New("add_password and drop_old_password are for user.alter; a new user has one password")
	case user.PasswordHash == "":
		err = fmt.Errorf("user %.80q needs a password", user.Name)
	case len(c.GetState().Users) == 0 && user.Rights[auth.AllTables] != auth.Admin.String():
		err = fmt.Errorf("the first user ends anonymous access, so it needs the admin right on %q", auth.AllTables)
	default:
		return c.commitUserCreation(*user)
	}
	return api.CatalogChange{}, err
}

// commitUserCreation prepares the command again after each drop of the name that overtakes it.
func (c *call) commitUserCreation(user metadata.User) (change api.CatalogChange, err error) {
	for {
		state, created := c.GetState(), user
		if state.FindUser(user.Name) == nil && state.WasUserDropped(user.Name) {
			created.KeySalt = state.FindUserIdentity(user.Name).KeySalt
			if created.CreatedAfter, err = c.fetchPositionAfter(state); err != nil {
				return change, err
			}
		}
		change, err = c.commitCommand(user.Name, metadata.Command{CreateUser: &created})
		// The control group returns only the text of an error.
		if err == nil || err.Error() != metadata.ErrMissedUserDrop.Error() {
			return change, err
		}
		if c.GetState().Version == state.Version {
			return change, api.Errorf(api.CodeRefused, "%v", err).WithReason(api.ErrorBehind)
		}
	}
}

func (c *call) alterUser(definition userArgument) (api.CatalogChange, error) {
	user, err := c.prepareUser(definition)
	if err != nil {
		return api.CatalogChange{}, err
	}
	command := metadata.Command{AlterUser: user}
	switch present := c.GetState().FindUser(user.Name); {
	case definition.DropOldPassword:
		command.PasswordChange = metadata.DropOldPassword
	case present != nil && present.OldPasswordHash == "" && definition.Password != "" &&
		auth.VerifyPassword(present.PasswordHash, string(definition.Password)):
		user.PasswordHash = present.PasswordHash // A new salt would end the logins. Only that drops an old password.
	case definition.AddPassword == "":
	case present != nil && auth.VerifyPassword(present.PasswordHash, string(definition.AddPassword)):
		return api.CatalogChange{}, fmt.Errorf("user %q already has that password", user.Name)
	default:
		command.PasswordChange = metadata.AddPassword
	}
	return c.commitCommand(user.Name, command)
}

func (c *call) dropUser(user api.NameArgument) (api.CatalogChange, error) {
	return c.commitCommand(user.Name, metadata.Command{DropUser: user.Name})
}

// prepareUser authorizes a change of a user, and returns it with canonical rights and a hashed password.
func (c *call) prepareUser(definition userArgument) (user *metadata.User, err error) {
	if err := c.requireAdmin(auth.AllTables); err != nil {
		return nil, err
	}
	password := string(cmp.Or(definition.Password, definition.AddPassword))
	if (definition.Password != "" && definition.AddPassword != "") || (password != "" && definition.DropOldPassword) {
		return nil, errors.New("expected at most one of password, add_password and drop_old_password")
	}
	user = &metadata.User{Name: definition.Name, Rights: map[string]string{}}
	for table, text := range definition.Rights {
		if err := c.checkTableSpelling(definition.Name, table); err != nil {
			return nil, err
		}
		if strings.EqualFold(text, auth.None.String()) {
			user.Rights[table] = ""
			continue
		}
		right, err := auth.ParseRight(text)
		if err != nil {
			return nil, err
		}
		user.Rights[table] = right.String()
	}
	if err := c.checkOutrankedRights(user); err != nil {
		return nil, err
	}
	if password != "" {
		user.PasswordHash, err = auth.HashPassword(password)
	}
	return user, err
}

// checkOutrankedRights refuses a change that sets a right on a table below the user's right on every table. The higher
// one applies, so the change would not restrict the user. It may replace a table's right by one on every table.
func (c *call) checkOutrankedRights(change *metadata.User) error {
	generalText, isChanged := change.Rights[auth.AllTables]
	present := cmp.Or(c.GetState().FindUser(change.Name), &metadata.User{})
	if !isChanged {
		generalText = present.Rights[auth.AllTables]
	}
	generalRight, _ := auth.ParseRight(generalText) // An empty text gives auth.None.
	for _, table := range slices.Sorted(maps.Keys(change.Rights)) {
		right, _ := auth.ParseRight(change.Rights[table])
		isReplaced := isChanged && right == auth.None && present.Rights[table] != ""
		if right < generalRight && !isReplaced {
			return fmt.Errorf("user %.80q would keep the %v right on table %.80q, through its right on %q: lower that too",
				change.Name, generalRight, table, auth.AllTables)
		}
	}
	return nil
}

// checkTableSpelling refuses a right on an absent table whose name differs only in letter case from a table
// that exists: granting or revoking it would have no effect. A right that the user already has can be changed.
func (c *call) checkTableSpelling(userName, table string) error {
	state := c.GetState()
	user := state.FindUser(userName)
	if state.FindTable(table) != nil || (user != nil && user.Rights[table] != "") {
		return nil
	}
	for _, existing := range state.ListClientTables() {
		if strings.EqualFold(existing.Name, table) {
			return fmt.Errorf("unknown table %q in a right: it differs only in letter case from %q", table,
				existing.Name)
		}
	}
	return nil
}
