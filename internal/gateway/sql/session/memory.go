package session

import (
	"context"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/exec"
)

const (
	// freeStatementBytes of a running statement's text, of its plan and of its values, and freeStateBytes of a
	// session's state, are part of the cost of a connection. An ordinary page therefore needs nothing from the
	// pool but its execution.
	freeStatementBytes = 24 << 10
	freeStateBytes     = 8 << 10
	// maxSmallStatementBytes is the largest text or plan that has exec.PrioritySmall.
	maxSmallStatementBytes = 256 << 10
	// maxShortStatementOutputBytes is the output after which a statement counts as waiting for its client.
	maxShortStatementOutputBytes = 1 << 20
	// OutputBytesPerValueByte covers the hexadecimal form of a value, and a copy of it for an interrupted write.
	OutputBytesPerValueByte = 3
	// valueBytesPerBudgetByte bounds the working memory of functions, which reserve several copies of their arguments.
	valueBytesPerBudgetByte = 8
)

// statementMemory is the reservation of a running statement for one purpose. It implements expr.Memory.
type statementMemory struct {
	owner       *components
	reservation exec.Reservation
	// A total of up to maxSmallBytes has smallPriority.
	maxSmallBytes                int
	smallPriority, largePriority exec.Priority
	// checksCancellation is set for planning, which has no other access to the statement's context.
	checksCancellation bool
	// followsBudget is set for computed values.
	followsBudget bool
}

func (c *components) newTextMemory() statementMemory {
	return statementMemory{owner: c, maxSmallBytes: maxSmallStatementBytes, smallPriority: exec.PrioritySmall, largePriority: exec.PriorityNewWork}
}

func (c *components) newPlanMemory() statementMemory {
	return statementMemory{
		owner: c, maxSmallBytes: maxSmallStatementBytes, smallPriority: exec.PrioritySmall, largePriority: exec.PriorityOrdinary, checksCancellation: true,
	}
}

func (c *components) newValueMemory() statementMemory {
	return statementMemory{
		owner: c, maxSmallBytes: c.engine.pool.GetShortStatementBytes(), smallPriority: exec.PriorityShortStatement, largePriority: exec.PriorityOrdinary,
		followsBudget: true,
	}
}

// ReserveTotal with a total of 0 only checks for cancellation.
func (m *statementMemory) ReserveTotal(totalBytes int) error {
	if totalBytes > 0 && totalBytes <= freeStatementBytes {
		return nil
	}
	if ctx := m.owner.getContext(); m.checksCancellation && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if totalBytes == 0 {
		return nil
	}
	if budgetBytes := m.owner.settings.Current.MemoryBudgetBytes; m.followsBudget && totalBytes/valueBytesPerBudgetByte > budgetBytes {
		return sqlerror.Newf(pgerrcode.OutOfMemory,
			"computed values of %d bytes exceed %d times ordex.query_memory_budget (%d bytes)", totalBytes, valueBytesPerBudgetByte, budgetBytes).
			WithHint("Raise ordex.query_memory_budget.")
	}
	priority := m.smallPriority
	if totalBytes > m.maxSmallBytes {
		priority = m.largePriority
	}
	return m.reservation.GrowWith(m.owner.getContext(), m.owner.engine.pool, priority, totalBytes)
}

// CheckRowSize implements expr.Context.CheckRowSize.
func (m *statementMemory) CheckRowSize(byteCount int) error {
	if budgetBytes := m.owner.settings.Current.MemoryBudgetBytes; byteCount > budgetBytes {
		return sqlerror.Newf(pgerrcode.OutOfMemory, "a row or value of at least %d bytes exceeds ordex.query_memory_budget (%d bytes)", byteCount, budgetBytes).
			WithHint("Raise ordex.query_memory_budget.")
	}
	return nil
}

func (m *statementMemory) release() { m.reservation.Release(m.owner.engine.pool) }

// getStateBytes returns the reservation for what the session keeps between statements.
func (c *components) getStateBytes(addedBytes int) int {
	return max(addedBytes+c.statements.sizeBytes+c.portals.sizeBytes+c.settings.GetSizeBytes()+c.transaction.GetSavepointBytes()-freeStateBytes, 0)
}

// reserveState follows a change of settings or savepoints, or precedes the addition of addedBytes.
func (c *components) reserveState(addedBytes int) error {
	return c.stateMemory.GrowWith(c.getContext(), c.engine.pool, exec.PriorityOrdinary, c.getStateBytes(addedBytes))
}

// admitClientWait precedes each point at which a query may hold its memory for as long as the client
// likes. It refuses the query if that memory may be of the part that is kept for brief statements.
func (p *portal) admitClientWait() error {
	if p.mayWaitForClient || p.query == nil {
		return nil
	}
	err := p.engine.pool.CheckBelow(exec.PriorityOrdinary)
	p.mayWaitForClient = err == nil
	p.query.MarkWaitingForClient()
	return err
}

// flushRows sends the buffered rows. A short result that the socket takes at once does not wait for the client.
func (p *portal) flushRows() error {
	if !p.mayWaitForClient {
		byteCount, isSent := p.client.TryFlush(maxShortStatementOutputBytes - p.sentBytes)
		p.sentBytes += byteCount
		if isSent {
			return nil
		}
	}
	if err := p.admitClientWait(); err != nil {
		return err
	}
	return p.client.Flush()
}

// estimateOutputBytes returns the size of the output buffer for a result row.
func (p *portal) estimateOutputBytes(row []types.Datum) (byteCount int) {
	for i, value := range row {
		var columnType types.Type
		if i < len(p.columns) {
			columnType = p.columns[i].Type
		}
		byteCount += EstimateOutputBytes(columnType, value)
	}
	return byteCount
}

// EstimateOutputBytes returns the size of the output buffer for a value of t.
func EstimateOutputBytes(t types.Type, value types.Datum) int {
	if t.HasLongOutput() {
		return 2 * types.EstimateOutputBytes(t, value)
	}
	return OutputBytesPerValueByte * len(value.Bytes())
}

func countValueBytes(row []types.Datum) (byteCount int) {
	for _, value := range row {
		byteCount += len(value.Bytes())
	}
	return byteCount
}
