package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
)

// Arguments and results of the calls that manage indexes.
type (
	// IndexDefinition describes an index. Each of its Fields is a JSON Pointer, in which * stands for every element of an array.
	IndexDefinition = api.IndexDefinition
	// IndexStatus describes an index, whose State is building, ready or failed.
	IndexStatus = api.IndexStatus
)

// The polls of WaitForIndex begin quickly, since a small table takes milliseconds.
const minIndexPollInterval, maxIndexPollInterval = 5 * time.Millisecond, 250 * time.Millisecond

// CreateIndex starts the build of an index, which constrains writes at once. WaitForIndex waits for the build's end.
func (c *Client) CreateIndex(ctx context.Context, definition IndexDefinition) (CatalogChange, error) {
	return runAdminChange[CatalogChange](ctx, c, api.AdminIndexCreate, definition)
}

// EnsureIndex creates an index unless it exists, and waits until it is ready, so every copy of a program can call it at
// its start. It returns ErrInvalid if the existing index has another definition. It repeats a build that had failed.
func (c *Client) EnsureIndex(ctx context.Context, definition IndexDefinition) error {
	findExisting := func() (*IndexStatus, error) {
		statuses, err := c.listIndexes(ctx, definition.Table, definition.Name)
		if len(statuses) == 0 || statuses[0].State == api.IndexFailed {
			return nil, err
		}
		return &statuses[0], nil
	}
	existing, err := findExisting() // A user without the admin right may use an index that exists.
	if existing == nil && err == nil {
		if _, err = c.CreateIndex(ctx, definition); err != nil {
			existing, _ = findExisting() // Another caller may have created it. Otherwise err explains more.
		}
	}
	switch {
	case existing == nil && err != nil:
		return err
	case existing != nil && (!slices.Equal(existing.Fields, definition.Fields) || existing.Unique != definition.Unique):
		return newInvalidError("index %q of table %q exists with fields %q and unique=%t; drop it, or use another name",
			existing.Name, existing.Table, existing.Fields, existing.Unique)
	}
	_, err = c.WaitForIndex(ctx, definition.Table, definition.Name, nil)
	return err
}

// DropIndex deletes an index, or the record of its failed build.
func (c *Client) DropIndex(ctx context.Context, table, name string) (CatalogChange, error) {
	return runAdminChange[CatalogChange](ctx, c, api.AdminIndexDrop, api.IndexName{Table: table, Name: name})
}

// ListIndexes returns the indexes of table or, if that is empty, of every table that the user may read.
func (c *Client) ListIndexes(ctx context.Context, table string) ([]IndexStatus, error) {
	return c.listIndexes(ctx, table, "")
}

func (c *Client) listIndexes(ctx context.Context, table, name string) ([]IndexStatus, error) {
	return runAdminQuery[[]IndexStatus](ctx, c, api.AdminIndexList, api.IndexName{Table: table, Name: name})
}

// WaitForIndex returns once an index is ready, or with ErrInvalid if its build fails or it is dropped. reportProgress,
// unless nil, receives its status several times a second.
func (c *Client) WaitForIndex(ctx context.Context, table, name string, reportProgress func(IndexStatus)) (IndexStatus, error) {
	for interval := minIndexPollInterval; ; interval = min(2*interval, maxIndexPollInterval) {
		statuses, err := c.listIndexes(ctx, table, name)
		switch {
		case err != nil:
			return IndexStatus{}, fmt.Errorf("read the state of index %q, whose build continues: %w", name, err)
		case len(statuses) == 0:
			return IndexStatus{}, newInvalidError("table %q has no index %q", table, name)
		case statuses[0].State == api.IndexFailed:
			return statuses[0], newInvalidError("the build of index %q has failed: %s", name, statuses[0].Error)
		case statuses[0].State == api.IndexReady:
			return statuses[0], nil
		case reportProgress != nil:
			reportProgress(statuses[0])
		}
		select {
		case <-ctx.Done():
			return statuses[0], context.Cause(ctx)
		case <-time.After(interval):
		}
	}
}
