package publisher

import (
	"context"

	"ordex.invalid/ordex.git/internal/gateway/exec"
)

const (
	// sortBytes is the memory of each sorter of a decoder. A larger transaction goes to a temporary file.
	sortBytes = 4 << 20
	// retainedBytes is the memory beyond its read buffers that a decoder keeps between two intervals.
	retainedBytes = 1 << 20
)

// memoryAccount is the part of the gateway's pool that a decoder uses.
type memoryAccount struct {
	ctx         context.Context
	pool        *exec.MemoryPool
	reservation exec.Reservation
	usedBytes   int
}

// ensureAvailable makes the reservation cover byteCount more bytes than are in use.
func (a *memoryAccount) ensureAvailable(byteCount int) error {
	return a.reservation.GrowTo(a.ctx, a.pool, a.usedBytes+byteCount)
}

// sortMemory implements spill.Memory.
type sortMemory struct {
	account   *memoryAccount
	usedBytes int
}

func (m *sortMemory) TryReserve(byteCount int) (bool, error) {
	if m.usedBytes+byteCount > sortBytes {
		return false, nil
	}
	err := m.Reserve(byteCount)
	return err == nil, err
}

func (m *sortMemory) Reserve(byteCount int) error {
	err := m.account.ensureAvailable(byteCount)
	if err == nil {
		m.Release(-byteCount)
	}
	return err
}

func (m *sortMemory) Release(byteCount int) {
	m.usedBytes -= byteCount
	m.account.usedBytes -= byteCount
}

func (*sortMemory) GetLimitBytes() int            { return sortBytes }
func (m *sortMemory) GetContext() context.Context { return m.account.ctx }
