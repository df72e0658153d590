package kvstore

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/tervola/quorate/internal/base/cpucache"
)

// A comparison sort of records would miss the cache on most comparisons. This one is a radix sort, most significant
// byte first, of abbreviations: seven bytes of a key, and a count of the bytes that remain. It skips the bytes that a
// group of keys shares, and reads a key again only when its whole group has the same abbreviation.

const (
	abbreviatedBytes = 7
	// maxInsertionSortCount entries are sorted without another radix pass.
	maxInsertionSortCount = 32
)

// run is an immutable list of records in ascending key order, one per key.
type run []record

type sortEntry struct {
	abbreviation uint64
	record       record
}

// abbreviateKey preserves the order of keys. Different keys have the same result only if they share seven bytes and
// both have more.
func abbreviateKey(key []byte) uint64 {
	if len(key) > abbreviatedBytes {
		return binary.BigEndian.Uint64(key) | 0xff
	}
	padded := [8]byte{abbreviatedBytes: byte(len(key))}
	copy(padded[:], key)
	return binary.BigEndian.Uint64(padded[:])
}

// sortRecords returns the last record of each key in records. They are in the keyIndex, ascend, and include every
// record of their keys between the first and the last.
func (a *arena) sortRecords(records []record) run {
	if len(records) == 0 {
		return nil
	}
	last := records[len(records)-1]
	sorted := make(run, 0, len(records))
	for _, r := range records {
		if next := record(a.getHeader(r).next.Load()); next == 0 || next > last {
			sorted = append(sorted, r)
		}
	}
	entries := make([]sortEntry, len(sorted))
	for i, r := range sorted {
		entries[i] = sortEntry{abbreviateKey(a.getKey(r)), r}
	}
	if len(entries) > 1 {
		a.sortEntries(entries, make([]sortEntry, len(entries)), 0)
	}
	for i := range entries {
		sorted[i] = entries[i].record
	}
	return sorted
}

// sortEntries sorts entries of different keys, which share depth bytes and are abbreviated from there.
func (a *arena) sortEntries(entries, scratch []sortEntry, depth int) {
	var differences uint64
	for i := range entries {
		differences |= entries[i].abbreviation ^ entries[0].abbreviation
	}
	if differences == 0 {
		depth += abbreviatedBytes
		a.abbreviateEntries(entries, depth)
		a.sortEntries(entries, scratch, depth)
		return
	}
	if len(entries) <= maxInsertionSortCount {
		sortByInsertion(entries)
		for start, end := 0, 1; start < len(entries); start, end = end, end+1 {
			for end < len(entries) && entries[end].abbreviation == entries[start].abbreviation {
				end++
			}
			if end-start > 1 {
				a.sortEntries(entries[start:end], scratch, depth)
			}
		}
		return
	}
	start := int32(0)
	for _, end := range partitionEntries(entries, scratch, (bits.Len64(differences)-1)&^7) {
		if end-start > 1 {
			a.sortEntries(entries[start:end], scratch, depth)
		}
		start = end
	}
}

// partitionEntries groups entries by the byte of their abbreviations at shift, and returns the end of each group.
func partitionEntries(entries, scratch []sortEntry, shift int) (offsets [256]int32) {
	for i := range entries {
		offsets[byte(entries[i].abbreviation>>shift)]++
	}
	start := int32(0)
	for digit, count := range offsets {
		offsets[digit] = start
		start += count
	}
	for _, current := range entries {
		offset := &offsets[byte(current.abbreviation>>shift)]
		scratch[*offset] = current
		*offset++
	}
	copy(entries, scratch)
	return offsets
}

func (a *arena) abbreviateEntries(entries []sortEntry, depth int) {
	for chunk := range slices.Chunk(entries, prefetchCount) {
		for i := range chunk {
			cpucache.PrefetchPrefix(a.getHeader(chunk[i].record), uintptr(recordHeaderBytes+min(depth, cacheLineBytes)+8))
		}
		for i := range chunk {
			chunk[i].abbreviation = abbreviateKey(a.getKey(chunk[i].record)[depth:])
		}
	}
}

// sortByInsertion compares only abbreviations.
func sortByInsertion(entries []sortEntry) {
	for count, inserted := range entries {
		for count > 0 && inserted.abbreviation < entries[count-1].abbreviation {
			entries[count] = entries[count-1]
			count--
		}
		entries[count] = inserted
	}
}
