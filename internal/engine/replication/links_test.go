package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tervola/quorate/internal/api"
)

func TestFanOutSeesTheQueueOfItsSlowestLinks(t *testing.T) {
	const allNodes, queueDelay = api.NodeSet(0xff), 40 * time.Millisecond
	for name, test := range map[string]struct {
		queued                 api.NodeSet
		riseDuration, expected time.Duration
	}{
		"one link":          {0b1, time.Second, 0},
		"half of the links": {0b1010101, time.Second, queueDelay},
		"slow rise":         {allNodes, 10 * time.Minute, queueDelay},
	} {
		monitor := linkMonitor{estimator: new(pathEstimator), nodes: allNodes}
		for now := time.Duration(0); now <= test.riseDuration; now += linkInterval {
			for node := range allNodes.All() {
				roundTrip := time.Millisecond
				if test.queued.Contains(node) {
					roundTrip += queueDelay * (now / linkInterval) / (test.riseDuration / linkInterval)
				}
				monitor.estimator.addSample(node, roundTrip)
			}
			sampled, _ := monitor.estimator.endInterval(now+linkInterval, 0)
			monitor.update(now, sampled)
		}
		assert.Equal(t, test.expected, monitor.slowestDelay, name)
		isQueueShared := 2*test.queued.Count() > allNodes.Count()
		assert.Equal(t, isQueueShared, monitor.queueDelay > 0, name)
	}
}
