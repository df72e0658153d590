package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"math"
	"slices"

	"filippo.io/age"

	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage/encryption"
	"github.com/tervola/quorate/internal/storage/objectstore"
)

// Archive reads the objects at one location. It keeps no state, and is safe for concurrent use.
type Archive struct {
	// Mounts, unless nil, keeps an Archiver from starting while the location's file system is not mounted.
	Mounts *objectstore.MountRecords
	// Recipients, unless empty, makes an Archiver encrypt. It implies ReadsSummaries.
	Recipients encryption.Recipients
	// Identities decrypts an encrypted archive.
	Identities []age.Identity
	// ReadsSummaries replaces encrypted objects with their summaries, which need no identity. They have no entries and
	// no names, so they serve only an Archiver and Prune.
	ReadsSummaries bool
	store          *objectstore.Store
}

// Open takes a location as objectstore.Open does.
func Open(location string) (*Archive, error) {
	store, err := objectstore.Open(location)
	if err != nil {
		return nil, err
	}
	return &Archive{store: store}, nil
}

// String returns the location.
func (a *Archive) String() string { return a.store.String() }

// readStoredObject returns the verified body of an object, and its envelope if it is encrypted.
func (a *Archive) readStoredObject(ctx context.Context, name string) (body []byte, _ *encryption.Envelope, _ error) {
	data, err := a.store.ReadObject(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, fmt.Errorf("%w: %s is missing", ErrGap, a.store.FormatName(name))
	}
	if err != nil {
		return nil, nil, err
	}
	if body, err = verifyObject(data); err != nil {
		return nil, nil, a.describeDamage(name, err)
	}
	envelope, err := parseEnvelope(data, body)
	return body, envelope, a.describeDamage(name, err)
}

func (a *Archive) describeDamage(name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %s: %w", ErrDamaged, a.store.FormatName(name), err)
}

// readObject passes the plain body of an object, or its summary, to decode.
func (a *Archive) readObject(ctx context.Context, name string, decode func(body []byte, isSummary bool) error) error {
	body, envelope, err := a.readStoredObject(ctx, name)
	switch {
	case err != nil:
		return err
	case envelope == nil:
		return a.describeDamage(name, decode(body, false))
	case a.ReadsSummaries || len(a.Recipients) > 0:
		return a.describeDamage(name, decode(envelope.Summary, true))
	}
	body, err = envelope.Decrypt(a.Identities)
	if errors.Is(err, encryption.ErrIdentity) { // Some readers skip a damaged object, but none may skip this one.
		return fmt.Errorf("cannot read %s: %w", a.store.FormatName(name), err)
	}
	if err == nil {
		err = decode(body, false)
	}
	return a.describeDamage(name, err)
}

// ReadClusterID returns the ID of the only cluster whose log the archive takes.
func (a *Archive) ReadClusterID(ctx context.Context) (clusterID string, err error) {
	err = a.readObject(ctx, clusterName, func(body []byte, _ bool) error {
		clusterID = string(body)
		return nil
	})
	if errors.Is(err, ErrGap) {
		return "", fmt.Errorf("%s is no archive: it lacks the object %q", a, clusterName)
	}
	return clusterID, err
}

var errMisnamed = errors.New("its contents do not match its name")

func (a *Archive) readSegment(ctx context.Context, firstIndex uint64) (segment *Segment, err error) {
	err = a.readObject(ctx, formatSegmentName(firstIndex), func(body []byte, isSummary bool) (err error) {
		if isSummary {
			segment, err = decodeSegmentSummary(body)
		} else {
			segment, err = decodeSegment(wire.NewReader(body))
		}
		if err == nil && (len(segment.Frames) == 0 || segment.After.Index+1 != firstIndex) {
			return errMisnamed
		}
		return err
	})
	return segment, err
}

// ReadSegment returns the segment that holds the entry at index. If none does, the error matches ErrGap.
func (a *Archive) ReadSegment(ctx context.Context, index uint64) (*Segment, error) {
	segment, err := a.readSegment(ctx, index) // A sequential reader needs no listing.
	if errors.Is(err, ErrGap) {
		segment, err = a.readNearestSegment(ctx, index, descending)
	}
	if err == nil && (segment == nil || segment.GetLast().Index < index) {
		if _, err := a.ReadClusterID(ctx); err != nil { // An unmounted or mistyped location proves no gap.
			return nil, err
		}
		return nil, fmt.Errorf("%w: %s lacks index %d", ErrGap, a, index)
	}
	return segment, err
}

// ReadFirstSegment returns nil for an empty archive.
func (a *Archive) ReadFirstSegment(ctx context.Context) (*Segment, error) {
	return a.readNearestSegment(ctx, 0, ascending)
}

// ReadLastSegment returns nil for an empty archive.
func (a *Archive) ReadLastSegment(ctx context.Context) (*Segment, error) {
	return a.readNearestSegment(ctx, math.MaxUint64, descending)
}

func (a *Archive) readNearestSegment(ctx context.Context, index uint64, order direction) (*Segment, error) {
	firstIndex, err := a.findSegment(ctx, index, order)
	if firstIndex == 0 {
		return nil, err
	}
	return a.readSegment(ctx, firstIndex)
}

// maxOverlapCount is how many segments findReplayStart reads.
const maxOverlapCount = 16

// findReplayStart returns the first index of the segment that holds index or, without one, of the nearest before it; or
// 0. Two archivers of release 0.3.0 could write overlapping chains, of which the nearest one may have ended.
func (a *Archive) findReplayStart(ctx context.Context, index uint64) (nearestIndex uint64, _ error) {
	readCount := 0
	for firstIndex, err := range a.listSegments(ctx, index, descending) {
		if err != nil {
			return 0, err
		}
		nearestIndex = max(nearestIndex, firstIndex)
		segment, err := a.readSegment(ctx, firstIndex)
		if readCount++; errors.Is(err, ErrDamaged) || readCount > maxOverlapCount {
			break // The caller reports damage to a segment that it needs.
		}
		if err != nil || segment.GetLast().Index >= index {
			return firstIndex, err
		}
	}
	return nearestIndex, nil
}

// ScanSegments yields the segments of a cluster that end after afterIndex, in order and without a gap, or else an
// error. It reads ahead.
func (a *Archive) ScanSegments(ctx context.Context, clusterID string, afterIndex uint64) iter.Seq2[*Segment, error] {
	return func(yield func(*Segment, error) bool) {
		startIndex, err := a.findReplayStart(ctx, afterIndex+1)
		if err != nil {
			yield(nil, err)
			return
		}
		lastIndex := afterIndex
		firstIndexes := a.listSegments(ctx, startIndex, ascending)
		for segment, err := range objectstore.Prefetch(ctx, firstIndexes, objectstore.PrefetchCount, a.readSegment) {
			if err == nil {
				err = a.checkContinuity(segment, clusterID, lastIndex)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			if segment.GetLast().Index <= lastIndex {
				continue
			}
			lastIndex = segment.GetLast().Index
			if !yield(segment, nil) {
				return
			}
		}
	}
}

func (a *Archive) checkContinuity(segment *Segment, clusterID string, lastIndex uint64) error {
	if segment.ClusterID != clusterID {
		return fmt.Errorf("%w: %s is of cluster %s, expected %s", ErrOtherCluster,
			a.store.FormatName(formatSegmentName(segment.After.Index+1)), segment.ClusterID, clusterID)
	}
	if segment.After.Index > lastIndex {
		return fmt.Errorf("%w: it lacks indexes %d to %d, which would start in or before %s", ErrGap,
			lastIndex+1, segment.After.Index, a.store.FormatName(formatSegmentName(lastIndex+1)))
	}
	return nil
}

func (a *Archive) readCatalog(ctx context.Context, version uint64) (Catalog, error) {
	return a.readCatalogObject(ctx, catalogObject{version: version})
}

func (a *Archive) readCatalogObject(ctx context.Context, object catalogObject) (catalog Catalog, err error) {
	version := object.version
	err = a.readObject(ctx, object.formatName(), func(body []byte, _ bool) error {
		if err := json.Unmarshal(body, &catalog); err != nil {
			return err
		}
		if catalog.State == nil || catalog.State.Version != version || catalog.PreviousVersion >= version {
			return errMisnamed
		}
		return nil
	})
	return catalog, err
}

// ListCatalogs returns, in ascending order, the catalog of lastVersion and its predecessors above afterVersion.
func (a *Archive) ListCatalogs(ctx context.Context, afterVersion, lastVersion uint64) (catalogs []Catalog, err error) {
	for version := lastVersion; version > afterVersion; {
		catalog, err := a.readCatalog(ctx, version)
		if err != nil {
			return nil, err
		}
		catalogs = append(catalogs, catalog)
		version = catalog.PreviousVersion
	}
	slices.Reverse(catalogs)
	return catalogs, nil
}

// ListIntactStates returns the states above afterVersion, in ascending order. It skips damaged catalogs, which a replay
// reports if it needs them.
func (a *Archive) ListIntactStates(ctx context.Context, afterVersion uint64) (states []*metadata.State, err error) {
	versions, err := a.listCatalogVersions(ctx)
	start, _ := slices.BinarySearch(versions, afterVersion+1)
	for _, version := range versions[start:] {
		catalog, err := a.readCatalog(ctx, version)
		if err == nil {
			states = append(states, catalog.State)
		} else if !errors.Is(err, ErrDamaged) {
			return nil, err
		}
	}
	return states, err
}
