package archive

import (
	"encoding/json"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/tervola/quorate/internal/metadata"
)

// maxRecordedCatalogs bounds the changes that a node remembers for an archiver that is behind.
const maxRecordedCatalogs = 1024

// DefaultRecordedBytes is CatalogRecorder.MaxBytes for a node of full size.
const DefaultRecordedBytes = 256 << 20

// Catalog is a control state. Frames name the one in force by its State.GetCatalogSequence. Before cluster version 4
// they name none, and only the point at which a node learned of a catalog orders it among them.
type Catalog struct {
	State      *metadata.State `json:"state"`
	ObservedAt time.Time       `json:"observed_at"`
	// LogIndex is the end of the node's log at ObservedAt.
	LogIndex uint64 `json:"log_index"`
	// PreviousVersion is the State.Version of the preceding catalog in the archive, or 0.
	PreviousVersion uint64 `json:"previous_version"`
	// retainedBytes is the memory that a CatalogRecorder frees with this catalog. It is 0 for the last.
	retainedBytes int
}

func (c *Catalog) encodeObject() ([]byte, error) {
	body, err := json.Marshal(c)
	return finishObject(append(beginObject(len(body)), body...)), err
}

// CatalogRecorder remembers a node's recent catalogs. An archiver that was stopped thus still gets the name and the
// dictionaries of a table that has been dropped meanwhile. The zero value is ready, and safe for concurrent use.
type CatalogRecorder struct {
	// MaxBytes, unless 0, bounds the memory of the replaced catalogs. The last of them stays anyway, so that CatalogFiles
	// gets it. An archiver reads the earlier ones from there.
	MaxBytes int

	mutex sync.Mutex
	// catalogs is ascending in version. Its last element equals the state of version in every field that a restore keeps.
	catalogs []Catalog
	version  uint64
}

// RecordState takes each new control state, with the end of the node's log.
func (r *CatalogRecorder) RecordState(state *metadata.State, logIndex uint64, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if state.Version <= r.version {
		return
	}
	r.version, state = state.Version, state.OmitTokenKey()
	if count := len(r.catalogs); count > 0 && isSameCatalog(r.catalogs[count-1].State, state) {
		return
	}
	if count := len(r.catalogs); count > 0 {
		// Each state has its own copy of both lists, which takes 400 KiB at their limits. state is this recorder's own.
		previous := r.catalogs[count-1].State
		if reflect.DeepEqual(state.Users, previous.Users) {
			state.Users = previous.Users
		}
		if reflect.DeepEqual(state.Tables, previous.Tables) {
			state.Tables = previous.Tables
		}
		r.catalogs[count-1].retainedBytes = measureUnsharedBytes(previous, state)
	}
	r.catalogs = append(r.catalogs, Catalog{State: state, ObservedAt: now.UTC(), LogIndex: logIndex})
	start, totalBytes := max(len(r.catalogs)-maxRecordedCatalogs, 0), 0
	for i := len(r.catalogs) - 2; i >= start && r.MaxBytes > 0; i-- {
		if totalBytes += r.catalogs[i].retainedBytes; totalBytes > r.MaxBytes {
			start = min(i+1, len(r.catalogs)-2)
			break
		}
	}
	r.catalogs = slices.Delete(r.catalogs, 0, start)
}

// isSameCatalog ignores the fields that change with the load.
func isSameCatalog(left, right *metadata.State) bool {
	clearVolatileFields := func(state metadata.State) *metadata.State {
		state.Version = 0
		state.GrantUpdateCount = 0
		state.GrantSequence = 0
		state.Grants = nil
		state.SentScopes = nil
		state.ScopeUses = nil
		return &state
	}
	return reflect.DeepEqual(clearVolatileFields(*left), clearVolatileFields(*right))
}

// GetVersion returns the highest State.Version that RecordState has seen.
func (r *CatalogRecorder) GetVersion() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.version
}

// listCatalogs returns the catalogs above afterVersion, and the latest state. RecordState must have been called.
func (r *CatalogRecorder) listCatalogs(afterVersion uint64) ([]Catalog, *metadata.State) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	start := len(r.catalogs)
	for start > 0 && r.catalogs[start-1].State.Version > afterVersion {
		start--
	}
	return slices.Clone(r.catalogs[start:]), r.catalogs[len(r.catalogs)-1].State
}
