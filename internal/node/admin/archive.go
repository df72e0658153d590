package admin

import (
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/storage/archive"
)

// archiveStateTimeout bounds the wait for this node's control state to include the write leader's.
const archiveStateTimeout = time.Second

// readArchive asks the leader first. That reveals a node that is cut off, and shows which control state describes
// the tables, dictionaries and losses of the applied log.
func (c *call) readArchive(request archive.ReadRequest) ([]byte, error) {
	source := c.GetBackupSource().Archive
	appliedIndex := source.Store.GetApplied().Index
	var position, version api.Response
	var queries errgroup.Group
	for kind, response := range map[api.RequestKind]*api.Response{
		api.KindPosition: &position, api.KindStateVersion: &version,
	} {
		queries.Go(func() (err error) {
			*response, err = c.Execute(c.ctx, &api.Request{Kind: kind})
			return err
		})
	}
	if err := queries.Wait(); err != nil {
		return nil, err
	}
	leaderVersion, _ := strconv.ParseUint(string(version.Value), 10, 64) // The leader has formatted it.
	if err := c.waitForVersion(source.Catalogs.GetVersion, leaderVersion); err != nil {
		return nil, err
	}
	// While one of two data nodes serves alone, a failover can still lose the last entries that it has applied.
	appliedIndex = min(appliedIndex, api.DecodeTracedIndex(&position))
	batch, err := source.ReadBatch(request, appliedIndex, position.Version.Index)
	if err != nil {
		return nil, err
	}
	// checkResult must see every revocation that the batch's catalogs hold.
	return batch, c.waitForVersion(func() uint64 { return c.GetState().Version }, source.Catalogs.GetVersion())
}

func (c *call) waitForVersion(getVersion func() uint64, version uint64) error {
	if !c.waitUntil(archiveStateTimeout, 2*time.Millisecond, func() bool { return getVersion() >= version }) {
		return api.Errorf(api.CodeRefused, "the control state of node %s is behind", c.GetName())
	}
	return nil
}
