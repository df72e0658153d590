package admin

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

func (c *call) listHotKeys(struct{}) (*api.HotKeys, error) {
	state := c.GetState()
	leader := state.GetMember(state.Leader)
	if leader == nil {
		return nil, api.NewNoLeaderError("the failover to epoch %d is in progress", state.Epoch)
	}
	report, err := c.FetchHotKeys(c.ctx, leader)
	if err != nil {
		return nil, api.NewNoLeaderError("%s has not answered: %v", leader.Name, err)
	}
	if report == nil {
		return nil, api.Errorf(api.CodeRefused, "%s has no samples: it has just begun or ceased to lead, or runs release 0.4.0",
			leader.Name)
	}
	report.Leader = leader.Name
	return report, nil
}

func (c *call) listTableSizes(struct{}) ([]api.TableSize, error) {
	tables := c.listVisibleTables()
	sizes, err := c.EstimateTableSizes(c.ctx, convertAll(tables, func(table metadata.Table) api.TableID { return table.ID }))
	for i := range sizes {
		sizes[i].Name = tables[i].Name
	}
	return sizes, err
}
