package devcluster

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

const (
	routerRole = "router"
	// A router's ports are routerPortOffset above those of the node with the same index, of which there are at most 64.
	routerPortOffset = 64
	maxRouterCount   = httpPortOffset - routerPortOffset
)

// Router describes one router of a running development cluster.
type Router struct {
	Name string `json:"name"`
	// PID is 0 while the router is down.
	PID           int    `json:"pid"`
	ClientAddress string `json:"client_address"`
	HTTPAddress   string `json:"http_address"`
	LogFile       string `json:"log_file"`
}

// addRouters assigns the routers' names and addresses. It follows the nodes'.
func (c *Cluster) addRouters(ctx context.Context) (err error) {
	if c.options.RouterCount < 0 || c.options.RouterCount > maxRouterCount {
		return fmt.Errorf("the router count is %d, expected 0 to %d", c.options.RouterCount, maxRouterCount)
	}
	for index := range c.options.RouterCount {
		name := "r" + strconv.Itoa(index+1)
		if slices.ContainsFunc(c.nodes, func(n *supervisedNode) bool { return strings.EqualFold(n.Name, name) }) {
			return fmt.Errorf("node %s has the name of a router; give its group another name than r", name)
		}
		r := Node{Name: name, Role: routerRole, LogFile: filepath.Join(c.options.Directory, name+".log")}
		r.ClientAddress, err = c.ports.allocateAddress(ctx, clientPortOffset+routerPortOffset+index)
		if err != nil {
			return err
		}
		r.HTTPAddress, err = c.ports.allocateAddress(ctx, httpPortOffset+routerPortOffset+index)
		if err != nil {
			return err
		}
		c.routers = append(c.routers, &supervisedNode{Node: r})
	}
	return nil
}

// listArguments returns the command line of a node or a router.
func (c *Cluster) listArguments(n *supervisedNode) []string {
	if n.Role != routerRole {
		arguments := []string{
			"serve", "--config", c.GetConfigPath(), "--node", n.Name, "--data-dir", n.DataDirectory,
			"--fault-file", n.faultFile, "--supervised",
		}
		return append(arguments, c.options.ServeArguments...)
	}
	arguments := []string{"router", "--listen", n.ClientAddress, "--http", n.HTTPAddress, "--supervised"}
	if n.process != nil {
		arguments = append(arguments, "--take-over")
	}
	for _, dataNode := range c.buildManifest().GetDataNodes() {
		arguments = append(arguments, "--addr", dataNode.ClientAddress)
	}
	return append(arguments, c.options.RouterArguments...)
}

// startRouters returns once the routers are ready.
func (c *Cluster) startRouters(ctx context.Context) error {
	if len(c.routers) == 0 {
		return nil
	}
	for _, r := range c.routers {
		err := c.startNode(r)
		if err != nil {
			return err
		}
	}
	return c.waitUntilReady(ctx, func() (nodes []Node) {
		for _, r := range c.GetManifest().Routers {
			nodes = append(nodes, Node{PID: r.PID, HTTPAddress: r.HTTPAddress})
		}
		return nodes
	})
}

// replaceRouters has a new process take over from each router, and waits for the previous one to exit.
func (c *Cluster) replaceRouters(routers []*supervisedNode) error {
	for _, r := range routers {
		c.mutex.Lock()
		previous, err := r.process, fmt.Errorf("%s is not a running router", r.Name)
		if previous != nil && r.Role == routerRole && !r.isPaused {
			previous.isExitExpected.Store(true)
			err = c.startProcess(r)
		}
		next := r.process
		c.mutex.Unlock()
		if err != nil {
			return err
		}
		select {
		case <-previous.exited:
		case <-next.exited:
			c.mutex.Lock()
			r.process = previous
			err = c.saveManifest()
			c.mutex.Unlock()
			return errors.Join(fmt.Errorf("router %s exited: %s", r.Name, readLastLine(r.LogFile)), err)
		}
	}
	return nil
}

// describeRouters requires c.mutex.
func (c *Cluster) describeRouters() (routers []Router) {
	for _, r := range c.routers {
		description := Router{r.Name, 0, r.ClientAddress, r.HTTPAddress, r.LogFile}
		if r.process != nil {
			description.PID = r.process.Pid
		}
		routers = append(routers, description)
	}
	return routers
}
