package main

/*
#include <string.h>
#ifdef __GLIBC__
#include <malloc.h>

// glibc reuses freed memory only within its arena. Pebble allocates blocks on any thread, so each arena of a store
// would grow toward the size of the block cache (journal/decisions/store-memory.md). Parallel SQL parses need several.
// Threads get their arenas before any Go code runs, and glibc passes the command line to a constructor.
__attribute__((constructor)) static void limitArenaCount(int argumentCount, char **arguments) {
	int isStore = argumentCount > 1 && strcmp(arguments[1], "store") == 0;
	mallopt(M_ARENA_MAX, isStore ? 1 : 4);
}
#endif
*/
import "C"
