// Package diskspace tracks the space that a data directory can still use, and the reserve that it keeps (I24).
package diskspace

const (
	maxReserveBytes = 1 << 30
	// smallReserveBytes holds a flush of the memtables and a compaction.
	smallReserveBytes = 192 << 20
)

// Usage is the space of a directory at one moment. The zero value means unknown, and refuses nothing.
type Usage struct {
	// CapacityBytes is the directory's own bytes plus AvailableBytes, so it excludes other users of the disk.
	CapacityBytes  uint64
	AvailableBytes uint64
}

// GetReserveBytes returns the space that is kept for deletions, compactions and restarts: 5% of the capacity
// and at most 1 GiB, but on a small disk up to 15%.
func (u Usage) GetReserveBytes() uint64 {
	return min(max(u.CapacityBytes/20, min(u.CapacityBytes*3/20, smallReserveBytes)), maxReserveBytes)
}

// GetMaxWriteBytes returns the largest memtable or log file for the disk. Several of them, and their compactions,
// are still written after writes have begun to be refused.
func (u Usage) GetMaxWriteBytes() uint64 { return u.CapacityBytes / 256 }

// GetHeadroomBytes returns the free space above half of the reserve, to which a Limiter ties the rate of writes.
// It stops falling at the reserve, since a quorum of other disks may still have space.
func (u Usage) GetHeadroomBytes() uint64 {
	return max(u.AvailableBytes, u.GetReserveBytes()) - u.GetReserveBytes()/2
}

// CanFit reports whether the reserve is intact after sizeBytes more are written.
func (u Usage) CanFit(sizeBytes uint64) bool {
	return u.CapacityBytes == 0 || u.AvailableBytes >= sizeBytes+u.GetReserveBytes()
}

// IsAtReserve reports whether only the reserve is left.
func (u Usage) IsAtReserve() bool { return !u.CanFit(0) }

// IsNearReserve reports whether less than twice the reserve is left.
func (u Usage) IsNearReserve() bool { return !u.CanFit(u.GetReserveBytes()) }

// IsExhausted reports whether half of the reserve is used too.
func (u Usage) IsExhausted() bool { return u.AvailableBytes < u.GetReserveBytes()/2 }
