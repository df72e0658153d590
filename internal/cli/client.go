package cli

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/alecthomas/kong"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/cli/console"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// ClientCommands holds the commands that connect to a running cluster.
type ClientCommands struct {
	Put      PutCommand      `cmd:"" group:"Data" help:"Set a key, and print the receipt."`
	Get      GetCommand      `cmd:"" group:"Data" help:"Print a key's value."`
	Patch    PatchCommand    `cmd:"" group:"Data" help:"Change fields of a row that holds JSON."`
	Delete   DeleteCommand   `cmd:"" group:"Data" help:"Remove a key."`
	Add      AddCommand      `cmd:"" group:"Data" help:"Add to a counter."`
	Range    RangeCommand    `cmd:"" group:"Data" help:"Print the keys in [start, end)."`
	Query    QueryCommand    `cmd:"" group:"Data" help:"Print, count or sum the rows that an index selects."`
	Snapshot SnapshotCommand `cmd:"" group:"Data" help:"Take a snapshot of all tables, for --at."`
	Await    AwaitCommand    `cmd:"" group:"Data" help:"Wait until an earlier write meets a scope."`
	Outcome  OutcomeCommand  `cmd:"" group:"Data" help:"Look up a request ID."`
	Cancel   CancelCommand   `cmd:"" group:"Data" help:"Make the outcome of a request ID final."`
	Position PositionCommand `cmd:"" group:"Data" help:"Print a recent position, for --since."`
	Losses   LossesCommand   `cmd:"" group:"Data" help:"List the acknowledged writes that are lost or in doubt."`
	Changes  ChangesCommand  `cmd:"" group:"Data" help:"Print committed writes in log order."`
	Import   ImportCommand   `cmd:"" group:"Data" help:"Write the rows of a JSON Lines file."`
	Export   ExportCommand   `cmd:"" group:"Data" help:"Print tables as JSON Lines."`

	Status     StatusCommand     `cmd:"" group:"Administration" help:"Show the leader, replicas, scopes, grants and fences."`
	Plan       PlanCommand       `cmd:"" group:"Administration" help:"Say what would happen if some nodes went down."`
	Table      TableCommand      `cmd:"" group:"Administration" help:"Create, alter, drop or list tables."`
	Index      IndexCommand      `cmd:"" group:"Administration" help:"Create, drop or list the indexes of JSON rows."`
	Scope      ScopeCommand      `cmd:"" group:"Administration" help:"Define, explain, tune, degrade or restore commit scopes."`
	User       UserCommand       `cmd:"" group:"Administration" help:"Create, alter, drop or list users."`
	Consumer   ConsumerCommand   `cmd:"" group:"Administration" help:"List or drop the change feed's named consumers."`
	Node       NodeCommand       `cmd:"" group:"Administration" help:"Add, remove, promote or demote a member, or declare it lost."`
	Switchover SwitchoverCommand `cmd:"" group:"Administration" help:"Make a node the write leader."`
	Upgrade    UpgradeCommand    `cmd:"" group:"Administration" help:"Show or finalize a rolling upgrade."`
	Verify     VerifyCommand     `cmd:"" group:"Administration" help:"Compare every replica's rows at one position."`
	SlowWrites SlowWritesCommand `cmd:"" group:"Administration" help:"Show where the slowest recent writes of one node spent their time."`

	SlowRequests SlowRequestsCommand `cmd:"" group:"Administration" help:"Show the slowest recent reads and writes of one node or router."`
	HotKeys      HotKeysCommand      `cmd:"" group:"Administration" help:"Show the rows with the most conflicts and writes in the last 10 s."`
	Clients      ClientsCommand      `cmd:"" group:"Administration" help:"List the connections of one node or router."`
}

// ConnectionFlags selects a cluster and a user.
type ConnectionFlags struct {
	Addr      []string `default:"127.0.0.1:7400" env:"QUORATE_ADDR" placeholder:"HOST:PORT" help:"Client addresses of data nodes, tried in order (default: 127.0.0.1:7400)."`
	ClusterID string   `name:"cluster-id" env:"QUORATE_CLUSTER_ID" placeholder:"ID" help:"Use only this cluster (default: the one on which the addresses agree)."`
	TLS       bool     `name:"tls" env:"QUORATE_TLS" help:"Use TLS with the system's certificate authorities."`
	CA        string   `name:"ca" env:"QUORATE_CA" placeholder:"FILE" help:"Use TLS with this certificate authority."`
	User      string   `env:"QUORATE_USER" placeholder:"NAME" help:"User name."`
	Password  string   `env:"QUORATE_PASSWORD" help:"Password; other local users can read a flag, so prefer the variable."`
}

func (f *ConnectionFlags) GetClientOptions() (options client.Options, err error) {
	options = client.Options{Addresses: f.Addr, ClusterID: f.ClusterID, User: f.User, Password: f.Password}
	if f.TLS || f.CA != "" {
		options.TLS, err = client.LoadTLS(f.CA)
		options.AuthorityFile = f.CA
	}
	return options, err
}

// connectClient fails at once if no node accepts the connection.
func (f *ConnectionFlags) connectClient(ctx context.Context) (connected *client.Client, err error) {
	options, err := f.GetClientOptions()
	if err != nil {
		return nil, err
	}
	if connected, err = client.New(options); err != nil {
		return nil, err
	}
	err = connected.Connect(ctx)
	// Release 0.1.0 accepted any password, so an invalid one is still tried.
	cause := auth.ValidatePassword(f.Password)
	if errors.Is(err, client.ErrNoAuth) && f.Password != "" && cause != nil {
		err = fmt.Errorf("%w; the given %w", err, cause)
	}
	return connected, err
}

// FormatFlag selects the format of a command's result.
type FormatFlag struct {
	JSON bool `name:"json" help:"Print JSON."`
}

func (f FormatFlag) newConsole() *console.Console {
	return &console.Console{Output: os.Stdout, Diagnostics: os.Stderr, JSON: f.JSON}
}

// ClientFlags gives a *session to the Run method of the command that embeds it, and of its subcommands.
type ClientFlags struct {
	ConnectionFlags `group:"Connection flags"`
	FormatFlag
}

// session lasts until the process exits.
type session struct {
	*client.Client
	*console.Console
}

// AfterApply is a hook of kong.
func (f *ClientFlags) AfterApply(command *kong.Context) error {
	return command.BindToProvider(func(ctx context.Context) (*session, error) {
		connected, err := f.connectClient(ctx)
		if attempt, isAttempt := command.Selected().Target.Addr().Interface().(identifiedCommand); isAttempt {
			err = explainConnectError(attempt.getRequestID(), err)
		}
		return &session{connected, f.newConsole()}, err
	})
}

// printWith returns a function that prints the result of a call, or returns its error.
func printWith[Result any](printResult func(Result) error) func(Result, error) error {
	return func(result Result, err error) error {
		if err != nil {
			return err
		}
		return printResult(result)
	}
}
