package admin

import "github.com/tervola/quorate/internal/api"

func (c *call) listSlowWrites(struct{}) (api.SlowWrites, error) {
	return api.SlowWrites{Node: c.GetName(), Writes: c.ListSlowWrites()}, nil
}
