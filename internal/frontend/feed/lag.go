package feed

import (
	"context"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/feed/consumers"
)

// ListConsumers returns the named consumers that user may use.
func (f *Feed) ListConsumers(ctx context.Context, user string) ([]api.Consumer, error) {
	listed, err := f.consumers.ListConsumers(ctx, user)
	return f.describeConsumers(listed), err
}

// ListAllConsumers returns the named consumers of every user.
func (f *Feed) ListAllConsumers(ctx context.Context) ([]api.Consumer, error) {
	listed, err := f.consumers.ListAllConsumers(ctx)
	return f.describeConsumers(listed), err
}

// DropConsumer deletes a named consumer on behalf of user.
func (f *Feed) DropConsumer(ctx context.Context, user, name string) error {
	return f.consumers.DropConsumer(ctx, user, name)
}

// describeConsumers adds the lag behind this node's applied log. A consumer of an idle table has none.
func (f *Feed) describeConsumers(listed []consumers.Consumer) []api.Consumer {
	lastWriteIndexes := map[string]uint64{}
	for _, table := range f.cluster.GetState().ListClientTables() {
		lastWriteIndexes[table.Name] = f.store.GetLastWriteIndex(&table.ID)
		lastWriteIndexes[""] = max(lastWriteIndexes[""], lastWriteIndexes[table.Name])
	}
	described := make([]api.Consumer, len(listed))
	for i, consumer := range listed {
		described[i] = api.Consumer{
			Name: consumer.Name, User: consumer.User, Table: consumer.Table, Position: consumer.Position,
			Partition: api.Partition{Index: consumer.PartitionIndex, Count: consumer.PartitionCount},
		}
		if lastWriteIndexes[consumer.Table] > consumer.Position.Index {
			described[i].LagMillis = max(f.store.GetAppliedMillis()-consumer.UnixMillis, 0)
		}
	}
	return described
}
