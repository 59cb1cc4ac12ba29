package session

import (
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/exec"
)

// heldRows is a queue of result rows that were computed before the client could take them.
type heldRows struct {
	rows [][]types.Datum
	// sizeBytes is the size of all rows so far, and of other state that is charged with them.
	sizeBytes int
	memory    exec.Reservation
	// overflow, unless nil, has the rows that follow those of rows.
	overflow *heldRowOverflow
}

// chargeHeldBytes counts byteCount against the half of the budget that a statement may hold. SHOW and
// EXPLAIN work under any budget, since one reservation step is always allowed.
func (p *portal) chargeHeldBytes(byteCount int) error {
	p.held.sizeBytes += byteCount
	if p.held.sizeBytes > max(p.settings.Current.MemoryBudgetBytes/2, exec.ReservationStepBytes) {
		return sqlerror.Newf(pgerrcode.OutOfMemory,
			"the rows that the statement must hold exceed half of ordex.query_memory_budget (%d bytes)", p.settings.Current.MemoryBudgetBytes).
			WithHint("Raise ordex.query_memory_budget, or process fewer rows per statement.")
	}
	return p.held.memory.GrowTo(p.getContext(), p.engine.pool, p.held.sizeBytes)
}

// TryLendBudget implements exec.BudgetLender.
func (p *portal) TryLendBudget(byteCount int) bool {
	isAvailable := p.held.sizeBytes+byteCount <= p.settings.Current.MemoryBudgetBytes/2
	if isAvailable {
		p.held.sizeBytes += byteCount
	}
	return isAvailable
}

// holdRow appends a copy of row to held.
func (p *portal) holdRow(row []types.Datum) error {
	const sliceHeaderBytes = 24
	byteCount := countValueBytes(row)
	// The row is sent after the commit, when the statement can no longer be refused.
	if err := p.client.ReserveOutput(p.estimateOutputBytes(row)); err != nil {
		return err
	}
	rowBytes := sliceHeaderBytes + len(row)*types.DatumSize + byteCount
	if p.held.overflow == nil && p.held.sizeBytes+rowBytes > max(p.settings.Current.MemoryBudgetBytes/4, exec.ReservationStepBytes) {
		p.held.overflow = newHeldRowOverflow(p.components)
	}
	if p.held.overflow != nil {
		return p.held.overflow.appendRow(row)
	}
	if err := p.chargeHeldBytes(rowBytes); err != nil {
		return err
	}
	copied, arena := make([]types.Datum, len(row)), make([]byte, 0, byteCount)
	for i, value := range row {
		copied[i] = value.CopyTo(&arena)
	}
	p.held.rows = append(p.held.rows, copied)
	return nil
}

// holdTextRows appends one single-column row per line.
func (p *portal) holdTextRows(lines ...string) error {
	for _, line := range lines {
		if err := p.holdRow([]types.Datum{types.NewText(line)}); err != nil {
			return err
		}
	}
	return nil
}

func (h *heldRows) release(pool *exec.MemoryPool) {
	h.memory.Release(pool)
	if h.overflow != nil {
		h.overflow.close()
	}
	h.rows, h.sizeBytes, h.overflow = nil, 0, nil
}
