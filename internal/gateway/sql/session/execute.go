package session

import (
	"math/rand/v2"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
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

// ExecuteText runs the statements of a query string, and commits its implicit transaction.
func (s *Session) ExecuteText(text string) error {
	delete(s.statements, "")
	memory, err := s.reserveForText(text)
	if err != nil {
		return err
	}
	defer memory.release(s.engine.pool)
	parsed, err := s.engine.plans.Parse(s.parsedStatements[:0], text)
	if err != nil {
		return convertPosition(err, text)
	}
	if len(parsed) <= maxReusedStatementCount {
		s.parsedStatements = parsed
	}
	defer func() {
		clear(parsed)
		s.closePortal(&s.unnamedPortal)
		s.textStatement = preparedStatement{}
	}()
	if len(parsed) == 0 {
		err = s.client.SendCompletion("", NoRowCount)
	}
	for i := 0; i < len(parsed) && err == nil; i++ {
		var p *portal
		if err = s.textStatement.initialize(text, parsed[i]); err == nil {
			p, err = s.openPortal(nil, &s.textStatement)
		}
		if err == nil {
			err = s.executePortal(p, 0, i == len(parsed)-1)
		}
	}
	if err != nil {
		return err
	}
	return s.Sync()
}

// Execute sends up to maxRowCount rows of a portal, or all of them if it is 0. isSyncNext reports that
// Sync is the next call, so that an implicit transaction can commit, and be retried, with this statement.
func (s *Session) Execute(portalName []byte, maxRowCount int64, isSyncNext bool) error {
	p, err := s.findPortal(portalName)
	if err != nil {
		return err
	}
	return s.executePortal(p, maxRowCount, isSyncNext)
}

func (s *Session) executePortal(p *portal, maxRowCount int64, isSyncNext bool) (err error) {
	text := p.prepared.text
	s.beginStatement(text)
	if err = s.checkNotFailed(p.prepared); err == nil {
		err = s.runPortal(p, maxRowCount, isSyncNext)
	}
	s.endStatement()
	s.recordStatement(p.kind, p.rowCount, err)
	if err != nil {
		return convertPosition(err, text)
	}
	return nil
}

func (s *Session) runPortal(p *portal, maxRowCount int64, isSyncNext bool) (err error) {
	if !p.isStarted {
		err = s.startAdmittedPortal(p, isSyncNext && s.GetStatus() == StatusIdle)
	}
	if err == nil {
		err = s.sendResult(p, maxRowCount)
	}
	if err != nil {
		s.failPortal(p)
	}
	return err
}

// startPortal runs the statement up to its first row, which includes all of its writes, and retries it after a
// conflict if it can. isLast reports that it ends an implicit transaction.
func (s *Session) startPortal(p *portal, isLast bool) error {
	p.isStarted = true
	p.context.Environment = types.Environment{Location: s.settings.current.location, TransactionTime: s.getTransactionTime()}
	p.context.StatementTime = max(p.context.TransactionTime, types.ConvertFromTime(s.activity.startTime))
	isFirst := !s.transaction.isSnapshotUsed
	for attemptCount := 1; ; attemptCount++ {
		p.result = result{rowCount: NoRowCount}
		err := s.startStatement(p, p.prepared, isLast)
		if err == nil && isLast && s.GetStatus() == StatusIdle && s.transaction.hasChanges() && p.query == nil && p.cursor == nil {
			s.closeOtherPortals(p)
			err = s.commitChanges()
			p.isCommitted = err == nil
		}
		if err == nil {
			return nil
		}
		if !isFirst || p.isFinal || attemptCount == maxAttemptCount || !sqlerror.HasCode(err, pgerrcode.SerializationFailure) {
			return err
		}
		retryCount.Inc()
		s.releaseResult(&p.result)
		s.releaseSnapshot()
		if attemptCount > 1 {
			time.Sleep(rand.N(min(minRetryDelay<<min(attemptCount, 10), maxRetryDelay)))
		}
		if err := s.GetCancellation(); err != nil {
			return err
		}
	}
}

func (s *Session) closeOtherPortals(current *portal) {
	if current != &s.unnamedPortal {
		s.closePortal(&s.unnamedPortal)
	}
	for _, p := range s.portals {
		if p != current {
			s.closePortal(p)
		}
	}
}

func (s *Session) startStatement(p *portal, prepared *preparedStatement, isLast bool) error {
	if !prepared.isQuery {
		return s.startUtility(p, prepared, isLast)
	}
	if s.transaction.schema == nil {
		return s.startFirstQuery(p, prepared, isLast)
	}
	plan, err := s.getExecutablePlan(p, prepared)
	if err != nil {
		return err
	}
	return s.runToFirstRow(p, plan, isLast)
}

func (s *Session) runToFirstRow(p *portal, plan *cachedPlan, isLast bool) error {
	err := s.startQuery(p, plan, isLast)
	if err == nil && p.query != nil {
		p.firstRow, err = s.readRow(&p.result)
	}
	return err
}

// getExecutablePlan returns the plan of the statement's query, and completes the portal's parameters for it.
func (s *Session) getExecutablePlan(p *portal, prepared *preparedStatement) (*cachedPlan, error) {
	plan, err := s.getPlan(prepared)
	if err != nil {
		return nil, err
	}
	if len(plan.ParameterTypes) > p.parameterCount {
		return nil, sqlerror.Newf(pgerrcode.UndefinedParameter, "there is no parameter $%d", len(plan.ParameterTypes))
	}
	if p.context.Parameters = p.context.Parameters[:len(plan.ParameterTypes)]; prepared.innerQuery == nil {
		if err = prepared.cached.AppendLiterals(plan, &p.context); err != nil {
			return nil, err
		}
	}
	return plan.Specialize(&p.context)
}

// startQuery leaves a read in p.query, to be streamed. It runs a write to its end and holds its rows,
// so that a conflict or a violation is known before the client sees any.
func (s *Session) startQuery(p *portal, plan *cachedPlan, isLast bool) (err error) {
	p.kind, p.command, p.columns = kindRead, queryCommands[plan.Kind], getResultColumns(plan.Statement)
	p.countsSentRows = plan.Kind == planner.Select
	if p.query, err = s.openQuery(p, plan, false); err != nil || !isWriting(plan) {
		return err
	}
	defer p.closeQuery()
	p.kind = kindWrite
	return s.runWrites(p, plan, p.columns != nil, isLast)
}

func isWriting(plan *cachedPlan) bool { return plan.Mutation != nil || len(plan.Locks) > 0 }

func (s *Session) openQuery(p *portal, plan *cachedPlan, isAnalyzed bool) (*exec.Query, error) {
	if err := s.useSnapshot(); err != nil {
		return nil, err
	}
	settings := s.settings.current
	options := exec.Options{
		Reader: s.reader, Context: &p.context, Pool: s.engine.pool, BudgetBytes: settings.memoryBudgetBytes,
		MaxBatchRows: settings.maxBatchRows, Analyze: isAnalyzed, OutputBytes: s.GetOutputLimitBytes(), WaitObserver: s.client,
	}
	if isWriting(plan) {
		// The other half is for held rows.
		options.BudgetBytes /= 2
	}
	return plan.Compiled.program.Start(s.activity.ctx, options)
}

func (s *Session) beginWrites(p *portal, plan *cachedPlan) error {
	command := "SELECT FOR UPDATE"
	if plan.Mutation != nil {
		command, _, _ = strings.Cut(queryCommands[plan.Kind], " ")
	}
	if err := s.checkWritable(command); err != nil {
		return err
	}
	s.detachPortals(p)
	for _, lock := range plan.Locks {
		s.useTable(lock.Table)
	}
	if plan.Mutation != nil {
		s.useTable(plan.Mutation.Table)
	}
	return nil
}

// runWrites applies every row of p.query. Unless the commit follows, it also prepares the writes.
func (s *Session) runWrites(p *portal, plan *cachedPlan, holdsRows, isLast bool) error {
	if err := s.beginWrites(p, plan); err != nil {
		return err
	}
	execution := &s.execution
	execution.Begin(s.transaction.writes, plan.Statement, plan.Compiled.target, &p.context)
	defer execution.End()
	for p.rowCount = 0; ; {
		row, err := p.query.Next(s.activity.ctx)
		if err != nil {
			return err
		}
		if row == nil {
			return s.endWrites(isLast)
		}
		if err := s.applyRow(p, execution, row, holdsRows); err != nil {
			return err
		}
	}
}

func (s *Session) applyRow(p *portal, execution *mutation.Execution, row []types.Datum, holdsRows bool) error {
	previousBytes := execution.GetSizeBytes()
	isAffected, err := execution.ApplyRow(row)
	if err != nil || !isAffected {
		return err
	}
	if err := s.chargeHeldBytes(&p.held, execution.GetSizeBytes()-previousBytes); err != nil {
		return err
	}
	if p.rowCount++; holdsRows {
		if err := s.holdRow(&p.held, row[:len(p.columns)]); err != nil {
			return err
		}
	}
	return s.convertWriteError(s.accountWrites(execution.TakeWrittenBytes()))
}

// endWrites makes a statement's writes visible to the next one. The last statement leaves that to the commit.
func (s *Session) endWrites(isLast bool) error {
	if isLast {
		return nil
	}
	return s.convertWriteError(s.transaction.writes.EndStatement(s.activity.ctx))
}

func (s *Session) sendResult(p *portal, maxRowCount int64) error {
	if p.columns == nil && p.finalError != nil {
		return p.finalError
	} else if p.columns == nil {
		return s.client.SendCompletion(p.command, p.rowCount)
	}
	if p.prepared.isDescribed && !p.prepared.isQuery && !haveSameTypes(p.columns, p.prepared.columns) {
		return errResultTypeChanged
	}
	s.client.BeginRows(p.columns, p.resultFormats, &p.context.Environment)
	ctx := s.activity.ctx
	for sentCount := int64(0); ; sentCount++ {
		if sentCount == maxRowCount && maxRowCount > 0 {
			if err := s.admitClientWait(p); err != nil {
				return err
			}
			s.client.SendSuspension()
			return nil
		}
		row, err := s.readRow(&p.result)
		switch {
		case err != nil:
			return err
		case row == nil:
			if p.countsSentRows {
				p.rowCount = sentCount
			}
			return s.client.SendCompletion(p.command, p.rowCount)
		case ctx.Err() != nil && !p.isCommitted:
			return s.GetCancellation()
		}
		if s.client.SendRow(row) {
			if err := s.flushRows(p); err != nil {
				return err
			}
		}
	}
}

func (s *Session) flushRows(p *portal) error {
	if err := s.admitClientWait(p); err != nil {
		return err
	}
	return s.client.Flush()
}
