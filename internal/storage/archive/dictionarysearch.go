package archive

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/metadata"
)

// A node that is silent during storeMissedCatalogs may have the only copy of a content dictionary. So the archiver goes
// on asking in the background, and stores that node's catalog as a supplement, which only FindDictionary reads.

// dictionaryRetryInterval is the time between two requests to a node that has not answered.
const dictionaryRetryInterval = time.Second

// dictionarySearch is one goroutine, which ends once no node is left to ask or no dictionary is missing.
type dictionarySearch struct {
	catalogs chan Catalog
	// stop cancels the goroutine, and waits for it.
	stop func()
}

// dictionaryGap holds the IDs of dictionaries that the archive lacks. Their catalogs follow afterVersion.
type dictionaryGap struct {
	isMissing    map[uint32]bool
	afterVersion uint64
	// last is the archive's last catalog.
	last *metadata.State
}

// removeDefined removes the dictionaries of state from g, and reports whether there were any.
func (g *dictionaryGap) removeDefined(state *metadata.State) bool {
	missingCount := len(g.isMissing)
	for _, table := range state.Tables {
		for _, dictionary := range table.Dictionaries {
			delete(g.isMissing, dictionary.ID)
		}
	}
	return len(g.isMissing) < missingCount
}

// findDictionaryGap reads as many of the last catalogs as a node can remember.
func (a *Archive) findDictionaryGap(ctx context.Context) (dictionaryGap, error) {
	gap := dictionaryGap{isMissing: map[uint32]bool{}}
	objects, err := a.listCatalogObjects(ctx)
	var versions []uint64 // For each ID above firstID, that of the last catalog that precedes it.
	var firstID uint32
	for _, object := range objects[max(len(objects)-maxRecordedCatalogs, 0):] {
		catalog, err := a.readCatalogObject(ctx, object)
		if errors.Is(err, ErrDamaged) || errors.Is(err, ErrGap) {
			continue
		} else if err != nil {
			return gap, err
		}
		if gap.last == nil {
			gap.last, firstID = catalog.State, catalog.State.LastDictionary
		}
		for id := firstID + uint32(len(versions)); id < catalog.State.LastDictionary; id++ {
			gap.isMissing[id+1], versions = true, append(versions, gap.last.Version)
		}
		gap.last = catalog.State
		gap.removeDefined(catalog.State)
	}
	for offset, version := range slices.Backward(versions) {
		if gap.isMissing[firstID+uint32(offset)+1] {
			gap.afterVersion = version
		}
	}
	return gap, err
}

// advanceDictionarySearch restarts the search if that is due, and stores a catalog that it has found. It never waits
// for a node.
func (a *Archiver) advanceDictionarySearch(ctx context.Context) error {
	if a.isSearchDue {
		a.search.stop()
		a.isSearchDue, a.search = false, a.startDictionarySearch(ctx)
	}
	select {
	case catalog := <-a.search.catalogs:
		data, err := catalog.encodeObject()
		if err == nil {
			err = a.createObject(ctx, catalogObject{catalog.State.Version, true}.formatName(), data, &catalog)
		}
		if a.isSearchDue = err != nil && !errors.Is(err, fs.ErrExist); a.isSearchDue {
			return err
		}
	default:
	}
	return nil
}

func (a *Archiver) startDictionarySearch(ctx context.Context) dictionarySearch {
	ctx, cancel := context.WithCancel(ctx)
	catalogs, done, ownNodes := make(chan Catalog), make(chan struct{}), slices.Clone(a.nodes.nodes)
	members := a.members
	go func() {
		defer close(done)
		gap, err := a.archive.findDictionaryGap(ctx)
		for err != nil && sleep.For(ctx, dictionaryRetryInterval) {
			gap, err = a.archive.findDictionaryGap(ctx)
		}
		if err != nil || len(gap.isMissing) == 0 {
			return
		}
		nodes, closeNodes := a.connectAllNodes(ownNodes, members, gap.last)
		defer closeNodes()
		for {
			nodes = slices.DeleteFunc(nodes, func(node Node) bool { return a.searchNode(ctx, node, &gap, catalogs) == nil })
			if len(nodes) == 0 || !sleep.For(ctx, dictionaryRetryInterval) {
				return
			}
		}
	}()
	return dictionarySearch{catalogs, func() {
		cancel()
		<-done
	}}
}

// searchNode sends node's catalogs that define a dictionary of gap to found. It returns nil if node has no more.
func (a *Archiver) searchNode(ctx context.Context, node Node, gap *dictionaryGap, found chan<- Catalog) error {
	request := ReadRequest{CatalogVersion: gap.afterVersion, OmitsFrames: true, Release: a.Release}
	for len(gap.isMissing) > 0 && request.CatalogVersion < gap.last.Version {
		readContext, cancel := context.WithTimeout(ctx, catalogTimeout)
		received, err := node.readBatch(readContext, a.clusterID, request)
		cancel()
		if err != nil || len(received.Catalogs) == 0 {
			return err
		}
		for _, catalog := range received.Catalogs {
			request.CatalogVersion = catalog.State.Version
			if !gap.removeDefined(catalog.State) {
				continue
			}
			select {
			case found <- catalog:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return nil
}
