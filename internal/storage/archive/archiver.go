package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/loglimit"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/storage/objectstore"
)

// The archive trails the log by segmentInterval and one upload, and by nodeTimeout more when its node stalls.
const (
	segmentInterval = 2 * time.Second
	maxSegmentBytes = 16 << 20
	// pollInterval keeps each read of a node small.
	pollInterval   = 50 * time.Millisecond
	retryInterval  = 250 * time.Millisecond
	reportInterval = time.Minute
	// drainTimeout bounds each of the last read and the last upload, after the archiver was told to stop.
	drainTimeout = 4 * time.Second
)

// Archiver copies a cluster's log into an archive.
type Archiver struct {
	// ConnectMember, unless nil, returns a connection to a data node that its own node names, and a function that
	// closes it. The archiver asks such nodes only for catalogs and frames that its own nodes lack.
	ConnectMember func(address string) (AdminFunc, func(), error)
	// Release is what the archiver reports to the nodes. It is initially that of this binary.
	Release api.Release

	archive   *Archive
	clusterID string
	nodes     nodeSelector
	logger    *slog.Logger

	// members holds the data nodes that checkOwner has last accepted.
	members []memberLocation
	// fallback is nil unless only other members have the next frames.
	fallback *memberFallback
	// pending holds the frames that follow the archive's last segment. It is nil until a new archive has its start.
	pending *Segment
	// catalogVersion identifies the last stored catalog. No frame of pending needs a later one.
	catalogVersion uint64
	// catalogSequence is the GetCatalogSequence of that catalog, or 0 until this archiver has stored or read it.
	catalogSequence uint64
	// lastDictionary and nextTable are those of that catalog. They are valid unless catalogSequence is 0.
	lastDictionary uint32
	nextTable      api.TableID
	// gaps holds, in ascending order, those that no received frame has reached yet.
	gaps []sequenceGap
	// isSearchDue says that the archive may lack a dictionary of which search does not know.
	isSearchDue bool
	search      dictionarySearch
	// lastName is the name of the last stored segment, or clusterName.
	lastName string
	// claimedAt is the write time of clusterName. An archive that a mount hides has the same names, but another time.
	claimedAt time.Time
	// archivedAt is the time of the archive's last frame.
	archivedAt            time.Time
	flushedAt, reportedAt time.Time
}

// NewArchiver continues archive, which must be empty or belong to the cluster of nodes. It first waits until the archive's
// file system is mounted.
func NewArchiver(
	ctx context.Context, archive *Archive, clusterID string, nodes []Node, logger *slog.Logger,
) (*Archiver, error) {
	a := &Archiver{archive: archive, clusterID: clusterID, nodes: nodeSelector{nodes: nodes}, logger: logger}
	a.Release = api.GetRelease()
	if err := a.waitForMount(ctx); err != nil {
		return nil, err
	}
	if err := archive.pinCluster(ctx, clusterID); err != nil {
		return nil, err
	}
	if err := a.resumeFromArchive(ctx); err != nil {
		return nil, err
	}
	a.loadGaps(ctx)
	return a, nil
}

// waitForMount does not fail at once, because a supervisor may give up on a program that exits at each start.
func (a *Archiver) waitForMount(ctx context.Context) error {
	for limitedLogger := loglimit.New(a.logger); ; {
		err := a.archive.Mounts.CheckMount(ctx, a.archive.store)
		if !errors.Is(err, objectstore.ErrNotMounted) {
			return err
		}
		limitedLogger.Warn("the archive is not advancing", "error", err)
		if !sleep.For(ctx, retryInterval) {
			return err
		}
	}
}

// pinCluster lets the first archiver claim the archive for its cluster.
func (a *Archive) pinCluster(ctx context.Context, clusterID string) error {
	names, err := a.store.ListNames(ctx, "")
	if err != nil {
		return err
	}
	if len(names) > 0 && !slices.Contains(names, clusterName) {
		return fmt.Errorf("%s is neither empty nor an archive: it lacks the object %q", a, clusterName)
	}
	data, err := a.encryptObject(finishObject(append(beginObject(len(clusterID)), clusterID...)), clusterClaim(clusterID))
	if err == nil {
		err = a.store.CreateObject(ctx, clusterName, data)
	}
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := a.checkRecipients(ctx); err != nil {
		return err
	}
	pinnedID, err := a.ReadClusterID(ctx)
	if err == nil && pinnedID != clusterID {
		return fmt.Errorf("%w: %s is of cluster %s, but the nodes are of cluster %s; a restored cluster needs a new archive",
			ErrOtherCluster, a, pinnedID, clusterID)
	}
	return err
}

// pinStart returns first, or an empty segment at the start that another archiver has chosen. Nodes retain different
// parts of the log, and two chains of segments would overlap, so that the nearest segment need not hold an index.
func (a *Archive) pinStart(ctx context.Context, first *Segment) (*Segment, error) {
	start := first.After
	err := a.store.CreateObject(ctx, firstPositionName, finishObject(wire.AppendPosition(beginObject(0), start)))
	if errors.Is(err, fs.ErrExist) {
		err = a.readObject(ctx, firstPositionName, func(body []byte, _ bool) error {
			reader := wire.NewReader(body)
			start = reader.Position()
			return reader.Err()
		})
	}
	switch {
	case err != nil:
		return nil, err
	case start != first.After:
		return newSegment(first.ClusterID, start), nil
	}
	return first, nil
}

func (a *Archiver) resumeFromArchive(ctx context.Context) error {
	claimedAt, err := a.archive.store.GetWriteTime(clusterName)
	if err != nil {
		return err
	}
	last, err := a.archive.ReadLastSegment(ctx)
	if err != nil {
		return err
	}
	if !claimedAt.Equal(a.claimedAt) {
		a.members = nil // This is another archive.
	}
	a.pending, a.lastName, a.claimedAt = nil, clusterName, claimedAt
	a.catalogVersion, a.catalogSequence, a.lastDictionary, a.nextTable = 0, 0, 0, 0
	if last != nil {
		a.continueAfter(last)
	}
	return nil
}

// createObject adds an object only beside the last one. While the archive's file system is unmounted, a write would
// succeed in the directory that it hides.
func (a *Archiver) createObject(ctx context.Context, name string, data []byte, content summarizer) error {
	data, err := a.archive.encryptObject(data, content)
	if err == nil {
		err = a.checkLocation(ctx)
	}
	if err != nil {
		return err
	}
	err = a.archive.store.CreateObject(ctx, name, data)
	return cmp.Or(a.checkLocation(ctx), err)
}

// checkLocation fails if the last object is missing, or in another archive. If the location is still an archive of the
// cluster, the next attempt continues from its end.
func (a *Archiver) checkLocation(ctx context.Context) error {
	isPresent, err := a.archive.store.HasObject(ctx, a.lastName)
	claimedAt, timeErr := a.archive.store.GetWriteTime(clusterName)
	if err = cmp.Or(err, timeErr); err != nil || (isPresent && claimedAt.Equal(a.claimedAt)) {
		return err
	}
	missingErr := fmt.Errorf("%s has disappeared or been replaced, as it would if a file system were unmounted or mounted",
		a.archive.store.FormatName(a.lastName))
	if clusterID, err := a.archive.ReadClusterID(ctx); err != nil || clusterID != a.clusterID {
		return missingErr
	}
	if err := a.archive.checkRecipients(ctx); err != nil {
		return errors.Join(missingErr, err)
	}
	return errors.Join(missingErr, a.resumeFromArchive(ctx))
}

func (a *Archiver) continueAfter(stored *Segment) {
	a.pending = newSegment(a.clusterID, stored.GetLast())
	a.catalogVersion, a.archivedAt = stored.CatalogVersion, stored.GetLastTime()
	a.flushedAt, a.lastName = time.Now(), formatSegmentName(stored.After.Index+1)
	if time.Since(a.reportedAt) >= reportInterval {
		a.reportProgress()
	}
}

func (a *Archiver) reportProgress() {
	a.reportedAt = time.Now()
	a.logger.Info("archived the log", "position", a.pending.After, "log_time", a.archivedAt)
}

// Run copies until ctx ends, and then what the leader has logged so far. It retries after every failure but a gap,
// and an archive of another history.
func (a *Archiver) Run(ctx context.Context) error {
	limitedLogger := loglimit.New(a.logger)
	a.search, a.isSearchDue = dictionarySearch{stop: func() {}}, true // It needs the members of the first batch.
	defer func() { a.search.stop() }()
	defer a.closeFallback()
	for ctx.Err() == nil {
		err := a.flushIfDue(ctx)
		if err == nil {
			_, err = a.copyBatch(ctx)
		}
		if err == nil {
			err = a.advanceDictionarySearch(ctx)
		}
		if errors.Is(err, ErrOtherCluster) {
			return err
		}
		if errors.Is(err, ErrGap) {
			return errors.Join(err, a.flushSegment(ctx))
		}
		if err != nil && ctx.Err() == nil {
			limitedLogger.Warn("the archive is not advancing", "log_time", a.archivedAt, "error", err)
			sleep.For(ctx, retryInterval)
		}
	}
	ctx = context.WithoutCancel(ctx)
	if err := runWithTimeout(ctx, a.copyLoggedFrames); err != nil {
		a.logger.Warn("stopping before the end of the log", "error", err)
	}
	if err := runWithTimeout(ctx, a.flushSegment); err != nil || a.pending == nil {
		return err
	}
	a.reportProgress()
	return nil
}

func runWithTimeout(ctx context.Context, run func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	return run(ctx)
}

// copyLoggedFrames returns once the archive has what the leader had logged at the call.
func (a *Archiver) copyLoggedFrames(ctx context.Context) error {
	leaderIndex, err := a.copyBatch(ctx)
	for err == nil && (a.pending == nil || a.pending.After.Index < leaderIndex) {
		if a.pending != nil && a.pending.GetLast().Index >= leaderIndex {
			err = a.flushSegment(ctx)
		} else if err = a.flushIfDue(ctx); err == nil {
			_, err = a.copyBatch(ctx)
		}
	}
	return err
}

// copyBatch extends pending, and returns the end of the leader's log. It pauses if the node has no more.
func (a *Archiver) copyBatch(ctx context.Context) (leaderIndex uint64, err error) {
	var after *api.Position
	if a.pending != nil {
		after = new(a.pending.GetLast())
	}
	request := ReadRequest{After: after, CatalogVersion: a.catalogVersion, ArchivedAt: a.archivedAt, Release: a.Release}
	received, err := a.readBatch(ctx, request)
	if err == nil {
		err = a.checkOwner(ctx, received.Members)
	}
	if err != nil {
		return 0, err
	}
	for _, catalog := range received.Catalogs {
		if err = a.storeMissedCatalogs(ctx, catalog.State); err == nil {
			err = a.storeCatalog(ctx, catalog)
		}
		if err != nil {
			return 0, err
		}
	}
	a.reportNamedGaps(received.segment.Frames)
	if a.pending != nil {
		a.pending.appendSegment(received.segment)
	} else if len(received.segment.Frames) > 0 {
		if a.pending, err = a.archive.pinStart(ctx, received.segment); err != nil {
			return 0, err
		}
	}
	isCurrent := len(received.segment.Frames) == 0 || received.segment.GetLast().Index >= received.AppliedIndex
	if isCurrent && !received.HasMoreCatalogs {
		sleep.For(ctx, pollInterval)
	}
	return received.LeaderIndex, nil
}

func (a *Archiver) storeCatalog(ctx context.Context, catalog Catalog) error {
	catalog.PreviousVersion = a.catalogVersion
	data, err := catalog.encodeObject()
	if err != nil {
		return err
	}
	err = a.createObject(ctx, formatCatalogName(catalog.State.Version), data, &catalog)
	if errors.Is(err, fs.ErrExist) {
		err = a.checkStoredCatalog(ctx, catalog.State)
	}
	if err != nil {
		return err
	}
	sequence := catalog.State.GetCatalogSequence()
	isNew := len(a.gaps) == 0 || a.catalogSequence >= a.gaps[len(a.gaps)-1].next // resumeFromArchive can go back.
	if a.catalogVersion != 0 && sequence > a.catalogSequence+1 && isNew {
		a.gaps = append(a.gaps, sequenceGap{a.catalogSequence, sequence})
	}
	a.catalogVersion, a.catalogSequence = catalog.State.Version, sequence
	a.lastDictionary, a.nextTable = catalog.State.LastDictionary, catalog.State.NextTable
	return nil
}

func (a *Archiver) flushIfDue(ctx context.Context) error {
	isFull := a.pending != nil && a.pending.GetFrameBytes() >= maxSegmentBytes
	if isFull || time.Since(a.flushedAt) >= segmentInterval {
		return a.flushSegment(ctx)
	}
	return nil
}

func (a *Archiver) flushSegment(ctx context.Context) error {
	if a.pending == nil || len(a.pending.Frames) == 0 {
		return nil
	}
	a.pending.CatalogVersion = a.catalogVersion
	err := a.createObject(ctx, formatSegmentName(a.pending.After.Index+1), a.pending.encodeObject(), a.pending)
	if errors.Is(err, fs.ErrExist) {
		return a.resumeFromArchive(ctx) // Another archiver, or an attempt whose reply was lost, has written it.
	}
	if err == nil {
		a.continueAfter(a.pending)
	}
	return err
}
