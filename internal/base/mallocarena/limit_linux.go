package mallocarena

/*
#include <malloc.h>

// musl has one heap, and no mallopt.
#ifdef M_ARENA_MAX
// A Go init function would run too late: the runtime's first threads have their arenas by then.
__attribute__((constructor)) static void limit_malloc_arenas(void) { mallopt(M_ARENA_MAX, 1); }
#endif
*/
import "C"
