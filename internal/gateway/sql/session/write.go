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
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/transaction"
)

func (p *portal) beginWrites(plan *cachedPlan) error {
	command, hasLocks, isSorted := "SELECT FOR UPDATE", false, false
	for part := range plan.ListParts {
		// Other inserts lock in the order of their keys, and so do not deadlock with each other.
		isSorted = isSorted || part.InsertsSortedRows
		if hasLocks = hasLocks || len(part.Locks) > 0; part.Mutation != nil {
			command, _, _ = strings.Cut(queryCommands[part.Kind], " ")
		}
	}
	if err := p.transaction.CheckWritable(command); err != nil && !p.isInternal {
		return err
	}
	options := kv.Statement{IsRestartable: !p.isFinal, IsPlainInsert: isPlainInsert(plan), IsOrdered: hasLocks || isSorted, SingleRowKind: plan.Compiled.singleRowKind}
	claimCount := 0
	for part := range plan.ListParts {
		options.InsertsRows = options.InsertsRows || part.Kind == planner.Insert
		for _, lock := range part.Locks {
			if lock.WaitPolicy == planner.SkipLocked {
				claimCount++
			}
		}
	}
	options.HasSingleClaim = claimCount == 1
	if plan.Mutation != nil {
		options.EscrowUpdate = plan.Mutation.Escrow.Evaluate(&p.context)
		options.IsEscrowUpdatePublished = options.EscrowUpdate != nil && p.transaction.IsPublished(plan.Mutation.Table)
	}
	if (plan.Kind == planner.Update || plan.Kind == planner.Delete) && !hasLocks && plan.Parts == nil && options.SingleRowKind == 0 {
		options.RowIndexID = plan.Mutation.Table.GetPrimaryIndex().Layout.IndexID
	}
	options.IsUpdateWithoutResult = plan.Compiled.isRepeatableUpdate
	options.WaitsOnlyForRows = plan.Compiled.waitsOnlyForRows
	p.transaction.BeginWrites(options)
	for table, use := range listTableUses(plan) {
		isWritten := findMutation(plan, func(mutation *planner.Mutation) bool { return mutation.Table.ID == table.ID }) != nil
		if err := p.transaction.UseTable(p.getContext(), table, use, isWritten); err != nil {
			return err
		}
	}
	return nil
}

func isPlainInsert(plan *cachedPlan) bool {
	return plan.Parts == nil && onlyInsertsRows(plan.Statement)
}

func onlyInsertsRows(part *planner.Statement) bool {
	return part.Kind == planner.Insert && part.Mutation.OnConflict == nil && len(part.Locks) == 0
}

// findSingleRowKind returns the kv.Statement.SingleRowKind of statement.
func findSingleRowKind(statement *planner.Statement) storepb.WriteKind {
	var table *catalog.Table
	var kind storepb.WriteKind
	switch locks := statement.Locks; {
	case statement.Parts != nil:
		return 0
	case len(locks) == 0 && statement.Kind == planner.Update:
		table, kind = statement.Mutation.Table, storepb.Put
	case len(locks) == 0 && statement.Kind == planner.Delete:
		table, kind = statement.Mutation.Table, storepb.Delete
	// KEY SHARE admits a writer, so the leader does not know the row's newest version.
	case len(locks) == 1 && statement.Kind == planner.Select && locks[0].WaitPolicy == planner.Wait && locks[0].Mode != storepb.LockMode_LOCK_MODE_KEY_SHARE:
		table, kind = locks[0].Table, locks[0].Mode.GetLockKind()
	default:
		return 0
	}
	if !statement.ReadsOnlyRowOf(table, false) {
		return 0
	}
	return kind
}

// listTableUses yields the tables that plan locks or writes.
func listTableUses(plan *cachedPlan) iter.Seq2[*catalog.Table, transaction.TableUse] {
	getUse := func(part *planner.Statement, onlyAddsRows bool) transaction.TableUse {
		if onlyAddsRows {
			return transaction.AddsRows
		}
		if slices.ContainsFunc(part.Locks, func(lock planner.RowLock) bool { return lock.WaitPolicy >= planner.SkipLocked }) {
			return transaction.ChangesRowsWithoutWaiting
		}
		return transaction.ChangesRows
	}
	return func(yield func(*catalog.Table, transaction.TableUse) bool) {
		for part := range plan.ListParts {
			for _, lock := range part.Locks {
				if !yield(lock.Table, getUse(part, lock.Mode == storepb.LockMode_LOCK_MODE_KEY_SHARE)) {
					return
				}
			}
			if part.Mutation != nil && !yield(part.Mutation.Table, getUse(part, onlyInsertsRows(part))) {
				return
			}
		}
	}
}

// findMutation returns the first matching Mutation of plan and its parts, or nil.
func findMutation(plan *cachedPlan, isMatch func(*planner.Mutation) bool) *planner.Mutation {
	for part := range plan.ListParts {
		if part.Mutation != nil && isMatch(part.Mutation) {
			return part.Mutation
		}
	}
	return nil
}

// waitForSchemaChange waits for a migration that has locked a table that plan writes, and reports whether there was one.
func (s *statementSet) waitForSchemaChange(plan *cachedPlan) (hasWaited bool, err error) {
	for table := range listTableUses(plan) {
		if hasWaited, err := s.transaction.WaitForSchemaChange(s.getContext(), table); hasWaited || err != nil {
			return hasWaited, err
		}
	}
	return false, nil
}

// runWrites applies every row of p.query. Unless the commit follows, it also prepares the writes.
func (p *portal) runWrites(plan *cachedPlan, holdsRows, isLast bool) error {
	if err := p.beginWrites(plan); err != nil {
		return err
	}
	defer p.execution.End()
	var err error
	hasRows := true
	if plan.Parts != nil {
		err = p.runParts(plan, holdsRows)
	} else {
		p.rowCount, hasRows, err = p.applyRows(plan.Statement, plan.Compiled, p.query, p.selectRowSink(holdsRows))
	}
	if p.transaction.GetWrites().HasUnconfirmedRead() && (err == nil && !hasRows || isRowError(err)) {
		return kv.ErrRestartStatement
	}
	if err != nil {
		return p.deferDuplicate(plan, p.confirmRowError(plan, err))
	}
	// A foreign key's statement also relies on the absence of rows, and a plan with Locks may have locked some.
	if !hasRows && !p.isInternal && len(plan.Locks) == 0 {
		p.transaction.GetWrites().ForgetStatementTables()
	}
	return p.endPlanWrites(plan, isLast)
}

func (p *portal) selectRowSink(holdsRows bool) func([]types.Datum) error {
	if holdsRows {
		return p.holdRow
	}
	return nil
}

// applyRows buffers the writes of query, and passes the result of each affected row to keepRow, which may be nil.
func (p *portal) applyRows(statement *planner.Statement, compiled *compiledPlan, query *exec.Query, keepRow func([]types.Datum) error) (affectedCount int64, hasRows bool, err error) {
	p.execution.Begin(p.transaction.GetWrites(), functionHost{p.components}, statement, compiled.target, &p.context)
	if statement.Mutation != nil {
		p.execution.Observer = p.transaction.ObserveRows(statement.Mutation.Table, &p.context.Environment)
		p.execution.Events = p.transaction.GetEventSource(statement.Mutation.Table)
	}
	for ; ; hasRows = true {
		row, err := query.Next(p.getContext())
		if err := cmp.Or(err, p.backend.GetCancellation()); err != nil || row == nil {
			return affectedCount, hasRows, err
		}
		isAffected, err := p.applyRow(row)
		if isAffected && err == nil && keepRow != nil {
			err = keepRow(row[:len(statement.Columns)])
		}
		if err != nil {
			return 0, true, err
		}
		if isAffected {
			affectedCount++
		}
	}
}

// endPlanWrites is endWrites with the steps that need the outcome of the writes before the commit.
func (p *portal) endPlanWrites(plan *cachedPlan, isLast bool) error {
	if err := p.endWrites(isLast && !p.transaction.HasExpectedEntries() && findMutation(plan, hasBuildingArbiter) == nil); err != nil {
		return p.deferDuplicate(plan, err)
	}
	return p.transaction.CheckExpectedEntries(p.getContext())
}

func hasBuildingArbiter(mutation *planner.Mutation) bool {
	return mutation.OnConflict != nil && mutation.OnConflict.HasBuildingArbiter
}

// deferDuplicate converts the duplicate of a DO NOTHING without a target, which only an index that is being built can
// cause. The row is to be skipped if that build succeeds, and to be inserted if it fails.
func (p *portal) deferDuplicate(plan *cachedPlan, err error) error {
	for part := range plan.ListParts {
		if part.Mutation != nil && hasBuildingArbiter(part.Mutation) {
			err = p.transaction.DeferDuplicate(part.Mutation.Table, err)
		}
	}
	return err
}

// isRowError reports whether the values of a row may have caused err.
func isRowError(err error) bool {
	if err == nil {
		return false
	}
	code := sqlerror.Convert(err).Code
	return pgerrcode.IsDataException(code) || pgerrcode.IsIntegrityConstraintViolation(code) || code == pgerrcode.CardinalityViolation
}

// confirmRowError follows the error of a statement that may have computed from rows whose locks are only buffered. It takes
// those locks, so that the statement restarts if the error came from an outdated value.
func (p *portal) confirmRowError(plan *cachedPlan, err error) error {
	locksFirst := len(plan.Locks) > 0 || plan.Parts != nil || plan.Mutation.OnConflict != nil
	if !locksFirst || !isRowError(err) {
		return err
	}
	p.execution.LockTrackedKeys()
	if failed, isOfRow := errors.AsType[*planner.ConflictRowError](err); isOfRow {
		p.transaction.GetWrites().Lock(failed.Key, storepb.LockMode_LOCK_MODE_NO_KEY_UPDATE)
	}
	return cmp.Or(p.transaction.ConvertWriteError(p.transaction.GetWrites().EndStatement(p.getContext())), err)
}

func (p *portal) applyRow(row []types.Datum) (isAffected bool, err error) {
	previousBytes := p.execution.GetSizeBytes()
	if isAffected, err = p.execution.ApplyRow(row); err != nil {
		return false, p.transaction.ConvertWriteError(err)
	}
	p.transaction.GetWrites().EndRow()
	if err := p.chargeHeldBytes(p.execution.GetSizeBytes() - previousBytes); err != nil {
		return false, err
	}
	return isAffected, p.transaction.ConvertWriteError(p.transaction.AccountWrites(p.getContext(), p.execution.TakeWrittenBytes()))
}

// endWrites makes a statement's writes visible to the next one. The last statement leaves that to the commit.
func (p *portal) endWrites(isLast bool) error {
	if isLast && !p.transaction.HasPendingKeyChecks() && !p.transaction.HasSchemaChanges() {
		return nil
	}
	return p.transaction.ConvertWriteError(p.transaction.EndWrites(p.getContext()))
}

// ReserveWrites implements mutation.Host.
func (h functionHost) ReserveWrites(pendingBytes int) error {
	return h.transaction.ReserveWriteMemory(h.getContext(), pendingBytes)
}

// ExpectEntry implements mutation.StatementHost.
func (h functionHost) ExpectEntry(key, valuePrefix []byte) {
	h.transaction.ExpectEntry(key, valuePrefix)
}

// LockRows implements planner.LockTaker.
func (h functionHost) LockRows(locks []planner.RowLock, rows [][]types.Datum, maxCount, remainingCount int) ([]int, error) {
	indexes, err := h.execution.LockRows(h.getContext(), h.transaction.GetWrites(), locks, rows, maxCount, remainingCount)
	if err == nil {
		err = h.transaction.AccountWrites(h.getContext(), h.execution.TakeWrittenBytes())
	}
	return indexes, h.transaction.ConvertWriteError(err)
}
