package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/redis/rueidis"
)

const quorateBasePort = 25000

// quoratePeer spreads auto-pipelining sockets over the gateways, and shares each among PipelineDepth
// Connections. The gateways give every write a request ID.
type quoratePeer struct {
	config          peerConfig
	client          rueidis.Client
	connectionCount int
}

type quorateConnection struct {
	client              rueidis.Client
	scope, expectedRule string
}

func newQuoratePeer(config peerConfig) Peer { return &quoratePeer{config: config} }

func (*quoratePeer) PrepareCluster(context.Context) error { return nil }

func (*quoratePeer) FindLeader(context.Context) (int, error) {
	return 0, errors.New("-fault is not supported for -peer=quorate; use quorate fault")
}

func (peer *quoratePeer) OpenConnection(context.Context) (_ Connection, err error) {
	if peer.connectionCount%peer.config.PipelineDepth == 0 {
		peer.client, err = rueidis.NewClient(rueidis.ClientOption{
			InitAddress:  []string{formatLoopbackAddress(quorateBasePort + peer.connectionCount/peer.config.PipelineDepth%nodeCount)},
			DisableCache: true, DisableRetry: true, ForceSingleClient: true, PipelineMultiplex: -1,
		})
	}
	peer.connectionCount++
	return quorateConnection{peer.client, peer.config.Rule, strings.ToUpper(peer.config.Rule) + " CLUSTER"}, err
}

func (connection quorateConnection) WriteValue(ctx context.Context, key string, value []byte) error {
	return connection.checkReceipt(connection.runCommand(ctx, "PUT", "bookings", key, string(value), "SCOPE", connection.scope))
}

func (connection quorateConnection) checkReceipt(reply rueidis.RedisResult) error {
	receipt, err := reply.AsMap()
	if err != nil {
		return err
	}
	field := receipt["rule"]
	if rule, err := field.ToString(); err != nil || rule != connection.expectedRule {
		return errors.Join(fmt.Errorf("receipt rule %q: expected %q", rule, connection.expectedRule), err)
	}
	return nil
}
