package session

import (
	"cmp"
	"errors"
	"iter"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/transaction"
)

func (p *portal) beginWrites(plan *cachedPlan) error {
	command := "SELECT FOR UPDATE"
	if plan.Mutation != nil {
		command, _, _ = strings.Cut(queryCommands[plan.Kind], " ")
	}
	if err := p.transaction.CheckWritable(command); err != nil && !p.isInternal {
		return err
	}
	options := kv.Statement{IsRestartable: !p.isFinal, IsPlainInsert: isPlainInsert(plan)}
	p.transaction.BeginWrites(options)
	for table, use := range listTableUses(plan) {
		if err := p.transaction.UseTable(p.getContext(), table, use); err != nil {
			return err
		}
	}
	return nil
}

func isPlainInsert(plan *cachedPlan) bool {
	return plan.Kind == planner.Insert && plan.Mutation.OnConflict == nil && len(plan.Locks) == 0
}

// listTableUses yields the tables that plan locks or writes.
func listTableUses(plan *cachedPlan) iter.Seq2[*catalog.Table, transaction.TableUse] {
	getUse := func(onlyAddsRows bool) transaction.TableUse {
		if onlyAddsRows {
			return transaction.AddsRows
		}
		if slices.ContainsFunc(plan.Locks, func(lock planner.RowLock) bool { return lock.WaitPolicy >= planner.SkipLocked }) {
			return transaction.ChangesRowsWithoutWaiting
		}
		return transaction.ChangesRows
	}
	return func(yield func(*catalog.Table, transaction.TableUse) bool) {
		for _, lock := range plan.Locks {
			if !yield(lock.Table, getUse(lock.Mode == storepb.LockMode_LOCK_MODE_KEY_SHARE)) {
				return
			}
		}
		if plan.Mutation != nil {
			yield(plan.Mutation.Table, getUse(isPlainInsert(plan)))
		}
	}
}

// getPlanAfterSchemaChanges is getPlan, but first waits for the migrations that have locked a table that the plan writes.
func (s *statementSet) getPlanAfterSchemaChanges(prepared *preparedStatement, memory expr.Memory) (*cachedPlan, error) {
	plan, err := s.getPlan(prepared, memory)
	if err != nil {
		return nil, err
	}
	for table := range listTableUses(plan) {
		if hasWaited, err := s.transaction.WaitForSchemaChange(s.getContext(), table); err != nil {
			return nil, err
		} else if hasWaited {
			return s.getPlanAfterSchemaChanges(prepared, memory)
		}
	}
	return plan, nil
}

// runWrites applies every row of p.query. Unless the commit follows, it also prepares the writes.
func (p *portal) runWrites(plan *cachedPlan, holdsRows, isLast bool) error {
	if err := p.beginWrites(plan); err != nil {
		return err
	}
	execution := &p.execution
	execution.Begin(p.transaction.GetWrites(), functionHost{p.components}, plan.Statement, plan.Compiled.target, &p.context)
	defer execution.End()
	if plan.Mutation != nil {
		execution.Observer = p.transaction.ObserveRows(plan.Mutation.Table)
	}
	p.rowCount = 0
	for isFirstRow := true; ; isFirstRow = false {
		row, err := p.query.Next(p.getContext())
		if err == nil && row != nil {
			err = p.applyRow(execution, row, holdsRows)
		}
		if err != nil {
			return p.deferDuplicate(plan, p.confirmRowError(plan, err))
		}
		if err := p.backend.GetCancellation(); err != nil {
			return err
		}
		if row != nil {
			continue
		}
		// A foreign key's statement also relies on the absence of rows, and a plan with Locks may have locked some.
		if isFirstRow && !p.isInternal && len(plan.Locks) == 0 {
			p.transaction.GetWrites().ForgetStatementTables()
		}
		return p.endPlanWrites(plan, isLast)
	}
}

// endPlanWrites is endWrites with the steps that need the outcome of the writes before the commit.
func (p *portal) endPlanWrites(plan *cachedPlan, isLast bool) error {
	if err := p.endWrites(isLast && !p.transaction.HasExpectedEntries() && !hasBuildingArbiter(plan)); err != nil {
		return p.deferDuplicate(plan, err)
	}
	return p.transaction.CheckExpectedEntries(p.getContext())
}

func hasBuildingArbiter(plan *cachedPlan) bool {
	return plan.Mutation != nil && plan.Mutation.OnConflict != nil && plan.Mutation.OnConflict.HasBuildingArbiter
}

// deferDuplicate converts the duplicate of a DO NOTHING without a target, which only an index that is being built can
// cause. The row is to be skipped if that build succeeds, and to be inserted if it fails.
func (p *portal) deferDuplicate(plan *cachedPlan, err error) error {
	if !hasBuildingArbiter(plan) {
		return err
	}
	return p.transaction.DeferDuplicate(plan.Mutation.Table, err)
}

// confirmRowError follows the error of a statement that may have computed from rows whose locks are only buffered. It takes
// those locks, so that the statement restarts if the error came from an outdated value.
func (p *portal) confirmRowError(plan *cachedPlan, err error) error {
	code := sqlerror.Convert(err).Code
	locksFirst := len(plan.Locks) > 0 || plan.Mutation.OnConflict != nil
	if !locksFirst || !pgerrcode.IsDataException(code) && !pgerrcode.IsIntegrityConstraintViolation(code) && code != pgerrcode.CardinalityViolation {
		return err
	}
	p.execution.LockTrackedKeys()
	if failed, isOfRow := errors.AsType[*planner.ConflictRowError](err); isOfRow {
		p.transaction.GetWrites().Lock(failed.Key, storepb.LockMode_LOCK_MODE_NO_KEY_UPDATE)
	}
	return cmp.Or(p.transaction.ConvertWriteError(p.transaction.GetWrites().EndStatement(p.getContext())), err)
}

func (p *portal) applyRow(execution *mutation.Execution, row []types.Datum, holdsRows bool) error {
	previousBytes := execution.GetSizeBytes()
	isAffected, err := execution.ApplyRow(row)
	if err != nil {
		return p.transaction.ConvertWriteError(err)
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

// ReserveWrites implements mutation.Host.
func (h functionHost) ReserveWrites() error { return h.transaction.ReserveWriteMemory(h.getContext()) }

// ExpectEntry implements mutation.StatementHost.
func (h functionHost) ExpectEntry(key, valuePrefix []byte) {
	h.transaction.ExpectEntry(key, valuePrefix)
}

// LockRows implements planner.LockTaker.
func (h functionHost) LockRows(locks []planner.RowLock, rows [][]types.Datum, maxCount int) ([]int, error) {
	indexes, err := h.execution.LockRows(h.getContext(), h.transaction.GetWrites(), locks, rows, maxCount)
	if err == nil {
		err = h.transaction.AccountWrites(h.getContext(), h.execution.TakeWrittenBytes())
	}
	return indexes, h.transaction.ConvertWriteError(err)
}
