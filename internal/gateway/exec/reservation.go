package exec

import "context"

const (
	// ReservationStepBytes is the unit in which a Reservation draws on the pool.
	ReservationStepBytes = 8 << 10
	// maxSmallBytes is the largest Reservation that has PrioritySmall.
	maxSmallBytes = 64 << 10
)

// Reservation is the pool memory of one buffer.
type Reservation struct{ reservedBytes int }

// GrowTo reserves at least sizeBytes in all, which a client can hold for as long as it likes.
func (r *Reservation) GrowTo(ctx context.Context, pool *MemoryPool, sizeBytes int) error {
	if sizeBytes <= maxSmallBytes {
		return r.GrowWith(ctx, pool, PrioritySmall, sizeBytes)
	}
	return r.GrowWith(ctx, pool, PriorityOrdinary, sizeBytes)
}

// GrowWith is GrowTo with a given priority.
func (r *Reservation) GrowWith(ctx context.Context, pool *MemoryPool, priority Priority, sizeBytes int) error {
	if sizeBytes <= r.reservedBytes {
		return nil
	}
	stepBytes := max(sizeBytes-r.reservedBytes, ReservationStepBytes, r.reservedBytes/8)
	err := pool.reserveMore(ctx, priority, stepBytes, r.reservedBytes)
	if err == nil {
		r.reservedBytes += stepBytes
	}
	return err
}

// GetReservedBytes returns the bytes that r holds.
func (r *Reservation) GetReservedBytes() int { return r.reservedBytes }

// ShrinkTo returns what exceeds sizeBytes to pool.
func (r *Reservation) ShrinkTo(pool *MemoryPool, sizeBytes int) {
	if r.reservedBytes > sizeBytes {
		pool.Release(r.reservedBytes - sizeBytes)
		r.reservedBytes = sizeBytes
	}
}

// Release returns all memory to pool.
func (r *Reservation) Release(pool *MemoryPool) { r.ShrinkTo(pool, 0) }
