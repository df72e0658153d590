package devcluster

import (
	"context"
	"fmt"
	"net"

	"github.com/tervola/quorate/internal/base/loopback"
	"github.com/tervola/quorate/internal/node/config"
)

// Offsets from the base port. A node adds its index.
const (
	clientPortOffset  = 0
	httpPortOffset    = 100
	peerPortOffset    = 200
	proxyPortOffset   = 300
	controlPortOffset = 400
	portRangeSize     = 500
)

// portAllocator holds a cluster's ports until Close.
type portAllocator struct {
	// basePort is 0 if the kernel selects each port.
	basePort     int
	reservations loopback.Reservations
	listeners    []net.Listener
}

// listen opens a listener of the supervisor itself.
func (a *portAllocator) listen(ctx context.Context, offset int) (net.Listener, error) {
	port := 0
	if a.basePort != 0 {
		port = a.basePort + offset
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", loopback.FormatAddress(port))
	if err != nil {
		return nil, fmt.Errorf("%w; choose another --base-port", err)
	}
	a.listeners = append(a.listeners, listener)
	return listener, nil
}

// allocateAddress returns an address for a node to listen on. It fails if another program listens there, so that
// nothing is sent to that program.
func (a *portAllocator) allocateAddress(ctx context.Context, offset int) (string, error) {
	if a.basePort == 0 {
		return a.reservations.ReserveAddress()
	}
	listener, err := a.listen(ctx, offset)
	if err != nil {
		return "", err
	}
	return listener.Addr().String(), listener.Close()
}

// assignAddresses sets the addresses that the node with that index listens on.
func (a *portAllocator) assignAddresses(ctx context.Context, n *config.Node, index int) (err error) {
	addresses := map[int]*string{
		clientPortOffset: &n.ClientAddress, httpPortOffset: &n.HTTPAddress, peerPortOffset: &n.PeerAddress,
	}
	for offset, address := range addresses {
		if *address, err = a.allocateAddress(ctx, offset+index); err != nil {
			return err
		}
	}
	return nil
}

// Close releases every port.
func (a *portAllocator) Close() error {
	for _, listener := range a.listeners {
		_ = listener.Close() // Its server may have closed it.
	}
	return a.reservations.Close()
}

// bindPorts sets the addresses of nodes, and returns the listeners of the control server and of the nodes' proxies.
func (c *Cluster) bindPorts(
	ctx context.Context, nodes []config.Node,
) (controlListener net.Listener, proxyListeners []net.Listener, err error) {
	if maxBasePort := 1<<16 - portRangeSize; c.ports.basePort < 0 || c.ports.basePort > maxBasePort {
		return nil, nil, fmt.Errorf("the base port is %d, expected 0 to %d", c.ports.basePort, maxBasePort)
	}
	// The control port keeps another cluster from using the same base port, even while nodes are down.
	if controlListener, err = c.ports.listen(ctx, controlPortOffset); err != nil {
		return nil, nil, err
	}
	for i := range nodes {
		if err := c.ports.assignAddresses(ctx, &nodes[i], i); err != nil {
			return nil, nil, err
		}
		nodes[i].DialAddress = ""
		if c.options.NoProxy {
			continue
		}
		listener, err := c.ports.listen(ctx, proxyPortOffset+i)
		if err != nil {
			return nil, nil, err
		}
		nodes[i].DialAddress = listener.Addr().String()
		proxyListeners = append(proxyListeners, listener)
	}
	return controlListener, proxyListeners, nil
}
