package bench

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"slices"
	"sync"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
)

const (
	// testTable holds smallRowCount rows of getSmallValue and largeRowCount rows of getLargeValue.
	testTable                    = "rows"
	smallRowCount, largeRowCount = 100_000, 32
	transactionSize              = 1000
)

// The values are random base64 text, which barely compresses.
var (
	getSmallValue = sync.OnceValue(func() string { return generateText(200) })
	getLargeValue = sync.OnceValue(func() string { return generateText(1 << 20) })
)

// testCluster is a new local cluster with the rows that TimeInterfaces and MeasureInterference read. Both write
// arbitrary keys and change the catalog, so they never use a cluster that holds other data.
type testCluster struct {
	*devcluster.Cluster
	// Neither gateway nor otherGateway is the leader.
	leader, gateway, otherGateway devcluster.Node
	// entry receives the measured requests. It is the first router, or else gateway.
	entry  devcluster.Node
	client *client.Client
}

// prepareTestCluster loads the rows. The caller closes the result's client.
func prepareTestCluster(ctx context.Context, cluster *devcluster.Cluster) (*testCluster, error) {
	nodes := cluster.GetManifest().GetDataNodes()
	first, err := client.New(client.Options{Addresses: []string{nodes[0].ClientAddress}})
	if err != nil {
		return nil, err
	}
	defer first.Close()
	if err := loadTestRows(ctx, first); err != nil {
		return nil, fmt.Errorf("load the rows: %w", err)
	}
	status, err := first.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	leaderIndex := slices.IndexFunc(nodes, func(node devcluster.Node) bool { return node.Name == status.Leader })
	if leaderIndex < 0 || len(nodes) < 3 {
		return nil, fmt.Errorf("expected a leader and at least 3 data nodes; found leader %q and %d nodes", status.Leader,
			len(nodes))
	}
	t := &testCluster{
		Cluster: cluster, leader: nodes[leaderIndex], gateway: nodes[(leaderIndex+1)%len(nodes)],
		otherGateway: nodes[(leaderIndex+2)%len(nodes)],
	}
	t.entry = append(t.listRouters(), t.gateway)[0]
	t.client, err = client.New(client.Options{Addresses: []string{t.entry.ClientAddress}})
	return t, err
}

func (t *testCluster) listRouters() (routers []devcluster.Node) {
	for _, router := range t.GetManifest().Routers {
		routers = append(routers, devcluster.Node{
			Name: router.Name, PID: router.PID, LogFile: router.LogFile,
			ClientAddress: router.ClientAddress, HTTPAddress: router.HTTPAddress,
		})
	}
	return routers
}

func loadTestRows(ctx context.Context, connected *client.Client) error {
	_, err := connected.CreateTable(ctx, client.TableSettings{Name: testTable})
	for first := 0; err == nil && first < smallRowCount; first += transactionSize {
		_, err = connected.Commit(ctx, client.WriteOptions{}, listPuts("small", first)...)
	}
	for index := 0; err == nil && index < largeRowCount; index++ {
		_, err = connected.Put(ctx, testTable, getLargeKey(index), []byte(getLargeValue()))
	}
	return err
}

func generateText(size int) string {
	data := make([]byte, size)
	_, _ = rand.Read(data) // It never fails.
	return base64.RawURLEncoding.EncodeToString(data)[:size]
}

func formatKey(prefix string, index int) string { return fmt.Sprintf("%s/%07d", prefix, index) }

func getSmallKey(serial int) string { return formatKey("small", serial*7919%(smallRowCount-10_000)) }

func getLargeKey(serial int) string { return formatKey("large", serial%largeRowCount) }

func listPuts(prefix string, firstIndex int) []client.Operation {
	operations := make([]client.Operation, transactionSize)
	for i := range operations {
		operations[i] = client.Put(testTable, formatKey(prefix, firstIndex+i), []byte(getSmallValue()))
	}
	return operations
}

// buildTransaction returns a TXN of transactionSize operations on consecutive keys, each followed by suffix.
func buildTransaction(operation, prefix string, firstIndex int, suffix ...string) []string {
	arguments := []string{"TXN"}
	for i := range transactionSize {
		arguments = append(append(arguments, operation, testTable, formatKey(prefix, firstIndex+i)), suffix...)
	}
	return arguments
}
