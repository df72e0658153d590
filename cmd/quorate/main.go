// Command quorate is the Quorate database server and its command-line tools.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

const version = "0.3.0"

// Commands is the command line.
type Commands struct {
	Version kong.VersionFlag `help:"Print the version."`

	Dev        DevCommand        `cmd:"" group:"Local cluster" help:"Run a cluster on this machine, with one process per node."`
	Fault      FaultCommand      `cmd:"" group:"Local cluster" help:"Inject a fault into a running 'quorate dev'."`
	FaultSuite FaultSuiteCommand `cmd:"" group:"Local cluster" help:"Inject random faults under load, and check every reply against the promises."`
	Scenario   ScenarioCommand   `cmd:"" group:"Local cluster" help:"Reproduce a failure under load, and draw its timeline."`
	ClientCommands
	BackupCommands
	Bench  BenchCommand  `cmd:"" group:"Benchmark" help:"Measure a cluster and check its answers."`
	Serve  ServeCommand  `cmd:"" group:"Server" help:"Run one production node."`
	Router RouterCommand `cmd:"" group:"Server" help:"Give Redis libraries one address that follows the healthy nodes."`
	Init   InitCommand   `cmd:"" group:"Server" help:"Form a new cluster from running, empty nodes."`
	Certs  CertsCommand  `cmd:"" group:"Server" help:"Generate a certificate authority and the nodes' TLS certificates."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	// A second signal ends the process at once.
	context.AfterFunc(ctx, stop)
	parser := newParser(ctx, new(Commands))
	arguments := os.Args[1:]
	if len(arguments) == 0 {
		arguments = []string{"--help"}
	}
	command, err := parser.Parse(arguments)
	if err == nil {
		err = command.Run()
	}
	parser.FatalIfErrorf(err)
}

func newParser(ctx context.Context, commands *Commands) *kong.Kong {
	return kong.Must(commands, append(listMappers(),
		kong.Name("quorate"),
		kong.Vars{"version": version},
		kong.Description("A replicated database in which every commit states the durability rule that it met."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)...)
}
