package session

import (
	"strings"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

func (p *portal) beginWrites(plan *cachedPlan) error {
	command := "SELECT FOR UPDATE"
	if plan.Mutation != nil {
		command, _, _ = strings.Cut(queryCommands[plan.Kind], " ")
	}
	if err := p.transaction.CheckWritable(command); err != nil && !p.isInternal {
		return err
	}
	options := kv.Statement{IsRestartable: !p.isFinal}
	options.IsPlainInsert = plan.Kind == planner.Insert && plan.Mutation.OnConflict == nil && len(plan.Locks) == 0
	for _, lock := range plan.Locks {
		if lock.WaitPolicy == planner.NoWait {
			options.NoWaitIndexIDs = append(options.NoWaitIndexIDs, lock.Table.GetPrimaryIndex().ID)
			for _, index := range lock.UniqueIndexes {
				options.NoWaitIndexIDs = append(options.NoWaitIndexIDs, index.ID)
			}
		}
	}
	p.transaction.BeginWrites(options)
	for _, lock := range plan.Locks {
		if err := p.transaction.UseTable(p.getContext(), lock.Table); err != nil {
			return err
		}
	}
	if plan.Mutation != nil {
		return p.transaction.UseTable(p.getContext(), plan.Mutation.Table)
	}
	return nil
}

// runWrites applies every row of p.query. Unless the commit follows, it also prepares the writes.
func (p *portal) runWrites(plan *cachedPlan, holdsRows, isLast bool) error {
	if err := p.beginWrites(plan); err != nil {
		return err
	}
	execution := &p.execution
	execution.Begin(p.transaction.GetWrites(), plan.Statement, plan.Compiled.target, &p.context)
	defer execution.End()
	if plan.Mutation != nil {
		execution.Observer = p.transaction.ObserveRows(plan.Mutation.Table)
	}
	for p.rowCount = 0; ; {
		row, err := p.query.Next(p.getContext())
		if err != nil {
			return err
		}
		if row == nil {
			return p.endWrites(isLast)
		}
		if err := p.applyRow(execution, row, holdsRows); err != nil {
			return err
		}
	}
}

func (p *portal) applyRow(execution *mutation.Execution, row []types.Datum, holdsRows bool) error {
	previousBytes := execution.GetSizeBytes()
	isAffected, err := execution.ApplyRow(row)
	if err != nil {
		return err
	}
	if err := p.chargeHeldBytes(execution.GetSizeBytes() - previousBytes); err != nil {
		return err
	}
	if isAffected {
		p.rowCount++
	}
	if isAffected && holdsRows {
		if err := p.holdRow(row[:len(p.columns)]); err != nil {
			return err
		}
	}
	return p.transaction.ConvertWriteError(p.transaction.AccountWrites(p.getContext(), execution.TakeWrittenBytes()))
}

// endWrites makes a statement's writes visible to the next one. The last statement leaves that to the commit.
func (p *portal) endWrites(isLast bool) error {
	if isLast && !p.transaction.HasPendingKeyChecks() {
		return nil
	}
	return p.transaction.ConvertWriteError(p.transaction.GetWrites().EndStatement(p.getContext()))
}

// LockRows implements planner.LockTaker.
func (h functionHost) LockRows(locks []planner.RowLock, rows [][]types.Datum, maxCount int) ([]int, error) {
	indexes, err := h.execution.LockRows(h.getContext(), h.transaction.GetWrites(), locks, rows, maxCount)
	if err == nil {
		err = h.transaction.AccountWrites(h.getContext(), h.execution.TakeWrittenBytes())
	}
	return indexes, h.transaction.ConvertWriteError(err)
}
