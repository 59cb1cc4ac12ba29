package session

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types/datetime"
	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/transaction"
)

const (
	// maxAttemptCount bounds the automatic retries of a statement. From the second retry on, each
	// waits a random time below a limit that doubles from minRetryDelay up to maxRetryDelay.
	maxAttemptCount = 200
	minRetryDelay   = 500 * time.Microsecond
	maxRetryDelay   = 64 * time.Millisecond
	// maxReusedStatementCount is the longest list of parsed statements that a session keeps for reuse.
	maxReusedStatementCount = 16
)

var queryCommands = [...]string{
	planner.Select: "SELECT", planner.Insert: "INSERT 0", planner.Update: "UPDATE", planner.Delete: "DELETE",
}

func (p *portal) execute(maxRowCount int64, isSyncNext bool) (err error) {
	text := p.prepared.text
	p.keyCount = 0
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
		err = p.run(maxRowCount, isSyncNext)
		p.transaction.EndStatement()
	}
	p.backend.EndStatement()
	p.recordStatement(err)
	if err != nil {
		return convertPosition(err, text)
	}
	return nil
}

func (p *portal) run(maxRowCount int64, isSyncNext bool) (err error) {
	if !p.isStarted {
		err = p.startAdmitted(isSyncNext && p.transaction.GetStatus() == transaction.StatusIdle)
		p.transaction.ResumeUpdates()
	}
	if err == nil {
		err = p.sendResult(maxRowCount)
	}
	if err != nil {
		p.fail()
	}
	return err
}

// startAdmitted is start under admission control, which applies to a transaction's first query.
func (p *portal) startAdmitted(isLast bool) error {
	if p.transaction.IsSnapshotUsed() || !p.prepared.isQuery {
		return p.start(isLast)
	}
	p.result = result{}
	return p.engine.admission.Run(p.backend.GetStartTime(), func() error { return p.start(isLast) })
}

// start runs the statement up to its first row, which includes all of its writes, and retries a
// transaction that it began. isLast reports that it ends an implicit transaction.
func (p *portal) start(isLast bool) error {
	p.markStarted()
	isFirst, initialSettings := !p.transaction.IsSnapshotUsed(), p.settings.GetSavepoint()
	for attemptCount := 1; ; attemptCount++ {
		err := p.startWithRestarts(isLast)
		if err == nil {
			return nil
		}
		isRetryable := sqlerror.HasCode(err, pgerrcode.SerializationFailure) && !errors.Is(err, errParameterTypesChanged)
		if !isFirst || p.isFinal || attemptCount == maxAttemptCount || !isRetryable {
			return err
		}
		retryCount.Inc()
		p.settings.RollBackTo(initialSettings)
		p.transaction.RestoreAdvisoryCounts()
		p.releaseResult()
		p.transaction.ReleaseSnapshot()
		if attemptCount > 1 {
			time.Sleep(rand.N(min(minRetryDelay<<min(attemptCount, 10), maxRetryDelay)))
		}
		if err := p.backend.GetCancellation(); err != nil {
			return err
		}
	}
}

func (p *portal) markStarted() {
	p.isStarted = true
	p.context.Environment = p.settings.Current.NewEnvironment(p.transaction.GetStartTime())
	p.context.StatementTime = max(p.context.TransactionTime, datetime.ConvertFromTime(p.backend.GetStartTime()))
}

// startWithRestarts repeats the statement, within its transaction, for as long as its writes or a setval ask for that.
// Each restart follows another transaction's progress, so their number needs no limit.
func (p *portal) startWithRestarts(isLast bool) error {
	initialSettings := p.settings.GetSavepoint()
	for {
		p.result = result{rowCount: NoRowCount}
		// An earlier attempt may have called set_config.
		p.context.Environment = p.settings.Current.NewEnvironment(p.context.TransactionTime)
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
		isOutdatedRead := errors.Is(err, ddl.ErrOutdatedAssignment) && p.prepared.isQuery && p.kind == kindRead && !p.isInternal && p.transaction.MayChangeSnapshot()
		if !isOutdatedRead && !errors.Is(err, kv.ErrRestartStatement) {
			return err
		}
		p.releaseResult()
		p.settings.RollBackTo(initialSettings)
		if !p.isInternal {
			p.transaction.RestoreAdvisoryCounts()
		}
		restart := p.transaction.RestartStatement
		if isOutdatedRead {
			restart = p.transaction.RenewSnapshot
		}
		if err := restart(p.getContext()); err != nil {
			return err
		}
	}
}

func (p *portal) startStatement(prepared *preparedStatement, isLast bool) error {
	if !prepared.isQuery {
		return p.startUtility(prepared, isLast)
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
	plan, err := p.statements.getPlan(prepared, &p.planMemory)
	if err != nil {
		return nil, err
	}
	if !p.isInternal {
		if hasLocked, err := p.transaction.LockReferencedTables(p.getContext(), plan.Statement); err != nil {
			return nil, err
		} else if hasLocked {
			return p.getExecutablePlan(prepared)
		}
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

func isWriting(plan *cachedPlan) bool { return plan.Mutation != nil || len(plan.Locks) > 0 }

func (p *portal) openQuery(plan *cachedPlan, isAnalyzed bool) (*exec.Query, error) {
	if err := p.transaction.UseSnapshot(p.getContext()); err != nil {
		return nil, err
	}
	if !p.isInternal {
		p.transaction.RecordReads(plan.Statement)
		p.queryRead = p.transaction.GetQueryRead()
	}
	// The statement of a foreign key may run at a later snapshot, and writes only after the client's.
	if isWriting(plan) && !p.isInternal {
		p.portals.startOthers(p)
	}
	values := p.settings.Current
	options := exec.Options{
		Reader: p.transaction.GetReader(), Context: &p.context, Pool: p.engine.pool, BudgetBytes: values.MemoryBudgetBytes,
		MaxBatchRows: values.MaxBatchRows, Analyze: isAnalyzed, OutputBytes: p.GetOutputLimitBytes(), WaitObserver: p.client,
	}
	if isWriting(plan) {
		// The other half is for held rows.
		options.BudgetBytes /= 2
	}
	return plan.Compiled.program.Start(p.getContext(), options)
}

func (p *portal) sendResult(maxRowCount int64) error {
	if p.columns == nil && p.finalError != nil {
		return p.finalError
	} else if p.columns == nil {
		if p.command != "" {
			p.finalError = errPortalFinished
		}
		return p.client.SendCompletion(p.command, p.rowCount)
	}
	p.client.BeginRows(p.columns, p.resultFormats, &p.context.Environment)
	ctx := p.getContext()
	for sentCount := int64(0); ; sentCount++ {
		if sentCount == maxRowCount && maxRowCount > 0 {
			if err := p.admitClientWait(); err != nil {
				return err
			}
			p.detachReader()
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
			return p.client.SendCompletion(p.command, p.rowCount)
		case ctx.Err() != nil && !p.isCommitted:
			return p.backend.GetCancellation()
		}
		isFull, err := p.client.SendRow(row, p.isCommitted)
		if isFull {
			err = p.flushRows()
		}
		if err != nil {
			return err
		}
	}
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
