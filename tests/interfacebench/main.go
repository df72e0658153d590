// Command interfacebench times each data command through RESP, HTTP, the Go client and the command line, and
// measures what floods of requests cost other clients. It runs against a `quorate dev` cluster with at least
// three data nodes, and prints Markdown tables. The mode "inputs" starts its own cluster.
// See docs/results.md#interfaces.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"regexp"
	"slices"
	"time"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
)

// target is the cluster under test.
type target struct {
	// gateway receives the measured requests and the floods. Neither it nor otherGateway is the leader.
	leader, gateway, otherGateway devcluster.Node
	client                        *client.Client
	executable                    string
}

func main() {
	directory := flag.String("dir", "", "a running `quorate dev` cluster's directory; for inputs, a new one (required)")
	executable := flag.String("executable", "quorate", "the quorate binary whose commands are timed")
	filter := flag.String("run", "", "a regular expression that selects cases by name")
	duration := flag.Duration("duration", 5*time.Second, "the duration of each flood")
	var job mainJob
	flag.IntVar(&job.rate, "rate", 5000, "for inputs: the writes per second of the main job")
	flag.IntVar(&job.connectionCount, "connections", 900, "for inputs: the connections of the main job")
	flag.StringVar(&job.groups, "groups", "a=1,b=1,c=1", "for inputs: the groups of the cluster")
	flag.IntVar(&job.openFileLimit, "open-files", 0, "for inputs: each node's open file limit (default: inherited)")
	flag.IntVar(&job.routerCount, "routers", 0, "for inputs: the routers of the main job; the first gets the inputs")
	flag.Parse()
	if err := runMode(context.Background(), flag.Arg(0), *directory, *executable, *filter, *duration, job); err != nil {
		log.Fatal(err)
	}
}

func runMode(
	ctx context.Context, mode, directory, executable, filter string, duration time.Duration, job mainJob,
) error {
	if directory == "" || !slices.Contains([]string{"timings", "floods", "inputs"}, mode) {
		return errors.New("usage: interfacebench -dir D [flags] timings|floods|inputs")
	}
	selector, err := regexp.Compile(filter)
	if err != nil {
		return err
	}
	if mode == "inputs" {
		job.executable = executable
		job.duration = duration
		return job.runInputs(ctx, directory, selector)
	}
	cluster, err := connectTarget(ctx, directory)
	if err != nil {
		return err
	}
	defer cluster.client.Close()
	cluster.executable = executable
	if err := cluster.loadRows(ctx); err != nil {
		return err
	}
	if mode == "timings" {
		return cluster.runTimings(ctx, selector)
	}
	return cluster.runFloods(ctx, selector, duration)
}

func connectTarget(ctx context.Context, directory string) (*target, error) {
	manifest, err := devcluster.ReadManifest(directory)
	if err != nil {
		return nil, err
	}
	nodes := manifest.GetDataNodes()
	first, err := client.New(client.Options{Addresses: []string{nodes[0].ClientAddress}})
	if err != nil {
		return nil, err
	}
	defer first.Close()
	status, err := first.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	leaderIndex := slices.IndexFunc(nodes, func(node devcluster.Node) bool { return node.Name == status.Leader })
	if leaderIndex < 0 || len(nodes) < 3 {
		return nil, fmt.Errorf("expected a leader and at least 3 data nodes; found leader %q and %d nodes", status.Leader,
			len(nodes))
	}
	cluster := &target{
		leader: nodes[leaderIndex], gateway: nodes[(leaderIndex+1)%len(nodes)],
		otherGateway: nodes[(leaderIndex+2)%len(nodes)],
	}
	cluster.client, err = client.New(client.Options{Addresses: []string{cluster.gateway.ClientAddress}})
	return cluster, err
}
