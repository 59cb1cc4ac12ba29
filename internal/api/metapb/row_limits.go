package metapb

import "cmp"

// Combine returns the limits of the stores of both l and other. Either may be nil.
func (l *RowLimits) Combine(other *RowLimits) *RowLimits {
	getLeastKnown := func(a, b uint64) uint64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }
	return &RowLimits{
		MemoryRowBytes: getLeastKnown(l.GetMemoryRowBytes(), other.GetMemoryRowBytes()),
		DiskRowBytes:   getLeastKnown(l.GetDiskRowBytes(), other.GetDiskRowBytes()),
		WidestRowBytes: max(l.GetWidestRowBytes(), other.GetWidestRowBytes()),
	}
}
