package archive

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
)

// storeMissedCatalogs stores the catalogs that precede next and that the archiver's node has not seen, because it was
// down or cut off, or has restarted. Every other node that answers may still have some.
func (a *Archiver) storeMissedCatalogs(ctx context.Context, next *metadata.State) error {
	if a.catalogSequence == 0 && a.catalogVersion != 0 && next.GetCatalogSequence() != 0 {
		last, err := a.archive.readCatalog(ctx, a.catalogVersion)
		if err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrGap) {
			return err
		}
		if a.catalogSequence = last.State.GetCatalogSequence(); last.State != nil {
			a.lastDictionary, a.nextTable = last.State.LastDictionary, last.State.NextTable
		}
	}
	isComplete := func() bool {
		sequence := next.GetCatalogSequence()
		return sequence == 0 ||
			(sequence <= a.catalogSequence+1 && hasDictionariesAfter(next, a.lastDictionary) && hasTablesFrom(next, a.nextTable))
	}
	if isComplete() {
		return nil
	}
	a.isSearchDue = a.isSearchDue || !hasDictionariesAfter(next, a.lastDictionary)
	nodes, closeNodes := a.connectAllNodes(a.nodes.nodes, a.members, next)
	defer closeNodes()
	for !isComplete() {
		var catalogs []Catalog
		catalogs, nodes = a.collectCatalogs(ctx, nodes)
		catalogs = slices.DeleteFunc(catalogs, func(catalog Catalog) bool { return catalog.State.Version >= next.Version })
		if len(catalogs) == 0 || ctx.Err() != nil {
			break
		}
		// A reply is limited, so the next round may fill a gap after the first catalog.
		for i := 0; i == 0 || (i < len(catalogs) && catalogs[i].State.GetCatalogSequence() <= a.catalogSequence+1); i++ {
			if err := a.storeCatalog(ctx, catalogs[i]); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// hasDictionariesAfter reports whether state still has every dictionary with an ID above afterID. A file from before
// cluster version 5 has the sequence of a new content dictionary, but not the dictionary.
func hasDictionariesAfter(state *metadata.State, afterID uint32) bool {
	var presentCount uint32
	for _, table := range state.Tables {
		for _, dictionary := range table.Dictionaries {
			if dictionary.ID > afterID {
				presentCount++
			}
		}
	}
	return afterID+presentCount >= state.LastDictionary
}

// hasTablesFrom reports whether state still has every table with firstID or a higher ID. A table for lost writes comes and
// goes without a new sequence.
func hasTablesFrom(state *metadata.State, firstID api.TableID) bool {
	for id := max(firstID, 1); id < state.NextTable; id++ {
		if state.GetTable(id) == nil {
			return false
		}
	}
	return true
}

// sequenceGap holds the sequences of two consecutive catalogs of the archive, between which some are missing.
type sequenceGap struct{ archived, next uint64 }

// loadGaps finds those that an earlier archiver has stored and no archived frame has reached. It stops at an unreadable
// object, which a replay reports if it needs it.
func (a *Archiver) loadGaps(ctx context.Context) {
	last, err := a.archive.ReadLastSegment(ctx)
	if err != nil || last == nil || len(last.Frames) == 0 {
		return
	}
	loggedSequence := last.Frames[len(last.Frames)-1].CatalogSequence
	next, err := a.archive.readCatalog(ctx, last.CatalogVersion)
	for err == nil && next.PreviousVersion != 0 && next.State.GetCatalogSequence() > loggedSequence+1 {
		gap := sequenceGap{next: next.State.GetCatalogSequence()}
		if next, err = a.archive.readCatalog(ctx, next.PreviousVersion); err != nil {
			return
		}
		if gap.archived = next.State.GetCatalogSequence(); gap.archived >= loggedSequence && gap.next > gap.archived+1 {
			a.gaps = slices.Insert(a.gaps, 0, gap)
		}
	}
}

// reportNamedGaps warns once of each of a.gaps that has the catalog of one of frames. The others are harmless: a leader
// that applies several changes together logs no frame between them.
func (a *Archiver) reportNamedGaps(frames []logentry.Frame) {
	for i := 0; i < len(frames) && len(a.gaps) > 0; i++ {
		for sequence := frames[i].CatalogSequence; len(a.gaps) > 0 && sequence > a.gaps[0].archived; a.gaps = a.gaps[1:] {
			if gap := a.gaps[0]; sequence < gap.next {
				a.logger.Warn("no node has some changes of users, scopes or tables; take a backup",
					"archived_sequence", gap.archived, "next_sequence", gap.next)
			}
		}
	}
}

// connectAllNodes returns ownNodes, and the other members. A node of release 0.5.0 names none, so state's are used then.
func (a *Archiver) connectAllNodes(
	ownNodes []Node, members []memberLocation, state *metadata.State,
) (nodes []Node, closeNodes func()) {
	if len(members) == 0 {
		members = listLocations(state.Members)
	}
	nodes = slices.Clone(ownNodes)
	var closers []func()
	for _, member := range members {
		isListed := slices.ContainsFunc(nodes, func(node Node) bool { return node.Address == member.ClientAddress })
		if isListed || a.ConnectMember == nil {
			continue
		}
		if runAdmin, closeNode, err := a.ConnectMember(member.ClientAddress); err == nil {
			nodes, closers = append(nodes, Node{member.ClientAddress, runAdmin}), append(closers, closeNode)
		}
	}
	return nodes, func() {
		for _, closeNode := range closers {
			closeNode()
		}
	}
}

// collectCatalogs returns the first catalogs that nodes have after the archive's, in ascending order, and the nodes that
// have answered. The result ends with the shortest full reply, because that node may have the following catalogs with
// content dictionaries that the other replies lack.
func (a *Archiver) collectCatalogs(ctx context.Context, nodes []Node) (catalogs []Catalog, answered []Node) {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	batches := make([]*batch, len(nodes))
	request := ReadRequest{CatalogVersion: a.catalogVersion, OmitsFrames: true, Release: a.Release}
	var readers sync.WaitGroup
	for i, node := range nodes {
		readers.Go(func() {
			batches[i], _ = node.readBatch(ctx, a.clusterID, request)
		})
	}
	readers.Wait()
	lastVersion := uint64(math.MaxUint64)
	for i, received := range batches {
		if received == nil {
			continue
		}
		catalogs, answered = append(catalogs, received.Catalogs...), append(answered, nodes[i])
		if count := len(received.Catalogs); count >= maxBatchCatalogs || (count > 0 && received.HasMoreCatalogs) {
			lastVersion = min(lastVersion, received.Catalogs[count-1].State.Version)
		}
	}
	catalogs = slices.DeleteFunc(catalogs, func(catalog Catalog) bool { return catalog.State.Version > lastVersion })
	compare := func(left, right Catalog) int { return cmp.Compare(left.State.Version, right.State.Version) }
	slices.SortFunc(catalogs, func(left, right Catalog) int { // One from a node's memory precedes one from a file.
		return cmp.Or(compare(left, right), right.State.CountContentDictionaries()-left.State.CountContentDictionaries())
	})
	return slices.CompactFunc(catalogs, func(left, right Catalog) bool { return compare(left, right) == 0 }), answered
}
