package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/index"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// maxConcurrentIndexReads lets the two reads of each of 1,024 indexes end within four round trips to the leader.
const maxConcurrentIndexReads = 512

var errMissingIndexTable = errors.New("table is required")

func (c *call) createIndex(definition api.IndexDefinition) (api.CatalogChange, error) {
	if err := c.requireIndexAdmin(definition.Table); err != nil {
		return api.CatalogChange{}, err
	}
	if err := index.ValidateFields(definition.Fields); err != nil {
		return api.CatalogChange{}, err
	}
	return c.commitCommand(definition.Name, metadata.Command{CreateIndex: &metadata.IndexCommand{
		Table: definition.Table, Index: metadata.Index{Name: definition.Name, Fields: definition.Fields, IsUnique: definition.Unique},
	}})
}

func (c *call) dropIndex(name api.IndexName) (api.CatalogChange, error) {
	if err := c.requireIndexAdmin(name.Table); err != nil {
		return api.CatalogChange{}, err
	}
	return c.commitCommand(name.Name, metadata.Command{
		DropIndex: &metadata.IndexCommand{Table: name.Table, Index: metadata.Index{Name: name.Name}},
	})
}

func (c *call) requireIndexAdmin(table string) error {
	if table == "" {
		return errMissingIndexTable
	}
	return c.requireAdmin(table)
}

// listIndexes omits the tables that the user may not read, because a failure names a key.
func (c *call) listIndexes(filter api.IndexName) ([]api.IndexStatus, error) {
	state := c.GetState()
	if filter.Table != "" {
		if err := auth.Authorize(state, c.user, auth.Read, filter.Table); err != nil {
			return nil, err
		}
		if state.FindTable(filter.Table) == nil {
			return nil, metadata.NewUnknownError("table", filter.Table)
		}
	}
	isSelected := func(name, selected string) bool { return selected == "" || name == selected }
	var describers []func() (api.IndexStatus, error)
	for _, parent := range state.ListClientTables() {
		if !isSelected(parent.Name, filter.Table) || auth.Authorize(state, c.user, auth.Read, parent.Name) != nil {
			continue
		}
		fetchDetails := sync.OnceValue(func() map[string]string { return c.fetchFailureDetails(parent.Name) })
		addFailure := func(definition *metadata.Index, cause, advice string) {
			describers = append(describers, func() (api.IndexStatus, error) {
				return api.IndexStatus{
					IndexDefinition: describeIndex(parent.Name, definition), State: api.IndexFailed,
					Error: cmp.Or(fetchDetails()[definition.Name], cause) + advice,
				}, nil
			})
		}
		for _, table := range state.ListIndexes(parent.ID) {
			switch {
			case !isSelected(table.Index.Name, filter.Name):
			case table.Index.Failure != "":
				addFailure(table.Index, table.Index.Failure,
					"; the index still refuses duplicates: correct that row, and create the index again without dropping it")
			default:
				describers = append(describers, func() (api.IndexStatus, error) { return c.describeBuild(parent.Name, &table) })
			}
		}
		for _, failed := range parent.FailedIndexes {
			if isSelected(failed.Name, filter.Name) {
				addFailure(&failed.Index, failed.Cause, "")
			}
		}
	}
	statuses := make([]api.IndexStatus, len(describers))
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentIndexReads)
	for i, describe := range describers {
		reads.Go(func() (err error) {
			statuses[i], err = describe()
			return err
		})
	}
	return statuses, reads.Wait()
}

// fetchFailureDetails returns api.LeaderStatus.IndexFailures, or nil if the leader does not answer.
func (c *call) fetchFailureDetails(parentName string) map[string]string {
	ctx, cancel := context.WithTimeout(auth.WithRight(c.ctx, auth.Read, parentName), leaderStatusTimeout+c.GetRoundTrip())
	defer cancel()
	var status api.LeaderStatus
	response, err := c.Execute(ctx, &api.Request{Kind: api.KindStatus, Table: []byte(parentName)})
	if err != nil || json.Unmarshal(response.Value, &status) != nil {
		return nil
	}
	return status.IndexFailures
}

func describeIndex(parentName string, definition *metadata.Index) api.IndexDefinition {
	return api.IndexDefinition{Table: parentName, Name: definition.Name, Fields: definition.Fields, Unique: definition.IsUnique}
}

// describeBuild says ready only once the leader serves queries, which follows the commit of the build's last write.
func (c *call) describeBuild(parentName string, table *metadata.Table) (api.IndexStatus, error) {
	status := api.IndexStatus{IndexDefinition: describeIndex(parentName, table.Index), State: api.IndexBuilding}
	response, err := c.Execute(c.ctx, &api.Request{Kind: api.KindGet, Table: []byte(table.Name), Key: index.ProgressKey})
	if failure, isReply := errors.AsType[*api.Error](err); isReply && failure.Code == api.CodeErr {
		return status, nil // The leader already knows that the build has failed, or that the index is dropped.
	}
	progress := index.DecodeProgress(response.Value)
	status.ScannedRows, status.ProgressPercent = progress.RowCount, int(progress.Percent)
	if err != nil || !progress.IsReady {
		return status, err
	}
	_, err = c.Execute(c.ctx, &api.Request{
		Kind: api.KindQuery, Table: []byte(parentName), Key: index.ProgressKey, End: index.ProgressKey, Limit: 1,
		Query: &api.Query{Index: table.Index.Name, IsCount: true},
	})
	switch failure, isReply := errors.AsType[*api.Error](err); {
	case err == nil, isReply && failure.Code == api.CodeRefused && failure.Reason == "": // A fence refuses every read.
		status.State = api.IndexReady
	case !isReply || (failure.Code != api.CodeErr && failure.Reason != api.ErrorIndexNotReady):
		return status, err
	}
	return status, nil
}
