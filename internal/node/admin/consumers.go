package admin

import (
	"context"

	"github.com/tervola/quorate/internal/api"
)

// Consumers holds the change feed's named consumers. It checks the rights of user itself.
type Consumers interface {
	ListConsumers(ctx context.Context, user string) ([]api.Consumer, error)
	DropConsumer(ctx context.Context, user, name string) error
}

func (c *call) listConsumers(struct{}) ([]api.Consumer, error) {
	return c.GetConsumers().ListConsumers(c.ctx, c.user)
}

func (c *call) dropConsumer(consumer api.NameArgument) (api.CatalogChange, error) {
	return api.CatalogChange{LeaderApplied: true}, c.GetConsumers().DropConsumer(c.ctx, c.user, consumer.Name)
}
