package admin

import (
	"github.com/tervola/quorate/internal/codec/lostlist"
	"github.com/tervola/quorate/internal/metadata/auth"
	"github.com/tervola/quorate/internal/node/lostwrites"
)

func (c *call) listLostWrites(query lostlist.Query) (lostlist.List, error) {
	if auth.Authorize(c.GetState(), c.user, auth.Admin, auth.AllTables) == nil {
		c.ctx = auth.WithRight(c.ctx, auth.Admin, auth.AllTables) // The list has every user's writes.
	}
	return lostwrites.ListWrites(c.ctx, c.Cluster, c.user, query)
}

func (c *call) resubmitLostWrites(query lostlist.ResubmitQuery) (lostlist.Resubmission, error) {
	return lostwrites.ResubmitWrites(c.ctx, c.Cluster, query)
}
