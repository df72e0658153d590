// Package mallocarena limits glibc's allocator to one arena in every program that imports it. It has no effect without
// cgo, or with another C library.
//
// With cgo, Pebble allocates its block cache with calloc. glibc gives each thread its own arena, up to eight per core,
// and only the threads of an arena reuse a block that was freed there. So each arena grows to its own peak, and their
// sum to several times the cache's size. See journal/bugs/f305-malloc-arenas.md.
package mallocarena
