package exec

import "context"

// ReservationStepBytes is the unit in which a Reservation draws on the pool.
const ReservationStepBytes = 8 << 10

// Reservation is the pool memory of a buffer that only grows.
type Reservation struct{ reservedBytes int }

// GrowTo reserves at least sizeBytes in all.
func (r *Reservation) GrowTo(ctx context.Context, pool *MemoryPool, sizeBytes int) error {
	if sizeBytes <= r.reservedBytes {
		return nil
	}
	stepBytes := max(sizeBytes-r.reservedBytes, ReservationStepBytes, r.reservedBytes/8)
	err := pool.Reserve(ctx, stepBytes)
	if err == nil {
		r.reservedBytes += stepBytes
	}
	return err
}

// Release returns all memory to pool.
func (r *Reservation) Release(pool *MemoryPool) {
	if r.reservedBytes > 0 {
		pool.Release(r.reservedBytes)
		r.reservedBytes = 0
	}
}
