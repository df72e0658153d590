package forward

import "github.com/zeebo/xxh3"

// TableFilter is a Bloom filter of table names. Its size is constant, and a router cannot list its names. The zero value
// is empty, and the bitwise OR of two filters is their union.
type TableFilter uint64

// AllTables holds every name.
const AllTables = ^TableFilter(0)

// NewTableFilter returns the filter that holds the table called name.
func NewTableFilter(name []byte) TableFilter {
	hash := xxh3.Hash(name)
	return 1<<(hash%64) | 1<<(hash/64%64)
}

// MayContain reports false only if f does not hold the table called name.
func (f TableFilter) MayContain(name []byte) bool { return f|NewTableFilter(name) == f }
