package session

import (
	"context"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
)

// reservationStepBytes is the unit in which a reservation draws on the pool.
const reservationStepBytes = 8 << 10

// reservation is the pool memory of a buffer that only grows.
type reservation struct{ reservedBytes int }

func (r *reservation) growTo(ctx context.Context, pool *exec.MemoryPool, sizeBytes int) error {
	if sizeBytes <= r.reservedBytes {
		return nil
	}
	stepBytes := max(sizeBytes-r.reservedBytes, reservationStepBytes, r.reservedBytes/8)
	err := pool.Reserve(ctx, stepBytes)
	if err == nil {
		r.reservedBytes += stepBytes
	}
	return err
}

func (r *reservation) release(pool *exec.MemoryPool) {
	if r.reservedBytes > 0 {
		pool.Release(r.reservedBytes)
		r.reservedBytes = 0
	}
}

// reserveForText reserves the estimated peak memory of parsing and planning a long query string. The
// factors come from the resident size during a 3 MB INSERT of 100,000 rows.
func (s *Session) reserveForText(text string) (memory reservation, err error) {
	const minReservedTextBytes, bytesPerTextByte, bytesPerSyntaxByte = 16 << 10, 8, 160
	if len(text) < minReservedTextBytes {
		return memory, nil
	}
	var scanner parser.Scanner
	if err = scanner.Scan(text); err == nil {
		err = memory.growTo(s.activity.ctx, s.engine.pool, len(text)*bytesPerTextByte+len(scanner.Key)*bytesPerSyntaxByte)
	}
	return memory, convertPosition(err, text)
}

// admitClientWait precedes each point at which a query may hold its memory for as long as the client
// likes. Such queries are refused once the pool is nearly full, so that stalled clients cannot take the
// last eighth from the statements that finish by themselves.
func (s *Session) admitClientWait(p *portal) error {
	if p.mayWaitForClient || p.query == nil {
		return nil
	}
	reservedBytes, poolBytes := s.engine.pool.GetReservedBytes(), s.engine.config.PoolBytes
	if p.mayWaitForClient = reservedBytes <= poolBytes-poolBytes/8; p.mayWaitForClient {
		return nil
	}
	return sqlerror.Newf(pgerrcode.InsufficientResources,
		"gateway memory is too short for another large result or cursor: %d of %d bytes reserved", reservedBytes, poolBytes).
		WithHint("Retry later, or raise the gateway's --memory-limit.")
}

// heldRows is a queue of result rows that were computed before the client could take them.
type heldRows struct {
	rows [][]types.Datum
	// sizeBytes is the size of all rows so far, and of other state that is charged with them.
	sizeBytes int
	memory    reservation
}

// chargeHeldBytes counts byteCount against the half of the budget that a statement may hold. SHOW and
// EXPLAIN work under any budget, since one reservation step is always allowed.
func (s *Session) chargeHeldBytes(held *heldRows, byteCount int) error {
	if held.sizeBytes += byteCount; held.sizeBytes > max(s.settings.current.memoryBudgetBytes/2, reservationStepBytes) {
		return sqlerror.Newf(pgerrcode.OutOfMemory,
			"the rows that the statement must hold exceed half of ordex.query_memory_budget (%d bytes)", s.settings.current.memoryBudgetBytes).
			WithHint("Raise ordex.query_memory_budget, or process fewer rows per statement.")
	}
	return held.memory.growTo(s.activity.ctx, s.engine.pool, held.sizeBytes)
}

// holdRow appends a copy of row to held.
func (s *Session) holdRow(held *heldRows, row []types.Datum) error {
	const sliceHeaderBytes = 24
	byteCount := 0
	for _, value := range row {
		byteCount += len(value.Bytes())
	}
	if err := s.chargeHeldBytes(held, sliceHeaderBytes+len(row)*types.DatumSize+byteCount); err != nil {
		return err
	}
	copied, arena := make([]types.Datum, len(row)), make([]byte, 0, byteCount)
	for i, value := range row {
		copied[i] = value.CopyTo(&arena)
	}
	held.rows = append(held.rows, copied)
	return nil
}

// holdTextRows appends one single-column row per line.
func (s *Session) holdTextRows(held *heldRows, lines ...string) error {
	for _, line := range lines {
		if err := s.holdRow(held, []types.Datum{types.NewText(line)}); err != nil {
			return err
		}
	}
	return nil
}

func (h *heldRows) release(pool *exec.MemoryPool) {
	h.memory.release(pool)
	h.rows, h.sizeBytes = nil, 0
}
