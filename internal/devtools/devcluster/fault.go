package devcluster

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tervola/quorate/internal/base/units"
)

const (
	// OneWayFlag makes a partition block only what the named nodes send.
	OneWayFlag        = "--one-way"
	maxFaultDelay     = time.Hour
	minBytesPerSecond = 1000
	actionNames       = "kill, stop, start, replace, pause, freeze, resume, wipe, flip-bit, truncate, flip-last-record, " +
		"save-image, restore-image, unmount, mount, delay, loss, bandwidth, slow-disk, " +
		"clock-ahead, clock-behind, partition, stall-log, stall-control or heal"
)

var errNoProxy = errors.New("link faults need the proxy, but the cluster was started with --no-proxy")

// InjectFault runs the arguments of `quorate fault`, such as "delay", "c3", "30ms". Nodes are separate
// arguments or are separated by commas. It returns once the fault is in force.
func (c *Cluster) InjectFault(arguments ...string) error {
	c.operationMutex.Lock()
	defer c.operationMutex.Unlock()
	if c.ctx.Err() != nil {
		return errors.New("the cluster has stopped")
	}
	if len(arguments) == 0 {
		return errors.New("expected an action: " + actionNames)
	}
	var err error
	switch action, operands := strings.ToLower(arguments[0]), arguments[1:]; action {
	case "kill", "stop", "start", "replace", "pause", "freeze", "resume":
		err = c.injectProcessFault(action, operands)
	case "wipe", "flip-last-record", "restore-image", "unmount", "mount":
		err = c.injectDiskFault(diskFaults[action], operands)
	case "flip-bit", "truncate":
		err = c.injectFileFault(action, operands)
	case "save-image":
		err = c.saveImages(operands)
	case "delay", "loss", "bandwidth", "slow-disk", "clock-ahead", "clock-behind":
		err = c.injectValuedFault(action, operands)
	case "partition":
		err = c.injectPartition(operands)
	case "stall-log":
		err = c.replaceCondition(operands, func(n *nodeConditions, isStalled bool) { n.isLogStalled = isStalled })
	case "stall-control":
		err = c.replaceCondition(operands, func(n *nodeConditions, isStalled bool) { n.isControlStalled = isStalled })
	case "heal":
		if len(operands) > 0 {
			return errors.New("heal takes no arguments: it ends all link, clock and slow-disk faults")
		}
		err = c.healFaults()
	default:
		return fmt.Errorf("unknown action %.32q: expected %s", action, actionNames)
	}
	if err == nil {
		c.options.Logger.Info("injected a fault", "arguments", strings.Join(arguments, " "))
	}
	return err
}

func (c *Cluster) findNodes(operands []string) ([]*supervisedNode, error) {
	nodes, err := c.findProcesses(operands)
	for _, n := range nodes {
		if n.Role == routerRole {
			return nil, fmt.Errorf("%s is a router: its faults are kill, stop, start, replace, pause, freeze and resume", n.Name)
		}
	}
	return nodes, err
}

// findProcesses returns nodes and routers.
func (c *Cluster) findProcesses(operands []string) (nodes []*supervisedNode, err error) {
	var names []string
	all := slices.Concat(c.nodes, c.routers)
	for _, n := range all {
		names = append(names, n.Name)
	}
	for name := range strings.SplitSeq(strings.Join(operands, ","), ",") {
		index := slices.Index(names, strings.TrimSpace(name))
		if index < 0 {
			return nil, fmt.Errorf("unknown node %.64q: expected one or more of %s", name, strings.Join(names, ", "))
		}
		nodes = append(nodes, all[index])
	}
	return nodes, nil
}

func (c *Cluster) injectProcessFault(action string, operands []string) error {
	nodes, err := c.findProcesses(operands)
	switch action {
	case "pause":
		c.signalNodes(nodes, syscall.SIGSTOP)
	case "freeze":
		err = errors.Join(err, c.freezeNodes(nodes))
	case "resume":
		c.signalNodes(nodes, syscall.SIGCONT)
	case "stop":
		c.endNodes(nodes, syscall.SIGTERM)
	case "kill":
		c.endNodes(nodes, syscall.SIGKILL)
	case "replace":
		err = errors.Join(err, c.replaceRouters(nodes))
	case "start":
		for _, n := range nodes {
			err = errors.Join(err, c.startNode(n))
		}
	}
	return err
}

func (c *Cluster) injectValuedFault(action string, operands []string) error {
	if len(operands) < 2 {
		return fmt.Errorf("%s needs a node and a value, as in: delay c3 30ms, loss c3 5%%, bandwidth c3 10MB, slow-disk c3 30ms", action)
	}
	value := operands[len(operands)-1]
	nodes, err := c.findNodes(operands[:len(operands)-1])
	if err != nil {
		return err
	}
	if action == "slow-disk" || strings.HasPrefix(action, "clock-") {
		change, err := parseFaultChange(action, value)
		if err != nil {
			return err
		}
		return changeFaultFiles(nodes, change)
	}
	change, err := parseLinkChange(action, value)
	if err != nil {
		return err
	}
	if c.options.NoProxy {
		return errNoProxy
	}
	c.network.changeConditions(func(conditions map[string]*nodeConditions) {
		for _, n := range nodes {
			change(conditions[n.Name])
		}
	})
	return nil
}

func parseDelay(text string) (time.Duration, error) {
	delay, err := units.ParseDuration(text)
	if err != nil {
		return 0, fmt.Errorf("invalid delay: %w", err)
	}
	if delay > maxFaultDelay {
		return 0, fmt.Errorf("invalid delay %.32q: expected 0 to %s, such as 30ms", text, maxFaultDelay)
	}
	return delay, nil
}

func parseLinkChange(action, value string) (func(*nodeConditions), error) {
	switch action {
	case "delay":
		delay, err := parseDelay(value)
		return func(n *nodeConditions) { n.delay = delay }, err
	case "loss":
		number, hasUnit := strings.CutSuffix(value, "%")
		percent, err := units.ParseNumber(number)
		if err != nil || percent > 100 || (!hasUnit && percent != 0) {
			return nil, fmt.Errorf("invalid loss %.32q: expected 0%% to 100%% with the percent sign, such as 0.5%%",
				value)
		}
		return func(n *nodeConditions) { n.loss = percent / 100 }, nil
	default:
		size, err := units.ParseSize(strings.TrimSuffix(value, "/s"))
		if err != nil {
			return nil, fmt.Errorf("invalid bandwidth: %w", err)
		}
		if size < minBytesPerSecond {
			return nil, fmt.Errorf("invalid bandwidth %.32q: expected at least 1KB a second, such as 10MB", value)
		}
		return func(n *nodeConditions) { n.setBandwidth(float64(size)) }, nil
	}
}

// injectPartition replaces the previous partition.
func (c *Cluster) injectPartition(operands []string) error {
	names := slices.DeleteFunc(slices.Clone(operands), func(operand string) bool { return operand == OneWayFlag })
	return c.replaceCondition(names, func(n *nodeConditions, isNamed bool) {
		n.isPartitioned, n.isOneWay = isNamed, len(names) < len(operands)
	})
}

// replaceCondition calls setCondition for every node, so that the fault ends on those that names omits.
func (c *Cluster) replaceCondition(names []string, setCondition func(n *nodeConditions, isNamed bool)) error {
	nodes, err := c.findNodes(names)
	if err != nil {
		return err
	}
	if c.options.NoProxy {
		return errNoProxy
	}
	c.network.changeConditions(func(conditions map[string]*nodeConditions) {
		for _, n := range c.nodes {
			setCondition(conditions[n.Name], slices.Contains(nodes, n))
		}
	})
	return nil
}

func (c *Cluster) healFaults() (err error) {
	c.network.changeConditions(func(conditions map[string]*nodeConditions) {
		for _, n := range conditions {
			*n = nodeConditions{group: n.group}
		}
	})
	for _, n := range c.nodes {
		err = errors.Join(err, os.RemoveAll(n.faultFile))
	}
	return err
}
