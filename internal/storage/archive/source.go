package archive

import (
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

const (
	maxBatchBytes    = 4 << 20
	maxBatchCatalogs = 16
	// A batch takes no further catalog once it has maxBatchCatalogBytes of them.
	maxBatchCatalogBytes = 4 << 20
)

// ReadRequest is the argument of api.AdminArchiveRead.
type ReadRequest struct {
	// After is nil to start at the oldest frame that the node retains.
	After *api.Position `json:"after,omitempty"`
	// CatalogVersion identifies the last catalog in the archive.
	CatalogVersion uint64 `json:"catalog_version"`
	// ArchivedAt is the time of the last frame in the archive.
	ArchivedAt time.Time `json:"archived_at,omitzero"`
	// OmitsFrames asks only for catalogs. The node then retains no log for the archiver.
	OmitsFrames bool `json:"omits_frames,omitempty"`
	// Release is the archiver's. See CheckRelease.
	Release api.Release `json:"release,omitzero"`
}

// batch is the result of api.AdminArchiveRead.
type batch struct {
	// LeaderIndex is the end of the leader's log, some time after the node had applied AppliedIndex.
	AppliedIndex uint64 `json:"applied_index"`
	LeaderIndex  uint64 `json:"leader_index"`
	// Catalogs follow the request's. If the segment has frames, they include every one that the node has.
	Catalogs []Catalog `json:"catalogs"`
	// HasMoreCatalogs says that a limit has cut Catalogs. Release 0.5.0 sends none of these three fields.
	HasMoreCatalogs bool             `json:"has_more_catalogs,omitempty"`
	Members         []memberLocation `json:"members,omitempty"`
	NodeName        string           `json:"node_name,omitempty"`
	// segment starts later than requested if the node has trimmed its log. It has no CatalogVersion.
	segment *Segment
}

// addCatalogs takes the first of catalogs, up to the limits.
func (b *batch) addCatalogs(catalogs iter.Seq[Catalog]) error {
	totalBytes := 0
	for catalog := range catalogs {
		if b.HasMoreCatalogs = len(b.Catalogs) == maxBatchCatalogs || totalBytes >= maxBatchCatalogBytes; b.HasMoreCatalogs {
			break
		}
		encoded, err := json.Marshal(catalog)
		if err != nil {
			return err
		}
		b.Catalogs, totalBytes = append(b.Catalogs, catalog), totalBytes+len(encoded)
	}
	return nil
}

func (b *batch) encodeObject() ([]byte, error) {
	header, err := json.Marshal(b)
	buffer := beginObject(len(header) + typicalHeaderBytes + b.segment.GetFrameBytes())
	return finishObject(b.segment.appendTo(wire.AppendBytes(buffer, header))), err
}

func decodeBatch(data []byte) (*batch, error) {
	body, err := verifyObject(data)
	if err != nil {
		return nil, err
	}
	b, reader := &batch{}, wire.NewReader(body)
	if err := json.Unmarshal(reader.Bytes(), b); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(b.Catalogs, func(catalog Catalog) bool { return catalog.State == nil }) {
		return nil, errors.New("a catalog has no state")
	}
	b.segment, err = decodeSegment(reader)
	return b, err
}

// Log is the part of storage.Log that a Source reads.
type Log interface {
	LoadState(afterIndex uint64) (storage.LogState, error)
	Read(index uint64, maxBytes int) ([]logentry.Frame, error)
}

// Store is the part of kvstore.Store that says which logged writes had an effect.
type Store interface {
	GetApplied() api.Position
	ListAborted(firstIndex, lastIndex uint64) ([]uint64, error)
	CollectSuperseded(firstIndex, lastIndex uint64) (map[uint64][]uint32, error)
}

// Source serves a node's applied log to archivers. It is safe for concurrent use.
type Source struct {
	NodeName string
	Log      Log
	Store    Store
	Catalogs CatalogRecorder
	Files    CatalogFiles
	// LocateMembers, unless nil, replaces the replicated addresses of members with those at which they run.
	LocateMembers func([]metadata.Member) []metadata.Member

	lastRead atomic.Pointer[ReadProgress]
	releases releaseTracker
	// logStart belongs to the caller of ExpireCatalogs.
	logStart *logStart
}

// ReadProgress describes an archiver's latest request.
type ReadProgress struct {
	AfterIndex             uint64
	ReceivedAt, ArchivedAt time.Time
}

// GetReadProgress returns nil if the node has served no archiver.
func (s *Source) GetReadProgress() *ReadProgress { return s.lastRead.Load() }

// ReadBatch answers request with frames up to appliedIndex. After the store had applied that index, the leader must
// have reported leaderIndex, and a state version that s.Catalogs has reached.
func (s *Source) ReadBatch(request ReadRequest, appliedIndex, leaderIndex uint64) ([]byte, error) {
	catalogs, state := s.Catalogs.listCatalogs(request.CatalogVersion)
	log, err := s.Log.LoadState(math.MaxUint64)
	if err != nil {
		return nil, err
	}
	segment := newSegment(state.ClusterID, log.Base)
	if request.After != nil && request.After.Index >= log.Base.Index {
		segment.After = *request.After
	}
	if !request.OmitsFrames {
		s.lastRead.Store(&ReadProgress{segment.After.Index, time.Now(), request.ArchivedAt})
	}
	s.releases.recordRelease(request.Release)
	// This follows the update of lastRead, so that the node retains the log for the archiver's replacement.
	if err := CheckRelease(request.Release, state.GetClusterVersion()); err != nil {
		return nil, err
	}
	if !request.OmitsFrames && !state.History.Contains(segment.After) {
		return nil, fmt.Errorf("position %v %s %s", segment.After, otherHistoryText, segment.ClusterID)
	}
	reply := &batch{AppliedIndex: appliedIndex, LeaderIndex: leaderIndex, NodeName: s.NodeName, segment: segment}
	if s.LocateMembers != nil {
		reply.Members = listLocations(s.LocateMembers(state.Members))
	}
	err = reply.addCatalogs(func(yield func(Catalog) bool) {
		// Only an archiver that asks every node gets the files. One from before cluster version 5 lacks content dictionaries,
		// which another node's memory may have.
		if request.OmitsFrames && len(catalogs) > 0 {
			for catalog := range s.Files.scanCatalogs(request.CatalogVersion, catalogs[0].State.Version) {
				if !yield(catalog) {
					return
				}
			}
		}
		slices.Values(catalogs)(yield)
	})
	if err == nil && !request.OmitsFrames && !reply.HasMoreCatalogs {
		err = s.fillSegment(segment, appliedIndex, state.History)
	}
	if err != nil {
		return nil, err
	}
	return reply.encodeObject()
}

func (s *Source) fillSegment(segment *Segment, appliedIndex uint64, history metadata.History) (err error) {
	firstIndex := segment.After.Index + 1
	if firstIndex > appliedIndex {
		return nil
	}
	if segment.Frames, err = s.Log.Read(firstIndex, maxBatchBytes); err != nil {
		return err
	}
	segment.Frames = logentry.CutUnapplied(segment.Frames, appliedIndex, history.Contains)
	lastIndex := segment.GetLast().Index
	if len(segment.Frames) == 0 {
		return nil
	}
	if segment.Aborted, err = s.Store.ListAborted(firstIndex, lastIndex); err != nil {
		return err
	}
	segment.Superseded, err = s.Store.CollectSuperseded(firstIndex, lastIndex)
	for _, index := range segment.Aborted {
		delete(segment.Superseded, index) // The list of an intent is temporary.
	}
	return err
}
