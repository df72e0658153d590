package client

import (
	"context"

	"github.com/tervola/quorate/internal/api"
)

// Consumer is a named consumer of the change feed; see ChangesQuery.Consumer.
type Consumer = api.Consumer

// ListConsumers returns the user's named consumers, or every user's for an administrator.
func (c *Client) ListConsumers(ctx context.Context) ([]Consumer, error) {
	return runAdminQuery[[]Consumer](ctx, c, api.AdminConsumerList, nil)
}

// DropConsumer deletes a named consumer with its cursor.
func (c *Client) DropConsumer(ctx context.Context, name string) (CatalogChange, error) {
	return runAdminChange[CatalogChange](ctx, c, api.AdminConsumerDrop, api.NameArgument{Name: name})
}
