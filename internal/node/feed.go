package node

import (
	"cmp"
	"context"
	"errors"
	"strconv"

	"github.com/tervola/quorate/internal/frontend/feed"
	"github.com/tervola/quorate/internal/frontend/nodebackend"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/admin"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

// feedCluster implements feed.Cluster.
type feedCluster struct {
	*service.Service
	*nodebackend.Backend
	instance *instance
}

func (c feedCluster) Propose(ctx context.Context, command metadata.Command) error {
	return c.instance.proposeCommand(ctx, command)
}

// ReportReadFailure leaves the damage of the store to the store, which reports its own. A stop or a demotion closes the
// store while pages are being read.
func (c feedCluster) ReportReadFailure(err error) {
	if errors.Is(err, kvstore.ErrClosed) {
		return
	}
	c.instance.node.logger.Error("the change feed cannot read this node's files", "error", err)
	if errors.Is(err, storage.ErrLogCorrupt) {
		c.instance.reportDamage(err)
	}
}

func (d *dataPlane) newFeed(cluster feedCluster) *feed.Feed {
	changes := feed.New(d.log, d.store, cluster)
	changes.SetAccessTimeout(cmp.Or(d.instance.node.options.AccessTimeout, defaultAccessTimeout))
	changes.SetCacheBytes(d.instance.node.options.Memory.ScaleQueue(feed.DefaultCacheBytes))
	if source := d.instance.node.options.FeedArchive; source != nil {
		changes.SetArchive(source)
	}
	return changes
}

func (c adminCluster) GetConsumers() admin.Consumers { return c.instance.data.feed }

func (w sampleWriter) writeFeed(stats feed.Stats) {
	w.writeCounter("quorate_feed_pages_total", "CHANGES commands that this node has served.", float64(stats.PageCount))
	w.writeCounter("quorate_feed_backlog_reads_total", "Reads of the log for consumers that were behind its cache.",
		float64(stats.BacklogChunkCount))
	w.writeGauge("quorate_feed_cache_bytes", "Memory of the change feed's decoded frames.", float64(stats.CachedBytes))
}

func (w sampleWriter) writeConsumers(ctx context.Context, changes *feed.Feed) {
	consumers, _ := changes.ListAllConsumers(ctx) // A leader that cannot read has alerts of its own.
	for _, consumer := range consumers {
		labels := []string{"consumer", consumer.Name}
		if consumer.Partition.Count > 0 {
			labels = append(labels, "partition", strconv.Itoa(consumer.Partition.Index))
		}
		w.writeGauge("quorate_consumer_lag_seconds", "Age of a named consumer's cursor, or 0 if no change follows it.",
			float64(consumer.LagMillis)/1000, labels...)
	}
}
