// Package cli defines the commands and flags of the quorate program.
package cli

import (
	"context"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strconv"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/tervola/quorate/internal/api"
)

var version = api.GetRelease().Version

// Commands is the command line.
type Commands struct {
	Version kong.VersionFlag `help:"Print the version."`

	Dev   DevCommand   `cmd:"" group:"Local cluster" help:"Run a cluster on this machine, with one process per node."`
	Fault FaultCommand `cmd:"" group:"Local cluster" help:"Inject a fault into a running 'quorate dev'."`
	ClientCommands
	BackupCommands
	Bench  BenchCommand  `cmd:"" group:"Benchmark" help:"Measure a cluster and check its answers."`
	Serve  ServeCommand  `cmd:"" group:"Server" help:"Run one production node."`
	Router RouterCommand `cmd:"" group:"Server" help:"Give Redis libraries one address that follows the healthy nodes."`
	Init   InitCommand   `cmd:"" group:"Server" help:"Form a new cluster from running, empty nodes."`
	Config ConfigCommand `cmd:"" group:"Server" help:"Check a configuration file."`
	Certs  CertsCommand  `cmd:"" group:"Server" help:"Generate a certificate authority and the nodes' TLS certificates."`
}

// Run parses the process's arguments into commands, and runs the selected one. It exits after an error.
func Run(name, description string, commands any) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	// A second signal ends the process at once.
	context.AfterFunc(ctx, stop)
	arguments := os.Args[1:]
	if len(arguments) == 0 {
		arguments = []string{"--help"}
	}
	parser := newParser(ctx, commands, kong.Name(name), kong.Description(description), ignoreOtherCommands(commands, arguments[0]))
	command, err := parser.Parse(arguments)
	if err == nil {
		err = command.Run()
	}
	parser.FatalIfErrorf(err)
}

func newParser(ctx context.Context, commands any, options ...kong.Option) *kong.Kong {
	return kong.Must(commands, append(slices.Concat(options, listMappers()),
		kong.Vars{"version": version, "cores": strconv.Itoa(runtime.GOMAXPROCS(0))},
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)...)
}
