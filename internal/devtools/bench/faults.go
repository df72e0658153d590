package bench

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tervola/quorate/internal/base/sleep"
)

// resolveNodes replaces the aliases in the settings: "leader" is the current write leader, "router"
// the last router, and "replica" the last other node, or else as in resolveRoutedReplica. It then removes the
// excluded gateways from the dialer.
func (c *coordinator) resolveNodes(leader string) error {
	c.leader = leader
	aliases := map[string]string{"leader": leader}
	for _, gateway := range c.Gateways {
		if gateway.IsRouter {
			aliases["router"] = gateway.Name
		} else if gateway.Name != leader {
			aliases[replicaAlias] = gateway.Name
		}
	}
	resolveNames := func(names []string) []string {
		names = slices.Clone(names)
		for i, name := range names {
			if resolved, isAlias := aliases[name]; isAlias {
				names[i] = resolved
			}
		}
		return names
	}
	c.Faults = slices.Clone(c.Faults)
	for i := range c.Faults {
		c.Faults[i].Nodes = resolveNames(c.Faults[i].Nodes)
	}
	c.ExcludedGateways = resolveNames(c.ExcludedGateways)
	included := slices.Clone(c.Gateways)
	for _, name := range c.ExcludedGateways {
		hasName := func(gateway Gateway) bool { return gateway.Name == name }
		if !slices.ContainsFunc(c.Gateways, hasName) {
			return fmt.Errorf("excluded gateway %q is not the name of a gateway", name)
		}
		included = slices.DeleteFunc(included, hasName)
	}
	if len(included) == 0 {
		return fmt.Errorf("all %d gateways are excluded", len(c.Gateways))
	}
	c.dialer.gateways = included
	return nil
}

// injectFaults runs the fault schedule. It ends every fault that it started, even if ctx ends first.
func (c *coordinator) injectFaults(ctx context.Context, timeZero time.Time) error {
	if c.InjectFault == nil || c.ShardIndex != 0 {
		for _, fault := range c.Faults {
			c.printProgress("fault %q is not injected by this process; it only labels the figures", fault)
		}
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	for i := range c.Faults {
		group.Go(func() error {
			err := c.resolveRoutedReplica(ctx, &c.Faults[i], timeZero)
			fault := c.Faults[i]
			if err != nil {
				return fmt.Errorf("fault %q: %w", fault, err)
			}
			for _, span := range fault.listOccurrences(c.Duration) {
				if !sleep.Until(ctx, timeZero.Add(span.Start)) {
					break
				}
				if err := c.injectOccurrence(ctx, fault, timeZero.Add(span.Start+span.Length)); err != nil {
					return fmt.Errorf("fault %q: %w", fault, err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (c *coordinator) injectOccurrence(ctx context.Context, fault Fault, end time.Time) (err error) {
	runCommand := func(arguments []string) error {
		c.printProgress("fault: %s", strings.Join(arguments, " "))
		commandContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), sessionRetryTimeout)
		defer cancel()
		return c.InjectFault(commandContext, arguments)
	}
	defer func() {
		if undoErr := runCommand(fault.getUndoCommand()); err == nil {
			err = undoErr
		}
	}()
	for _, command := range fault.listCommands() {
		if err := runCommand(command); err != nil {
			return err
		}
	}
	sleep.Until(ctx, end)
	return nil
}
