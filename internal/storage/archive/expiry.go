package archive

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/storage"
)

// A node keeps a replaced catalog only so that an archiver can store it beside the frames that name it. Once the log is
// trimmed past those frames, the catalog is of no use, but it still holds former password hashes and the dictionaries of
// dropped tables. So it expires with the log, which has held the rows of those tables for as long.
//
// The limit is the sequence in the log's first frame. Sequences never fall along the log, so no later frame names an
// earlier catalog. The index at which the node learned of a change would not do, because its log may have lagged then.

// logStart is the base of a node's log, and the epoch and the catalog sequence of the frame that follows it.
type logStart struct {
	base            api.Position
	epoch, sequence uint64
}

// ExpireCatalogs deletes the catalogs, in memory and in files, that precede the one of the log's first frame. It reads the
// disk only if the log's base has changed. It belongs to the goroutine that calls s.Files.SaveCatalogs.
func (s *Source) ExpireCatalogs(ctx context.Context) error {
	log, err := s.Log.LoadState(math.MaxUint64)
	if err != nil {
		return err
	}
	if s.logStart == nil || s.logStart.base != log.Base {
		frames, err := s.Log.Read(log.Base.Index+1, 1)
		if errors.Is(err, storage.ErrTrimmed) {
			return nil // The next call finds the new base.
		} else if err != nil || len(frames) == 0 {
			return err
		}
		s.logStart = &logStart{log.Base, frames[0].Epoch, frames[0].CatalogSequence}
	}
	if s.Catalogs.GetVersion() == 0 {
		return nil
	}
	// After a recovery in place the log begins with the former cluster's frames, and release 0.5.0 restarted the sequence.
	if _, state := s.Catalogs.listCatalogs(math.MaxUint64); s.logStart.epoch <= state.ExaminedEpoch {
		return nil
	}
	s.Catalogs.deleteBefore(s.logStart.sequence)
	return s.Files.deleteBefore(ctx, s.logStart.sequence)
}

// deleteBefore forgets the catalogs below minSequence, except the last, which is the node's state.
func (r *CatalogRecorder) deleteBefore(minSequence uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	count := 0
	for count < len(r.catalogs)-1 && r.catalogs[count].State.GetCatalogSequence() < minSequence {
		count++
	}
	r.catalogs = slices.Delete(r.catalogs, 0, count)
}

// deleteBefore deletes the files below minSequence. Damaged ones among them go too, since they may still hold a hash.
func (f *CatalogFiles) deleteBefore(ctx context.Context, minSequence uint64) error {
	files := f.files.Load()
	if files == nil || minSequence <= f.minSequence {
		return nil
	}
	versions, err := files.listCatalogVersions(ctx)
	for _, version := range versions {
		catalog, fileErr := files.readCatalog(ctx, version)
		if fileErr == nil && catalog.State.GetCatalogSequence() >= minSequence {
			break
		}
		if fileErr == nil || errors.Is(fileErr, ErrDamaged) {
			fileErr = files.store.DeleteObject(ctx, formatCatalogName(version))
		}
		err = errors.Join(err, fileErr)
	}
	if err == nil {
		f.minSequence = minSequence
	}
	return err
}
