package bench

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/codec/resp"
)

const (
	replicaAlias = "replica"
	// replicaChoiceTime is how long before a fault the routers are asked for their nodes.
	replicaChoiceTime = 200 * time.Millisecond
)

// IsRouter reports whether gateway answers as a router does.
func IsRouter(ctx context.Context, gateway Gateway, credentials Credentials) bool {
	d, err := newDialer([]Gateway{gateway}, credentials)
	if err != nil {
		return false
	}
	_, isRouter := d.findRouterNode(ctx, 0)
	return isRouter
}

// findRouterNode returns the node to which a gateway sends its commands, if it is a router and answers.
func (d *dialer) findRouterNode(ctx context.Context, gatewayIndex int) (name string, isRouter bool) {
	s := &session{dialer: d, gatewayIndex: gatewayIndex}
	defer s.close()
	replies, err := s.attemptPipeline(ctx, resp.AppendCommand(nil, "INFO"), 1)
	if err != nil {
		return "", false
	}
	_, rest, isRouter := strings.Cut(replies[0].GetText(), "\nrouter_node:")
	name, _, _ = strings.Cut(rest, "\r")
	return name, isRouter
}

// resolveRoutedReplica replaces the alias "replica" in fault, shortly before it starts, with the replica that most
// routers use. A fault of an unused replica would test no router.
func (c *coordinator) resolveRoutedReplica(ctx context.Context, fault *Fault, timeZero time.Time) error {
	index := slices.Index(fault.Nodes, replicaAlias)
	if index < 0 || !sleep.Until(ctx, timeZero.Add(fault.Start-replicaChoiceTime)) {
		return nil
	}
	routerCounts := map[string]int{}
	for gatewayIndex := range c.dialer.gateways {
		name, _ := c.dialer.findRouterNode(ctx, gatewayIndex)
		if name != "" && name != c.leader {
			routerCounts[name]++
		}
	}
	if len(routerCounts) == 0 {
		return errors.New("no router uses a replica")
	}
	names := slices.Sorted(maps.Keys(routerCounts))
	fault.Nodes[index] = slices.MaxFunc(names, func(a, b string) int { return routerCounts[a] - routerCounts[b] })
	return nil
}
