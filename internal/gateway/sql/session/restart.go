package session

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/transaction"
)

const (
	// maxAttemptCount bounds the automatic retries of a transaction. From the second retry on, each
	// waits a random time below a limit that doubles from minRetryDelay up to maxRetryDelay.
	maxAttemptCount = 200
	minRetryDelay   = 500 * time.Microsecond
	maxRetryDelay   = 64 * time.Millisecond
)

// restartKind says what is undone before a statement runs again.
type restartKind int

const (
	restartNone restartKind = iota
	// restartAtConfirmedSnapshot repeats reads that a commit has overtaken. The transaction already has the snapshot.
	restartAtConfirmedSnapshot
	// restartAtNewSnapshot repeats a query whose setval has relied on outdated rows.
	restartAtNewSnapshot
	// restartWrites undoes the statement's writes.
	restartWrites
	// restartTransaction retries a transaction that the statement began, after SQLSTATE 40001 or 40P01.
	restartTransaction
)

// start runs the statement up to its first row, which includes all of its writes, as often as its attempts ask for.
// Restarts within a transaction each follow another transaction's progress, so their number needs no limit.
// isLast reports that the statement ends an implicit transaction.
func (p *portal) start(isLast bool) error {
	p.markStarted()
	if !p.isInternal {
		// A restart must not undo the calls of a DO block, or of another portal, since the last statement.
		p.transaction.SettleAdvisoryCounts()
	}
	isFirst, initialSettings := !p.isInternal && !p.transaction.IsSnapshotUsed(), p.settings.GetSavepoint()
	initialAdvances := p.slots.SaveAdvances()
	for kind, attemptCount := restartNone, 1; ; {
		p.result = result{rowCount: NoRowCount}
		err := p.prepareAttempt(kind, attemptCount)
		if err == nil {
			err = p.runAttempt(isLast)
		}
		// The next holder of a lost lock may have written the values that caused the error.
		if !p.isInternal && !isFirst && isRowError(err) {
			err = cmp.Or(p.transaction.FindLockLoss(p.getContext()), err)
		}
		kind = p.chooseRestart(err, isFirst && attemptCount < maxAttemptCount)
		switch kind {
		case restartNone:
			return err
		case restartTransaction:
			attemptCount++
		}
		p.releaseResult()
		p.slots.RestoreAdvances(initialAdvances)
		// The attempt may have called set_config.
		p.settings.RollBackTo(initialSettings)
		p.context.Environment = p.settings.Current.NewEnvironment(p.context.TransactionTime)
		if !p.isInternal {
			p.transaction.RestoreAdvisoryCounts()
		}
	}
}

// chooseRestart classifies the outcome of an attempt.
func (p *portal) chooseRestart(err error, mayRetryTransaction bool) restartKind {
	switch {
	case err == nil:
		return restartNone
	case errors.Is(err, kv.ErrRestartStatement):
		return restartWrites
	case errors.Is(err, kv.ErrTentativeReadsInvalid):
		return restartAtConfirmedSnapshot
	case errors.Is(err, ddl.ErrOutdatedAssignment) && p.prepared.isQuery && p.kind == kindRead && !p.isInternal && p.transaction.MayChangeSnapshot():
		return restartAtNewSnapshot
	// Others have skipped those rows, and a retry would report a success without them. A block must expect 40001 for a lost lock anyway.
	case p.transaction.GetStatus() == transaction.StatusInBlock && p.transaction.HasLostClaims(err):
		return restartNone
	case mayRetryTransaction && !p.isFinal && sqlerror.HasCode(err, pgerrcode.SerializationFailure) && !errors.Is(err, errParameterTypesChanged):
		return restartTransaction
	case mayRetryTransaction && !p.isFinal && sqlerror.HasCode(err, pgerrcode.DeadlockDetected) && p.transaction.ReleasesAllLocksOnRetry():
		return restartTransaction
	}
	return restartNone
}

// prepareAttempt undoes the previous attempt. attemptCount numbers the transaction's next one.
func (p *portal) prepareAttempt(kind restartKind, attemptCount int) error {
	switch kind {
	case restartAtNewSnapshot:
		return p.transaction.RenewSnapshot(p.getContext())
	case restartWrites:
		return p.transaction.RestartStatement(p.getContext())
	case restartTransaction:
		retryCount.Inc()
		p.transaction.ReleaseSnapshot()
		if attemptCount > 2 {
			defer wait.Suspend(p.getContext()).Resume()
			time.Sleep(rand.N(min(minRetryDelay<<min(attemptCount-1, 10), maxRetryDelay)))
		}
		return p.backend.GetCancellation()
	}
	return nil
}
