package admin

import (
	"github.com/tervola/quorate/internal/codec/lostlist"
	"github.com/tervola/quorate/internal/node/lostwrites"
)

func (c *call) listLostWrites(query lostlist.Query) (lostlist.List, error) {
	return lostwrites.ListWrites(c.ctx, c.Cluster, c.user, query)
}

func (c *call) resubmitLostWrites(query lostlist.ResubmitQuery) (lostlist.Resubmission, error) {
	return lostwrites.ResubmitWrites(c.ctx, c.Cluster, query)
}
