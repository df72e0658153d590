package admin

import "github.com/tervola/quorate/internal/api"

func (c *call) listSlowWrites(struct{}) (api.SlowWrites, error) {
	return api.SlowRequests{Node: c.GetName(), Requests: c.ListSlowRequests()}.SelectWrites(), nil
}

func (c *call) listSlowRequests(struct{}) (api.SlowRequests, error) {
	return api.SlowRequests{Node: c.GetName(), Requests: c.ListSlowRequests()}, nil
}

func (c *call) listClients(struct{}) (api.ClientList, error) {
	list := c.ListClients()
	list.Node = c.GetName()
	return list, nil
}
