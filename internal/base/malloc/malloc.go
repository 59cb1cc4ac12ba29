// Package malloc controls the C allocator, which the SQL parser and Pebble use.
package malloc

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
#endif

static void releaseFreeMemory(void) {
#ifdef __GLIBC__
	malloc_trim(0);
#endif
}
*/
import "C"

// ReleaseFreeMemory returns the unused pages of the C heap to the operating system. By itself, glibc returns only those at its end.
func ReleaseFreeMemory() { C.releaseFreeMemory() }
