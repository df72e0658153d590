package backup

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/storage/archive"
)

// ArchiveLog copies the log of the cluster at options.Addresses to output, as archive.Archiver.Run does.
// It reports release to the nodes.
func ArchiveLog(
	ctx context.Context, output *archive.Archive, options client.Options, release api.Release, logger *slog.Logger,
) (err error) {
	if options.ClusterID, err = identifyCluster(ctx, options); err != nil {
		return err
	}
	options.RetryTimeout = time.Nanosecond // The archiver selects the next node itself.
	options.DisableProbes = true
	connectNode := func(address string) (archive.AdminFunc, func(), error) {
		nodeOptions := options
		nodeOptions.Addresses = []string{address}
		connected, err := client.New(nodeOptions)
		if err != nil {
			return nil, nil, err
		}
		return connected.RunAdminOperation, connected.Close, nil
	}
	var nodes []archive.Node
	for _, address := range options.Addresses {
		runAdmin, closeNode, err := connectNode(address)
		if err != nil {
			return err
		}
		defer closeNode()
		nodes = append(nodes, archive.Node{Address: address, RunAdmin: runAdmin})
	}
	archiver, err := archive.NewArchiver(ctx, output, options.ClusterID, nodes, logger)
	if err != nil {
		return err
	}
	archiver.ConnectMember, archiver.Release = connectNode, release
	return archiver.Run(ctx)
}

// identifyCluster also fails if the user lacks the admin right, which no retry would change.
func identifyCluster(ctx context.Context, options client.Options) (clusterID string, err error) {
	connected, err := client.New(options)
	if err != nil {
		return "", err
	}
	defer connected.Close()
	if err := connected.Connect(ctx); err != nil {
		return "", err
	}
	if _, err := connected.ListUsers(ctx); errors.Is(err, client.ErrNoPermission) || errors.Is(err, client.ErrNoAuth) {
		return "", err
	}
	return connected.GetClusterID(), nil
}
