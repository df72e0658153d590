// Command hopprobe measures the latency floor of a strict commit: the same hops and one fsync on every
// node, with no database. Run "serve" on each data machine and "measure" on a client machine.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

// A message's first byte is the role of its receiver.
const (
	roleGateway = iota
	roleLeader
	roleReplica
	messageBytes = 512
)

type serveCommand struct {
	Listen string   `required:"" help:"Address to listen on."`
	Nodes  []string `required:"" help:"Addresses of all data machines, the leader first."`
	File   string   `required:"" help:"File to overwrite and sync."`
}

func (c *serveCommand) Run(ctx context.Context) error {
	file, err := os.OpenFile(c.File, os.O_CREATE|os.O_WRONLY|syscall.O_DSYNC, 0o600)
	if err != nil {
		return err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", c.Listen)
	for err == nil {
		var connection net.Conn
		if connection, err = listener.Accept(); err == nil {
			go func() {
				if err := errors.Join(c.serveConnection(ctx, connection, file), connection.Close()); !errors.Is(err, io.EOF) {
					log.Print(err)
				}
			}()
		}
	}
	return err
}

func (c *serveCommand) serveConnection(ctx context.Context, connection net.Conn, file *os.File) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	message := make([]byte, messageBytes)
	if _, err := io.ReadFull(connection, message); err != nil {
		return err
	}
	role := message[0]
	next, err := dialAll(ctx, map[byte][]string{roleGateway: c.Nodes[:1], roleLeader: c.Nodes}[role])
	for err == nil {
		if role == roleReplica {
			_, err = file.WriteAt(message, 0)
		} else {
			err = exchangeMessages(next, role+1)
		}
		if err == nil {
			_, err = connection.Write(message)
		}
		if err == nil {
			_, err = io.ReadFull(connection, message)
		}
	}
	return err
}

// dialAll returns connections that close when ctx ends.
func dialAll(ctx context.Context, addresses []string) (connections []net.Conn, err error) {
	for _, address := range addresses {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { _ = connection.Close() })
		connections = append(connections, connection)
	}
	return connections, nil
}

func exchangeMessages(connections []net.Conn, role byte) error {
	message := [messageBytes]byte{role}
	for _, connection := range connections {
		if _, err := connection.Write(message[:]); err != nil {
			return err
		}
	}
	for _, connection := range connections {
		if _, err := io.ReadFull(connection, message[:]); err != nil {
			return err
		}
	}
	return nil
}

type measureCommand struct {
	Gateway  string        `required:"" help:"Address of a data machine other than the leader."`
	Duration time.Duration `default:"10s"`
}

// Run sends one probe at a time, so a stall delays one sample and the tail is a lower bound.
func (c *measureCommand) Run(ctx context.Context) error {
	gateway, err := dialAll(ctx, []string{c.Gateway})
	if err != nil {
		return err
	}
	var latencies []time.Duration
	for end := time.Now().Add(c.Duration); len(latencies) < 2 || time.Now().Before(end); time.Sleep(time.Millisecond) {
		start := time.Now()
		if err := exchangeMessages(gateway, roleGateway); err != nil {
			return err
		}
		latencies = append(latencies, time.Since(start).Round(10*time.Microsecond))
	}
	latencies = latencies[1:] // The first probe opens the connections.
	slices.Sort(latencies)
	count := len(latencies)
	fmt.Printf("%d probes: p50 %v, p99 %v, max %v\n", count, latencies[count/2], latencies[count*99/100], latencies[count-1])
	return nil
}

func main() {
	var commands struct {
		Serve   serveCommand   `cmd:""`
		Measure measureCommand `cmd:""`
	}
	parsed := kong.Parse(&commands, kong.BindTo(context.Background(), (*context.Context)(nil)))
	parsed.FatalIfErrorf(parsed.Run())
}
