package session

import (
	"errors"
	"log/slog"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types/datetime"
	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/transaction"
)

const (
	// maxReusedStatementCount is the longest list of parsed statements that a session keeps for reuse.
	maxReusedStatementCount = 16
)

var queryCommands = [...]string{
	planner.Select: "SELECT", planner.Insert: "INSERT 0", planner.Update: "UPDATE", planner.Delete: "DELETE",
}

// execute runs the portal. isTagAwaited reports that the client may read the command tag before it sends another statement.
func (p *portal) execute(maxRowCount int64, isSyncNext, isTagAwaited bool) (err error) {
	text := p.prepared.text
	p.keyCount, p.isCommitted = 0, false
	p.counters, p.indexSizes = nil, nil
	p.backend.BeginStatement(text, p.settings.Current)
	err = p.statements.checkNotFailed(p.prepared)
	if err == nil {
		if !p.isStarted && p.prepared.isWriting && !p.transaction.IsReadCommitted() && !p.transaction.IsSnapshotUsed() {
			// They fix the snapshot, which a first statement could otherwise replace.
			p.transaction.BeginStatement()
			p.portals.startOthers(p)
		}
		p.transaction.BeginStatement()
		err = p.run(maxRowCount, isSyncNext, isTagAwaited)
		p.transaction.EndStatement()
		if p.slots != nil {
			err = p.slots.EndStatement(p.getContext(), err)
		}
	}
	p.backend.EndStatement()
	if err != nil && p.isCommitted {
		// Any other code tells a client that its transaction has rolled back.
		err = errors.Join(sqlerror.New(pgerrcode.StatementCompletionUnknown, "the statement has committed, but its result could not be sent").WithDetail(err.Error()), err)
	}
	p.recordStatement(err)
	if err != nil {
		return convertPosition(err, text)
	}
	return nil
}

func (p *portal) run(maxRowCount int64, isSyncNext, isTagAwaited bool) (err error) {
	if !p.isStarted {
		err = p.startAdmitted(isSyncNext && p.transaction.GetStatus() == transaction.StatusIdle)
		p.transaction.ResumeUpdates()
	}
	if err == nil {
		err = p.sendResult(maxRowCount, isSyncNext, isTagAwaited)
	}
	if err != nil {
		p.fail()
	}
	return err
}

func (p *portal) markStarted() {
	p.isStarted = true
	p.context.Environment = p.settings.Current.NewEnvironment(p.transaction.GetStartTime())
	p.context.StatementTime = max(p.context.TransactionTime, datetime.ConvertFromTime(p.backend.GetStartTime()))
}

// runAttempt runs the statement once, up to its first row, with its foreign keys and, if it is the last, the commit.
func (p *portal) runAttempt(isLast bool) error {
	err := p.startStatement(p.prepared, isLast)
	if err == nil && p.columns != nil && p.prepared.isDescribed && !p.prepared.isQuery && !haveSameTypes(p.columns, p.prepared.columns) {
		return errResultTypeChanged
	}
	if err == nil && !p.isInternal {
		err = p.transaction.EnforceForeignKeys(p.getContext())
	}
	if err == nil && isLast && p.transaction.GetStatus() == transaction.StatusIdle && p.transaction.HasChanges() && p.query == nil && p.cursor == nil {
		p.portals.closeOthers(p)
		err = p.transaction.CommitChanges(p.getContext())
		p.isCommitted = err == nil
	}
	return err
}

func (p *portal) startStatement(prepared *preparedStatement, isLast bool) error {
	if !prepared.isQuery {
		return p.startUtility(prepared, isLast)
	}
	if err := p.transaction.PrepareSerializable(p.getContext(), prepared.text); err != nil {
		return err
	}
	if !p.transaction.HasSnapshot() {
		return p.startFirstQuery(prepared, isLast)
	}
	plan, err := p.getExecutablePlan(prepared)
	if err != nil {
		return err
	}
	return p.runToFirstRow(plan, isLast)
}

func (p *portal) runToFirstRow(plan *cachedPlan, isLast bool) error {
	err := p.startQuery(plan, isLast)
	if err == nil && p.query != nil {
		p.firstRow, err = p.readRow()
	}
	return err
}

// getExecutablePlan returns the plan of the statement's query, and completes the portal's parameters for it.
func (p *portal) getExecutablePlan(prepared *preparedStatement) (*cachedPlan, error) {
	plan, err := p.statements.getPlanAfterLocks(prepared, &p.planMemory, func(plan *cachedPlan) (bool, error) {
		if p.isInternal {
			return false, nil
		}
		return p.transaction.LockReadTables(p.getContext(), plan.Statement)
	})
	if err != nil {
		return nil, err
	}
	if len(plan.ParameterTypes) > p.parameterCount {
		return nil, sqlerror.Newf(pgerrcode.UndefinedParameter, "there is no parameter $%d", len(plan.ParameterTypes))
	}
	p.context.Parameters = p.context.Parameters[:len(plan.ParameterTypes)]
	if prepared == p.prepared {
		if err := p.reparseParameters(); err != nil {
			return nil, err
		}
	}
	if err := p.convertEnumParameters(plan.ParameterTypes); err != nil {
		return nil, err
	}
	if prepared.innerQuery == nil {
		p.counters = p.findCounters(prepared, plan.Compiled)
		err = prepared.cached.AppendLiterals(plan, &p.context)
		if err != nil {
			return nil, err
		}
	}
	if plan.SystemObjects != nil {
		p.context.Identifiers = plan.SystemObjects.NewResolver(p.transaction.GetPrincipal())
	}
	plan, err = plan.Specialize(&p.context, &p.planMemory)
	if err != nil {
		return nil, err
	}
	// The cache may drop the plan while it runs.
	return plan, p.planMemory.ReserveTotal(plan.SizeBytes)
}

// startQuery leaves a read in p.query, to be streamed. It runs a write to its end and holds its rows,
// so that a conflict or a violation is known before the client sees any.
func (p *portal) startQuery(plan *cachedPlan, isLast bool) (err error) {
	p.kind = kindRead
	p.command = queryCommands[plan.Kind]
	p.columns = getResultColumns(plan.Statement)
	p.countsSentRows = p.columns != nil
	p.query, err = p.openQuery(plan, false)
	if err != nil || !isWriting(plan) {
		return err
	}
	defer p.closeQuery()
	p.kind = kindWrite
	return p.runWrites(plan, p.columns != nil, isLast)
}

func isWriting(plan *cachedPlan) bool   { return changesRows(plan) || len(plan.Locks) > 0 }
func changesRows(plan *cachedPlan) bool { return plan.Mutation != nil || plan.Parts != nil }

func (p *portal) openQuery(plan *cachedPlan, isAnalyzed bool) (*exec.Query, error) {
	if plan.UnpopulatedViewError != nil {
		return nil, plan.UnpopulatedViewError
	}
	if err := p.transaction.UseSnapshot(p.getContext()); err != nil {
		return nil, err
	}
	if !p.isInternal {
		p.transaction.RecordReads(plan.Statement)
		p.queryRead = p.transaction.GetQueryRead()
	}
	if p.doDepth > 0 && getResultColumns(plan.Statement) != nil {
		// Variables can take the rows to any table.
		p.transaction.RecordCopy(plan.Statement, 0)
	}
	// The statement of a foreign key may run at a later snapshot, and writes only after the client's.
	if isWriting(plan) && !p.isInternal {
		p.portals.startOthers(p)
	}
	return plan.Compiled.program.Start(p.getContext(), p.getQueryOptions(isWriting(plan), isAnalyzed))
}

func (p *portal) getQueryOptions(isWriting, isAnalyzed bool) exec.Options {
	values := p.settings.Current
	options := exec.Options{
		Reader: p.transaction.GetReader(), Context: &p.context, Pool: p.engine.pool, BudgetBytes: values.MemoryBudgetBytes,
		MaxBatchRows: values.MaxBatchRows, Analyze: isAnalyzed, OutputBytes: p.GetOutputLimitBytes(), WaitObserver: p.client,
		TempDirectory: p.engine.config.TempDirectory, TempFileLimitBytes: values.TempFileLimitBytes,
	}
	if isWriting {
		// The other half is for held rows.
		options.BudgetBytes, options.BudgetLender = options.BudgetBytes/2, p
	} else if !p.isInternal {
		options.Workers = p.engine.workers
	}
	return options
}

func (p *portal) sendResult(maxRowCount int64, isSyncNext, isTagAwaited bool) error {
	if p.columns == nil && p.finalError != nil {
		return p.finalError
	} else if p.columns == nil {
		if p.command != "" {
			p.finalError = errPortalFinished
		}
		return p.sendCompletion(isSyncNext, isTagAwaited)
	}
	p.client.BeginRows(p.columns, p.resultFormats, &p.context.Environment)
	ctx := p.getContext()
	for sentCount := int64(0); ; sentCount++ {
		if sentCount == maxRowCount && maxRowCount > 0 {
			if err := p.admitClientWait(); err != nil {
				return err
			}
			if err := p.detachReader(); err != nil {
				return err
			}
			p.client.SendSuspension()
			return nil
		}
		row, err := p.readRow()
		switch {
		case err != nil:
			return err
		case row == nil:
			if p.countsSentRows {
				p.rowCount = sentCount
			}
			return p.sendCompletion(isSyncNext, isTagAwaited)
		case ctx.Err() != nil && !p.isCommitted:
			return p.backend.GetCancellation()
		}
		isFull, err := p.client.SendRow(row, p.isCommitted)
		if isFull && p.isCommitted && ctx.Err() != nil {
			// The remaining rows must be sent, and an interrupted connection would buffer them all.
			p.client.SetInterrupted(false)
		}
		if isFull {
			err = p.flushRows()
		}
		if err != nil {
			return err
		}
	}
}

func (p *portal) sendCompletion(isSyncNext, isTagAwaited bool) error {
	if isSyncNext || isTagAwaited {
		if err := p.transaction.ConfirmLocksBeforeCompletion(p.getContext(), isSyncNext); err != nil {
			return err
		}
	}
	return p.client.SendCompletion(p.command, p.rowCount)
}

// recordStatement adds the statement that has just ended to the metrics and the slow-query log.
func (p *portal) recordStatement(err error) {
	duration := time.Since(p.backend.GetStartTime())
	statementDurations[p.kind].Observe(duration.Seconds())
	if err == nil && p.counters != nil {
		p.counters.Record(duration, max(p.rowCount, 0), p.keyCount)
	}
	if threshold := p.engine.config.SlowQueryThreshold; threshold <= 0 || duration < threshold {
		return
	}
	code := pgerrcode.SuccessfulCompletion
	if err != nil {
		code = sqlerror.Convert(err).Code
	}
	slog.Warn("slow statement", "duration", duration, "pid", p.backend.ProcessID, "client", p.backend.ClientAddress,
		"row_count", p.rowCount, "keys_read", p.keyCount, "sqlstate", code, "statement", p.backend.GetText())
}
