package txn

import (
	"cmp"
	"errors"
	"iter"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/engine/storeread"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/storage"
)

// prefetcher runs one job outside the state machine, so it holds only immutable or concurrent state.
type prefetcher struct {
	host          host.Host
	store         storage.Store
	awaitedTables *awaitedTableReader
	speculator
	seed       hashSeed
	isSpilled  bool
	unixMillis int64
	// memory is nil, or has the result of holdDocuments for each request.
	memory []*fairshare.Reservation
}

// readAll has three phases, so that the rows of all requests form one batch. Each request still makes its own reads in
// this order: position, record, rows, tombstones. The store only advances, so the rows include a merged write that the
// position's lookup has found.
func (p *prefetcher) readAll(requests []*prefetchedRequest) error {
	for _, r := range requests {
		if err := p.readBeforeRows(r); err != nil {
			return err
		}
	}
	if err := p.readRows(requests); err != nil {
		return err
	}
	for i, r := range requests {
		if p.speculateEdits(r); r.transaction.HasDocuments() {
			if p.memory == nil {
				p.memory = make([]*fairshare.Reservation, len(requests))
			}
			p.memory[i] = p.holdDocuments(r)
		}
		if r.query == nil {
			continue
		}
		if err := errors.Join(p.readTombstones(r), p.readReportedIDs(r)); err != nil {
			return err
		}
	}
	return readOwners(p.store, storedvalue.ReadOptions{Spilled: p.isSpilled}, requests...)
}

func (p *prefetcher) readBeforeRows(r *prefetchedRequest) error {
	if r.Consistency == api.AtSnapshot {
		result, err := storeread.ReadSnapshot(p.store, r.tables, r.Request, p.unixMillis)
		r.snapshotResult = &result
		return err
	}
	if r.query != nil && r.namesPosition() {
		if err := p.readPosition(r); err != nil {
			return err
		}
	}
	if r.Kind.IsPage() && r.tables.Rows != 0 {
		return p.readPage(r)
	}
	return readRecord(p.store, r, storedvalue.ReadOptions{Spilled: p.isSpilled})
}

// readRows reads the keys that requests still need, with one call of the store.
func (p *prefetcher) readRows(requests []*prefetchedRequest) error {
	reads := make([]storage.RowRead, 0, len(requests))
	for r, offset := range iterateUnreadKeys(requests) {
		name, options := r.describeRead(offset)
		options.Spilled = p.isSpilled
		reads = append(reads, storage.RowRead{Table: r.keys[offset].Table, Key: name, Options: options})
	}
	if len(reads) == 0 {
		return nil
	}
	if err := p.store.GetRows(reads); err != nil {
		return err
	}
	for r, offset := range iterateUnreadKeys(requests) {
		r.setValue(&r.keys[offset], reads[0].Value)
		reads = reads[1:]
	}
	return nil
}

// iterateUnreadKeys yields a request and an offset in its keys.
func iterateUnreadKeys(requests []*prefetchedRequest) iter.Seq2[*prefetchedRequest, int] {
	return func(yield func(*prefetchedRequest, int) bool) {
		for _, r := range requests {
			for offset := range r.keys {
				if r.keys[offset].NeedsValue && !yield(r, offset) {
					return
				}
			}
		}
	}
}

func (p *prefetcher) readPage(r *prefetchedRequest) (err error) {
	options := storeread.PageOptions{SpareCount: r.spareCount, Spilled: p.isSpilled}
	r.page, err = storeread.ReadPage(p.store, r.tables, r.Request, options, p.store.IsFenced(r.tables.Rows))
	r.requiredByteLimit = r.page.RequiredByteLimit
	if r.Kind == api.KindRange && r.requiredByteLimit == 0 {
		stored := api.Response{Rows: r.page.Rows[:min(len(r.page.Rows), max(r.Limit, 0))], Next: r.page.Next}
		r.requiredByteLimit = forward.FindRequiredByteLimit(r.Request, &stored)
	}
	if r.requiredByteLimit > 0 {
		r.page = storeread.Page{}
	} else if r.Kind == api.KindQuery && err == nil {
		r.storedAnswer = newStoredAnswer(r, p.seed)
	}
	return err
}

func (p *prefetcher) readPosition(r *prefetchedRequest) error {
	aborted, err := p.store.ListAborted(r.Position.Index, r.Position.Index)
	if err != nil {
		return err
	}
	r.isAborted = len(aborted) > 0
	r.mergedIndex, err = p.store.GetMergedIndex(r.Position)
	if err == nil && r.needsAwaitedTables {
		index := cmp.Or(r.mergedIndex, r.Position.Index)
		r.awaitedTables, r.refusal, err = p.awaitedTables.readTables(p.host.Now(), r.User, index)
	}
	return err
}
