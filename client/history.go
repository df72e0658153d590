package client

import (
	"context"

	"github.com/tervola/quorate/internal/api"
)

type (
	// AdviceArgument names a scope, and optionally a target share from 0 to 1 and a period.
	AdviceArgument = api.AdviceArgument
	// ScopeAdvice says what other timeouts would have given a scope's recorded writes.
	ScopeAdvice = api.ScopeAdvice
	// AdvicePoint is an element of ScopeAdvice.Curve.
	AdvicePoint = api.AdvicePoint
	// NodeCost is an element of ScopeAdvice.Nodes.
	NodeCost = api.NodeCost
	// SlowRequests lists the slowest recent reads and writes of one node's or router's clients.
	SlowRequests = api.SlowRequests
	// SlowRequest is an element of SlowRequests.Requests.
	SlowRequest = api.SlowRequest
	// RowName is the table and the key of a row in a report.
	RowName = api.RowName
	// HotKeys lists the rows with the most conflicts, and then those with the most operations.
	HotKeys = api.HotKeys
	// HotKey is an element of HotKeys.Keys.
	HotKey = api.HotKey
	// TableSize has the estimated rows and bytes of a table.
	TableSize = api.TableSize
	// ClientList describes the connections of one node or router.
	ClientList = api.ClientList
	// ClientGroup is an element of ClientList.Clients.
	ClientGroup = api.ClientGroup
	// History holds the last hour's samples and the event log.
	History = api.History
	// Sample is an element of History.Samples.
	Sample = api.Sample
	// WriteStats describes the writes of a Sample.
	WriteStats = api.WriteStats
	// ClusterEvent is an element of History.Events and of Status.Log.
	ClusterEvent = api.ClusterEvent
)

// AdviseScope returns the lowest timeout of a scope's first step that would have given a share of strict receipts.
func (c *Client) AdviseScope(ctx context.Context, argument AdviceArgument) (ScopeAdvice, error) {
	c.selectNode(ctx)
	return runAdmin[ScopeAdvice](ctx, c, &command{replyTimeout: adminTimeout}, api.AdminScopeAdvise, argument)
}

// ListSlowRequests returns the stage times of the slowest recent requests on the node or router that answers.
func (c *Client) ListSlowRequests(ctx context.Context) (SlowRequests, error) {
	return runAdmin[SlowRequests](ctx, c, &command{}, api.AdminSlowRequests, nil)
}

// ListHotKeys returns the write leader's estimates for the last 10 s. It needs the admin right on every table.
func (c *Client) ListHotKeys(ctx context.Context) (HotKeys, error) {
	return runAdminQuery[HotKeys](ctx, c, api.AdminHotKeys, nil)
}

// EstimateTableSizes samples the store of the node that answers, for each table that the user may read.
func (c *Client) EstimateTableSizes(ctx context.Context) ([]TableSize, error) {
	c.selectNode(ctx)
	return runAdmin[[]TableSize](ctx, c, &command{replyTimeout: adminTimeout}, api.AdminTableSizes, nil)
}

// ListClients returns the connections of the node or router that answers.
func (c *Client) ListClients(ctx context.Context) (ClientList, error) {
	return runAdmin[ClientList](ctx, c, &command{}, api.AdminClientList, nil)
}

// GetHistory returns what was added since the History with that cursor, or everything for the empty cursor.
func (c *Client) GetHistory(ctx context.Context, cursor string) (History, error) {
	return runAdminQuery[History](ctx, c, api.AdminHistory, api.HistoryArgument{Cursor: cursor})
}
