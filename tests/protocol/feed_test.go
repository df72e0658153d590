package protocol_test

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

func connectAddresses(t *testing.T, addresses ...string) *client.Client {
	return clustertest.NewClient(t, client.Options{Addresses: addresses})
}

func (c *routedCluster) getNodeConnectionCount() int {
	_, metrics := c.getPage("/metrics")
	match := regexp.MustCompile(`(?m)^quorate_router_node_connections (\d+)`).FindStringSubmatch(metrics)
	count, err := strconv.Atoi(match[1])
	require.NoError(c.t, err)
	return count
}

func TestBlockedChangesLeavesANodeThatIsDisconnected(t *testing.T) {
	for _, fault := range []string{"partition", "pause"} {
		t.Run(fault, func(t *testing.T) {
			c := startRoutedCluster(t)
			leader, _ := findLeaderAndReplica(t, c.Cluster)
			routed, nodes := c.dialRouter(), c.GetManifest().GetDataNodes()
			name := c.waitForReplica(routed)
			replica := nodes[slices.IndexFunc(nodes, func(node devcluster.Node) bool { return node.Name == name })]
			direct := dialAddress(t, replica.ClientAddress)
			database := connectAddresses(t, replica.ClientAddress, leader.ClientAddress)
			first := client.Put("bookings", "first", nil)
			receipt, err := database.Commit(t.Context(), client.WriteOptions{Scope: "all"}, first)
			require.NoError(t, err)
			query := client.ChangesQuery{After: receipt.Position, Table: "bookings"}
			_, err = database.GetChanges(t.Context(), query)
			require.NoError(t, err)
			line := "CHANGES " + receipt.Position.String() + " TABLE bookings BLOCK 300000"
			routed.sendLine(line)
			c.injectFault(fault + " " + replica.Name)
			dialAddress(t, leader.ClientAddress).requireSuccess("PUT bookings second v SCOPE majority")

			direct.sendLine(line)
			ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
			defer cancel()
			query.Block = api.MaxChangesBlock
			page, err := database.GetChanges(ctx, query)
			require.NoError(t, err)
			require.Len(t, page.Changes, 1)
			assert.Equal(t, "second", page.Changes[0].Key)
			assert.Len(t, routed.readReply().GetField("changes").Elements, 1)
			if fault == "partition" {
				assert.Regexp(t, "^REFUSED no leader", direct.readReply().GetText())
			}
		})
	}
}

func TestCursorIsServedByAnyNodeThatRetainsIt(t *testing.T) {
	c := startRoutedCluster(t, "log_retention=1MiB")
	leader, replica := findLeaderAndReplica(t, c.Cluster)
	writer, routed := dialAddress(t, leader.ClientAddress), c.dialRouter()
	putKey := func(key string) string {
		return writer.requireSuccess("PUT bookings " + key + " v SCOPE majority").GetField("position").GetText()
	}
	lacksCursor := func(connection *rawConnection, cursor string) bool {
		return strings.Contains(connection.runLine("CHANGES "+cursor+" TABLE bookings").GetText(), "no longer retained")
	}
	trimmed, value := putKey("first"), make([]byte, api.MaxValueBytes)
	putKey("second")
	for _, node := range c.GetManifest().GetDataNodes() {
		for connection := dialAddress(t, node.ClientAddress); !lacksCursor(connection, trimmed); {
			_, _ = rand.Read(value)
			_, err := writer.Write(resp.AppendCommand(nil, "PUT", "events", "large", string(value)))
			require.NoError(t, err)
			writer.readReply()
		}
	}
	cursor := putKey("third")
	putKey("fourth")
	for _, node := range c.GetManifest().GetDataNodes() {
		if node.Name != leader.Name {
			c.injectFault("wipe " + node.Name)
			c.injectFault("start " + node.Name)
			require.Eventually(t, func() bool {
				return writer.runLine("PUT events probe v SCOPE all").GetField("rule").GetText() == "ALL CLUSTER"
			}, waitTimeout, pollInterval)
			require.True(t, lacksCursor(dialAddress(t, node.ClientAddress), cursor))
		}
	}
	c.waitForReplica(routed)

	runChanges := func(address, cursor string) string {
		command := exec.CommandContext(t.Context(), clustertest.GetExecutable(),
			"changes", cursor, "--table", "bookings", "--addr", address)
		output, _ := command.CombinedOutput() // The output shows a failure.
		return string(output)
	}
	for _, address := range []string{c.router.ClientAddress, replica.ClientAddress} {
		assert.Contains(t, runChanges(address, cursor), "fourth")
		assert.Regexp(t, "no longer retained by any node.*reload the tables", runChanges(address, trimmed))
	}
	assert.NotContains(t, dialAddress(t, replica.ClientAddress).runLine("CHANGES "+cursor).GetText(), "reload")
	changes := routed.requireSuccess("CHANGES " + cursor + " TABLE bookings BLOCK 300000").GetField("changes").Elements
	require.Len(t, changes, 1)

	// The only node that retains the cursor will return.
	c.injectFault("stop " + leader.Name)
	c.waitForReplica(routed)
	refusal := routed.runLine("CHANGES " + cursor).GetText()
	assert.Regexp(t, "^REFUSED .*"+leader.ClientAddress+" may retain them", refusal)
}

func TestRouterBoundsTheCommandsThatItRelays(t *testing.T) {
	const consumerCount, maxConnectionCount = 200, 100
	c := startRoutedCluster(t)
	writer := c.dialRouter()
	cursor := writer.requireSuccess("PUT bookings first v").GetField("position").GetText()
	var consumers []*rawConnection
	for i := range consumerCount {
		consumer := c.dialRouter()
		// The ADD runs once the router has started the commands before it.
		consumer.sendLine(fmt.Sprintf("CHANGES %s TABLE bookings LIMIT %d BLOCK 300000\r\n%sADD events n 1 ID %d",
			cursor, 1+i, strings.Repeat("LOSSES\r\n", 5), i))
		consumers = append(consumers, consumer)
	}
	require.Eventually(t, func() bool {
		assert.Less(t, c.getNodeConnectionCount(), maxConnectionCount)
		return t.Failed() || writer.runLine("GET events n").GetField("value").GetText() == strconv.Itoa(consumerCount)
	}, waitTimeout, pollInterval)
	c.injectFault("kill " + c.waitForReplica(writer))

	// Together, the replies exceed the router's limit on unread ones.
	large := strings.Repeat("x", api.MaxValueBytes)
	_, err := writer.Write(resp.AppendCommand(nil, "PUT", "bookings", "large", large))
	require.NoError(t, err)
	var reading sync.WaitGroup
	for _, consumer := range consumers {
		reading.Go(func() {
			reply, err := consumer.reader.ReadValue()
			changes := reply.GetField("changes").Elements
			if assert.NoError(t, err) && assert.Len(t, changes, 1, reply.GetText()) {
				assert.Len(t, changes[0].GetField("value").Bytes, len(large))
			}
		})
	}
	reading.Wait()
	assert.Less(t, c.getNodeConnectionCount(), maxConnectionCount)
}

// Each large page takes one of two turns, which a consumer that never reads must not keep.
func TestUnreadLargePagesBlockNoConsumer(t *testing.T) {
	const consumerCount = 5
	t.Parallel()
	node := clustertest.StartCluster(t, devcluster.Options{Groups: "a=1"}).GetManifest().GetDataNodes()[0]
	database, large := connectAddresses(t, node.ClientAddress), []byte(strings.Repeat("x", api.MaxValueBytes))
	for range 4 {
		_, err := database.Put(t.Context(), "bookings", "large", large)
		require.NoError(t, err)
	}
	request := formatHTTPRequest("/v1/changes", `{"position": "0:0"}`)
	for range consumerCount {
		dialAddress(t, node.ClientAddress).sendLine(strings.Repeat("CHANGES 0:0\r\n", 4))
		dialAddress(t, node.HTTPAddress).sendLine(request)
	}
	for range consumerCount {
		page, err := database.GetChanges(t.Context(), client.ChangesQuery{})
		require.NoError(t, err)
		require.Len(t, page.Changes, 4)
		connection := dialAddress(t, node.HTTPAddress)
		connection.sendLine(request)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		byteCount, err := io.Copy(io.Discard, response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.Greater(t, byteCount, int64(4*len(large)))
	}
}

// Consumers with every kind of BLOCK and LIMIT share the router's waits, while writes race with each of them.
func TestRoutedConsumersMissNoChange(t *testing.T) {
	const transactionCount = 60
	c := startRoutedCluster(t)
	database := connectAddresses(t, c.router.ClientAddress)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	var consumers sync.WaitGroup
	defer consumers.Wait()
	for i, block := range []time.Duration{0, 5 * time.Millisecond, time.Second, time.Second, time.Minute, time.Minute} {
		consumers.Go(func() {
			query := client.ChangesQuery{Table: "bookings", Limit: 1 + 3*(i%2), Block: block}
			for serial := 0; serial < 2*transactionCount; {
				page, err := database.GetChanges(ctx, query)
				if !assert.NoError(t, err) {
					return
				}
				assert.Zero(t, len(page.Changes)%2, "a page holds whole transactions")
				assert.LessOrEqual(t, len(page.Changes), query.Limit+1)
				for _, change := range page.Changes {
					assert.Equal(t, strconv.Itoa(serial), change.Key)
					assert.Equal(t, serial%2 == 1, change.Deleted)
					serial++
				}
				query.After = page.Next
			}
		})
	}
	for i := range transactionCount {
		padding := make([]byte, i%3*api.MaxValueBytes/100)
		_, err := database.Commit(ctx, client.WriteOptions{},
			client.Put("bookings", strconv.Itoa(2*i), padding), client.Delete("bookings", strconv.Itoa(2*i+1)))
		require.NoError(t, err)
		_, err = database.Put(ctx, "events", "other", nil)
		require.NoError(t, err)
		time.Sleep(time.Duration(i%4) * 10 * time.Millisecond)
	}
}
