package feed_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

// Half of the data nodes commit with the witness's vote, and every later leader has those writes (F1131).
func TestFeedContinuesOnHalfOfTheDataNodes(t *testing.T) {
	for _, groups := range []string{"a=1,b=1", "a=2,b=2"} {
		t.Run(groups, func(t *testing.T) {
			f := &fixture{Cluster: clustertest.StartCluster(t, devcluster.Options{Groups: groups}), t: t}
			for _, node := range f.GetManifest().GetDataNodes() {
				f.addresses = append(f.addresses, node.ClientAddress)
			}
			f.database = clustertest.NewClient(t, client.Options{Addresses: f.addresses})
			query := client.ChangesQuery{After: f.putKey("earlier"), Table: "bookings"}
			_, replicas := f.listNodes()
			var pausedNames []string
			for _, node := range replicas[:len(f.addresses)/2] {
				pausedNames = append(pausedNames, node.Name)
				f.addresses = slices.DeleteFunc(slices.Clone(f.addresses), func(other string) bool { return other == node.ClientAddress })
			}
			require.NoError(t, f.InjectFault("pause", strings.Join(pausedNames, ",")))
			half := clustertest.NewClient(t, client.Options{Addresses: f.addresses})
			f.waitUntil("half of the data nodes commit a write", func() bool {
				_, err := half.Commit(t.Context(), client.WriteOptions{Scope: "async"}, client.Put("bookings", "later", []byte("value")))
				return err == nil
			})
			for _, address := range f.addresses {
				f.waitUntil("the node serves the write", func() bool {
					changes := f.sendRESP(address, "CHANGES "+query.After.String()+" TABLE bookings").GetField("changes").Elements
					return len(changes) > 0 && changes[0].GetField("key").GetText() == "later"
				})
			}
		})
	}
}
