package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// A copy of a cluster's data directories has the cluster's ID, and its history up to the copy. So an archive also knows its
// owner by the addresses of the data nodes, and by its last position. See journal/archive-owner.md.

// ownerDirectory has one object without a body for each data node of the owner.
const ownerDirectory = "owner"

// memberLocation holds the addresses at which a data node runs. After a move or a copy, the control state has others.
type memberLocation struct {
	Name          string `json:"name"`
	PeerAddress   string `json:"peer_address"`
	ClientAddress string `json:"client_address"`
}

// listLocations omits a member whose addresses are unknown.
func listLocations(members []metadata.Member) (locations []memberLocation) {
	for _, member := range members {
		if member.Role.HasData() && member.ClientAddress != "" {
			locations = append(locations, memberLocation{member.Name, member.PeerAddress, member.ClientAddress})
		}
	}
	return locations
}

// hashLocations hides the names of the members, which an encrypted archive or backup must not show.
func hashLocations(locations []memberLocation) (hashes []string) {
	for _, location := range locations {
		hashes = append(hashes, fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendf(nil, "%q", location))))
	}
	return hashes
}

// HashDataNodes returns a hash of the name and the addresses of each data node among members.
func HashDataNodes(members []metadata.Member) []string { return hashLocations(listLocations(members)) }

// checkOwner fails unless one of members is recorded in the archive, or none is. It then records exactly members.
func (a *Archiver) checkOwner(ctx context.Context, members []memberLocation) error {
	if len(members) == 0 || slices.Equal(members, a.members) {
		return nil
	}
	store := a.archive.store
	storedNames, err := store.ListNames(ctx, ownerDirectory)
	if err := errors.Join(err, a.checkLocation(ctx)); err != nil {
		return err
	}
	names := hashLocations(members)
	formerNames := slices.DeleteFunc(slices.Clone(storedNames), func(name string) bool { return slices.Contains(names, name) })
	if len(storedNames) > 0 && len(formerNames) == len(storedNames) {
		return fmt.Errorf("%w: %s was written from nodes at other addresses. A copy of a cluster needs an archive of its own. "+
			"Only if the cluster has moved, delete %s", ErrOtherCluster, a.archive, store.FormatName(ownerDirectory))
	}
	for _, name := range names {
		// Over plain HTTP, the S3 client sends an empty object without a Content-Length.
		err := store.CreateObject(ctx, ownerDirectory+"/"+name, finishObject(beginObject(0)))
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	for _, name := range formerNames {
		if err := store.DeleteObject(ctx, ownerDirectory+"/"+name); err != nil {
			return err
		}
	}
	a.members = members
	return nil
}

// otherHistoryText identifies a node's reply to a position of another history. Release 0.5.0 sends it too.
const otherHistoryText = "is not in the history of cluster"

func isOtherHistory(err error) bool { return strings.Contains(err.Error(), otherHistoryText) }

func newDivergenceError(cause error) error {
	return fmt.Errorf("%w, or to a copy of this one; start an archive at a new location, and then take a backup:\n%w",
		ErrOtherCluster, cause)
}

// checkStoredCatalog fails if the archive has another history's catalog under the version of state. Each copy of a cluster
// skips to an epoch of its own. Other fields can differ between the releases, and between a node's memory and its files.
func (a *Archiver) checkStoredCatalog(ctx context.Context, state *metadata.State) error {
	stored, err := a.archive.readCatalog(ctx, state.Version)
	switch {
	case errors.Is(err, ErrDamaged): // A replay reports it.
		return nil
	case err != nil:
		return err
	case stored.State.CatalogChangeCount == state.CatalogChangeCount &&
		(stored.State.Epoch == state.Epoch || stored.State.Epoch == 0): // A summary of release 0.5.0 has no epoch.
		return nil
	}
	return newDivergenceError(fmt.Errorf("%s differs from the nodes' state of that version",
		a.archive.store.FormatName(formatCatalogName(state.Version))))
}

// CheckHistory returns ErrOtherCluster if the archive's log and that of a backup differ at an index that both have. The
// backup ends at last, and history is its own, or nil if it is unknown. Damage is left to the reader that needs the object.
func (a *Archive) CheckHistory(ctx context.Context, last api.Position, history metadata.History) error {
	segment, err := a.readNearestSegment(ctx, last.Index+1, descending)
	if segment == nil || err != nil {
		if errors.Is(err, ErrDamaged) {
			return nil
		}
		return err
	}
	var isShared bool
	archived := segment.GetLast()
	if archived.Index < last.Index {
		isShared = len(history) == 0 || history.Contains(archived)
	} else {
		archived = segment.After
		for i := 0; archived.Index < last.Index; i++ {
			archived = segment.Frames[i].Last()
		}
		isShared = archived.Epoch == last.Epoch
		if len(segment.Frames[0].Data) == 0 { // A summary has only the first and the last epoch.
			isShared = segment.After.Epoch <= last.Epoch && last.Epoch <= archived.Epoch
		}
	}
	if isShared {
		return nil
	}
	return fmt.Errorf("%w, or to a copy of the backup's: %s has position %v, which is not in the history of the backup at %v",
		ErrOtherCluster, a, archived, last)
}
