package router

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/dial"
	"github.com/tervola/quorate/internal/base/nonblocking"
	"github.com/tervola/quorate/internal/base/tlsreload"
	"github.com/tervola/quorate/internal/codec/clusterpin"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/flow/fairshare"
)

// dialTimeout bounds a connection's TCP, TLS and authentication steps. A node may queue a login for 3 s.
const dialTimeout = 4 * time.Second

var (
	errDescriptorOverload = api.NewOverloadError(
		"this client has used its share of the router's connections to the nodes")
	errOldNode = errors.New("the node states no cluster ID: it runs release 0.2.0 or earlier, and must be upgraded")
)

// credentials are empty for the anonymous user.
type credentials struct{ user, password string }

// dialer opens authenticated connections to the nodes of one cluster.
type dialer struct {
	// tls is nil for plain TCP.
	tls *tls.Config
	// descriptors counts the open connections.
	descriptors fairshare.Budget
	pin         *clusterpin.Pin
	logger      *slog.Logger
	mismatchLog rate.Sometimes
}

func newDialer(options *Options, descriptorCount int) *dialer {
	d := &dialer{
		tls: options.NodeTLS, descriptors: fairshare.Budget{Limit: descriptorCount, HeadroomDivisor: headroomDivisor},
		logger: options.Logger, mismatchLog: rate.Sometimes{Interval: 10 * time.Second},
	}
	d.pin = clusterpin.New(options.ClusterID, options.NodeAddresses, d.fetchClusterID)
	return d
}

// socket is a connection to a node. Its Conn is spool, or TLS over it.
type socket struct {
	net.Conn
	spool *nonblocking.Spool
	// release returns the descriptor to the budget, once.
	release func()
}

// Close implements net.Conn. It sends no TLS alert, which could block.
func (s *socket) Close() error {
	defer s.release()
	return s.spool.Close()
}

// hasSpareDescriptors reports whether a connection that no client needs yet may be opened.
func (d *dialer) hasSpareDescriptors() bool { return d.descriptors.GetTotal() < d.descriptors.Limit/2 }

// dial returns a connection that speaks RESP3, and is charged to owner. A node's refusal is a *api.Error.
func (d *dialer) dial(ctx context.Context, address string, login credentials, owner fairshare.Owner) (*socket, error) {
	return d.openSocket(ctx, address, owner, func(ctx context.Context, connection net.Conn) error {
		id, err := requestClusterID(connection)
		if err != nil {
			return err
		}
		err = d.pin.CheckNode(ctx, address, id)
		if errors.Is(err, clusterpin.ErrOtherCluster) || errors.Is(err, clusterpin.ErrMixedSeeds) {
			d.mismatchLog.Do(func() { d.logger.Error("refusing to use a node", "address", address, "error", err) })
		}
		if err != nil {
			return err
		}
		return sendHello(connection, login)
	})
}

// fetchClusterID is a clusterpin.FetchFunc.
func (d *dialer) fetchClusterID(ctx context.Context, address string) (id string, err error) {
	connection, err := d.openSocket(ctx, address, fairshare.Owner{}, func(_ context.Context, connection net.Conn) error {
		id, err = requestClusterID(connection)
		return err
	})
	if err == nil {
		_ = connection.Close()
	}
	return id, err
}

// openSocket returns a connection on which runHandshake has succeeded.
func (d *dialer) openSocket(
	ctx context.Context, address string, owner fairshare.Owner, runHandshake func(context.Context, net.Conn) error,
) (*socket, error) {
	if !d.descriptors.TryAcquire(owner, 1, 0) {
		return nil, errDescriptorOverload
	}
	release := sync.OnceFunc(func() { d.descriptors.Release(owner, 1) })
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	connection := &socket{release: release}
	options := dial.Options{TLS: tlsreload.GetCurrent(d.tls), WrapSocket: func(tcp *net.TCPConn) net.Conn {
		connection.spool = nonblocking.NewSpool(tcp)
		return connection.spool
	}}
	if options.TLS != nil {
		options.TLS = options.TLS.Clone()
		options.TLS.NextProtos = []string{routerlink.ProtocolName}
	}
	var err error
	connection.Conn, err = dial.Open(ctx, address, options, func(stream net.Conn) error {
		if err := runHandshake(ctx, stream); err != nil {
			return fmt.Errorf("connect to %s: %w", address, err)
		}
		return nil
	})
	if err != nil {
		release()
		return nil, err
	}
	return connection, nil
}

func exchangeHandshake(connection net.Conn, arguments ...string) (resp.Value, error) {
	_, err := connection.Write(resp.AppendCommand(nil, arguments...))
	if err != nil {
		return resp.Value{}, err
	}
	return resp.NewReader(connection, 512).ReadValue()
}

// requestClusterID returns no *api.Error, because the reply of an unidentified node must not reach a client as the
// cluster's.
func requestClusterID(connection net.Conn) (string, error) {
	value, err := exchangeHandshake(connection, clusterpin.CommandName)
	if err != nil {
		return "", err
	}
	switch id, ok := clusterpin.DecodeReply(value); {
	case !ok:
		return "", errors.New(value.GetText())
	case id == clusterpin.UnstatedID:
		return "", errOldNode
	default:
		return id, nil
	}
}

// sendHello accepts a denial of the anonymous user, who may still ask for the node's status.
func sendHello(connection net.Conn, login credentials) error {
	arguments := []string{"HELLO", "3"}
	if login != (credentials{}) {
		arguments = append(arguments, "AUTH", login.user, login.password)
	}
	value, err := exchangeHandshake(connection, arguments...)
	if err != nil || value.Type != resp.TypeError {
		return err
	}
	failure := api.ParseAttemptError(value.GetText()).ConvertConnectionLimit()
	if failure.Code == api.CodeNoAuth && login == (credentials{}) {
		return nil
	}
	return failure
}

func hasCode(err error, code api.Code) bool {
	failure, isFailure := errors.AsType[*api.Error](err)
	return isFailure && failure.Code == code
}
