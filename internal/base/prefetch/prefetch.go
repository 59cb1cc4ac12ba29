// Package prefetch starts loading memory into the CPU's caches. Unlike a load, a prefetch instruction does
// not wait for its data, so the misses of many overlap. It never faults, and takes part in no data race.
package prefetch

import "unsafe"

// Value prefetches *pointer. The pointer may be nil.
func Value[T any](pointer *T) { prefetchRange(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer)) }

// Slice prefetches all elements.
func Slice[T any](elements []T) {
	prefetchRange(unsafe.Pointer(unsafe.SliceData(elements)), uintptr(len(elements))*unsafe.Sizeof(elements[0]))
}
