package node

import (
	"context"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/loglimit"
	"github.com/tervola/quorate/internal/node/datadir"
	"github.com/tervola/quorate/internal/storage/archive"
	"github.com/tervola/quorate/internal/storage/wal"
)

// archiverTimeout is how long after an archiver's last request the node keeps further log for it.
const archiverTimeout = 10 * time.Minute

// archivedLog keeps the frames that an archiver has yet to read, up to maxRetainBytes.
type archivedLog struct {
	*wal.Log
	source         *archive.Source
	maxRetainBytes int64
}

// Trim implements storage.Log. retainBytes is 0 if the disk is full.
func (l archivedLog) Trim(maxIndex uint64, retainBytes int64) (api.Position, error) {
	progress := l.source.GetReadProgress()
	if retainBytes == 0 || progress == nil || progress.AfterIndex >= maxIndex ||
		time.Since(progress.ReceivedAt) > archiverTimeout {
		return l.Log.Trim(maxIndex, retainBytes)
	}
	if base, err := l.Log.Trim(progress.AfterIndex, retainBytes); err != nil {
		return base, err
	}
	return l.Log.Trim(maxIndex, max(retainBytes, l.maxRetainBytes))
}

// catalogCheckInterval is the period at which catalogs expire, and at which a save is repeated on a full or failing disk.
const catalogCheckInterval = time.Second

// catalogSaver copies the recorded catalogs to the disk and deletes the expired ones, outside the loops.
type catalogSaver struct {
	data     *dataPlane
	requests chan catalogOwner
}

// catalogOwner is constant for one instance.
type catalogOwner struct {
	incarnation uint64
	clusterID   string
}

func newCatalogSaver(d *dataPlane) *catalogSaver {
	d.archive.Files.Directory = datadir.GetCatalogPath(d.instance.node.directory.Path)
	d.archive.NodeName, d.archive.LocateMembers = d.instance.node.self.Name, d.instance.node.locateMembers
	return &catalogSaver{d, make(chan catalogOwner, 1)}
}

// requestSave does not block.
func (s *catalogSaver) requestSave(incarnation uint64, clusterID string) {
	select {
	case s.requests <- catalogOwner{incarnation, clusterID}:
	default:
	}
}

// saveUntilStopped saves once more after the instance has ended.
func (s *catalogSaver) saveUntilStopped() {
	i, source := s.data.instance, s.data.archive
	ctx, logger := context.WithoutCancel(i.ctx), loglimit.New(i.node.logger)
	var opened catalogOwner
	checks := time.Tick(catalogCheckInterval)
	for isRunning := true; isRunning; {
		select {
		case owner := <-s.requests:
			if owner != opened {
				opened = owner
				if err := source.Files.OpenIncarnation(ctx, owner.clusterID, owner.incarnation); err != nil {
					logger.Info("cannot open the saved catalogs", "error", err)
				}
			}
		case <-checks:
			if err := source.ExpireCatalogs(ctx); err != nil {
				logger.Info("cannot delete the expired catalogs", "error", err)
			}
		case <-i.ctx.Done():
			isRunning = false
		}
		if s.data.isDiskFull.Load() {
			continue
		}
		if err := source.Files.SaveCatalogs(ctx, &source.Catalogs); err != nil {
			logger.Info("cannot save a catalog for the archive", "error", err)
		}
	}
}

func (w sampleWriter) writeArchive(source *archive.Source) {
	seconds := 0.0
	if progress := source.GetReadProgress(); progress != nil && !progress.ArchivedAt.IsZero() {
		seconds = float64(progress.ArchivedAt.UnixMilli()) / 1000
	}
	w.writeGauge("quorate_archived_timestamp_seconds",
		"The time of the last archived entry, as an archiver last told this node; 0 if none has.", seconds)
}
