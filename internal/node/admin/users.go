package admin

import (
	"fmt"
	"strings"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/strictjson"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// userArgument is api.UserDefinition, except that an empty password is an error instead of keeping the old one.
type userArgument struct {
	Name     string                    `json:"name"`
	Password strictjson.NonEmptyString `json:"password,omitempty"`
	Rights   map[string]string         `json:"rights"`
}

func (c *call) listUsers(struct{}) ([]api.UserDefinition, error) {
	return convertAll(c.GetState().Users, func(user metadata.User) api.UserDefinition {
		return api.UserDefinition{Name: user.Name, Rights: user.Rights}
	}), nil
}

func (c *call) createUser(definition userArgument) (api.CatalogChange, error) {
	user, err := c.prepareUser(definition)
	switch {
	case err != nil:
	case user.PasswordHash == "":
		err = fmt.Errorf("user %.80q needs a password", user.Name)
	case len(c.GetState().Users) == 0 && user.Rights[auth.AllTables] != auth.Admin.String():
		err = fmt.Errorf("the first user ends anonymous access, so it needs the admin right on %q", auth.AllTables)
	default:
		return c.commitCommand(user.Name, metadata.Command{CreateUser: user})
	}
	return api.CatalogChange{}, err
}

func (c *call) alterUser(definition userArgument) (api.CatalogChange, error) {
	user, err := c.prepareUser(definition)
	if err != nil {
		return api.CatalogChange{}, err
	}
	return c.commitCommand(user.Name, metadata.Command{AlterUser: user})
}

func (c *call) dropUser(user api.NameArgument) (api.CatalogChange, error) {
	return c.commitCommand(user.Name, metadata.Command{DropUser: user.Name})
}

// prepareUser authorizes a change of a user, and returns it with canonical rights and a hashed password.
func (c *call) prepareUser(definition userArgument) (user *metadata.User, err error) {
	password := string(definition.Password)
	if password != "" {
		definition.Password = "(redacted)"
	}
	if err := c.requireAdmin(auth.AllTables, definition); err != nil {
		return nil, err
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
	if password != "" {
		user.PasswordHash, err = auth.HashPassword(password)
	}
	return user, err
}

// checkTableSpelling refuses a right on an absent table whose name differs only in letter case from a table
// that exists: granting or revoking it would have no effect. A right that the user already has can be changed.
func (c *call) checkTableSpelling(userName, table string) error {
	state := c.GetState()
	user := state.FindUser(userName)
	if state.FindTable(table) != nil || user != nil && user.Rights[table] != "" {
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
