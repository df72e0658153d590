package faultsuite

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/verify/historycheck"
)

// The administrator of a local cluster. It listens on loopback only, and holds nothing but the workload.
const (
	localAdminName     = "admin"
	localAdminPassword = "fault-suite"
)

// user is an identity under which connections send requests.
type user struct {
	name, password string
	// lastRequestNumber starts at 0 for every user, so all of them use the same request IDs at about the same time.
	lastRequestNumber atomic.Uint64
}

// secureLocalCluster creates the administrator, unless an earlier run has, and sets the credentials of options.
func secureLocalCluster(ctx context.Context, options *client.Options) error {
	anonymous, err := client.New(*options)
	if err != nil {
		return err
	}
	defer anonymous.Close()
	options.User = localAdminName
	options.Password = localAdminPassword
	_, err = anonymous.CreateUser(ctx, client.User{
		Name: localAdminName, Password: localAdminPassword, Rights: map[string]string{"*": "admin"},
	})
	if errors.Is(err, client.ErrNoAuth) {
		return nil
	}
	return err
}

// createUsers fills r.users. It adds none to a cluster without users, whose other clients that would lock out.
func (r *Run) createUsers(ctx context.Context) error {
	r.users = []*user{{name: r.options.Client.User, password: r.options.Client.Password}}
	rights := map[string]string{}
	for _, table := range historycheck.Tables {
		rights[table.Name] = "write"
	}
	for r.options.Client.User != "" && len(r.users) < r.options.UserCount {
		name := fmt.Sprintf("fault_suite_%s_%d", strings.TrimSuffix(r.codec.runPrefix, "/"), len(r.users))
		created := &user{name: name, password: rand.Text()}
		_, err := r.Admin.CreateUser(ctx, client.User{Name: name, Password: created.password, Rights: rights})
		if err != nil {
			return err
		}
		r.users = append(r.users, created)
	}
	return nil
}

func (r *Run) dropUsers(ctx context.Context) (err error) {
	for _, created := range r.users[1:] {
		_, dropErr := r.Admin.DropUser(ctx, created.name)
		err = errors.Join(err, dropErr)
	}
	return err
}
