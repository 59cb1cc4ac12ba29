// Package transaction holds the state of a session's transaction: its status, snapshot, writes, schema
// changes and savepoints.
package transaction

import (
	"cmp"
	"context"
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/datetime"
	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/foreignkey"
	"ordex.invalid/ordex.git/internal/gateway/sql/settings"
	"ordex.invalid/ordex.git/internal/gateway/sql/statistics"
)

// Status is the transaction status that ReadyForQuery reports.
type Status byte

const (
	// StatusIdle means no transaction, or an implicit one.
	StatusIdle Status = 'I'
	// StatusInBlock means that BEGIN has run.
	StatusInBlock Status = 'T'
	// StatusFailed means that a block has had an error, and awaits ROLLBACK or ROLLBACK TO.
	StatusFailed Status = 'E'
)

// Services is what the transactions of a gateway share.
type Services struct {
	Client    *kv.Client
	Pool      *exec.MemoryPool
	Schemas   *ddl.Manager
	Estimates *statistics.Cache

	pauseLeases ddl.PauseLeases
}

// Portals is the set of a session's portals, which end with the transaction or savepoint that they were opened in.
type Portals interface {
	// GetLastNumber returns the number of the portal that was opened last. Numbers start at 1.
	GetLastNumber() uint64
	// CloseAfter closes the portals with higher numbers.
	CloseAfter(number uint64)
	// CloseUnheld closes all portals but the cursors WITH HOLD.
	CloseUnheld()
	// ReadHeldAfter computes the remaining rows of the cursors WITH HOLD that have higher numbers.
	ReadHeldAfter(number uint64) error
	// RunStatement returns the rows of a statement that enforces a foreign key.
	RunStatement(statement foreignkey.Statement) ([][]types.Datum, error)
}

// Transaction is the state of a session's current transaction, implicit or not. One value serves all
// transactions of the session in turn.
type Transaction struct {
	// processID identifies the session in lists of locks.
	processID  int32
	services   *Services
	settings   *settings.State
	portals    Portals
	sendNotice func(severity string, notice *sqlerror.Error)
	reader     *kv.Reader
	identity   identity

	// status holds a Status. The activity listing reads it from other goroutines.
	status atomic.Uint32
	// id is that of writes, or 0. The activity listing reads it too.
	id atomic.Uint64
	// externalID is the value of pg_current_xact_id(), or 0 before its first call.
	externalID uint64
	// startTime is the value of now(), or 0 before the first statement.
	startTime int64
	// hasBegunOnStandby reports that BEGIN preceded the promotion of the cluster.
	hasBegunOnStandby bool
	// endedCount counts the session's earlier transactions.
	endedCount uint64
	// schema is the catalog of the snapshot, with the transaction's changes. It is nil without a snapshot.
	schema *catalog.Catalog
	// committedSchema is that catalog without those changes.
	committedSchema *catalog.Catalog
	// countedSchema was committedSchema at the last call of CountTypeChanges, or is nil. typeChangeCount was its result.
	countedSchema   *catalog.Catalog
	typeChangeCount uint64
	// isSnapshotUsed reports that a statement has run on a snapshot, and not merely been planned.
	isSnapshotUsed bool
	statement      statementStart
	// hasSnapshotSinceInput reports that a snapshot was requested and confirmed after input was last read.
	hasSnapshotSinceInput bool
	// isTentative and confirmationError are set only between BeginTentative and EndTentative.
	isTentative       bool
	confirmationError error
	// writes and schemaChanges are nil until they are needed.
	writes        *kv.Transaction
	schemaChanges *ddl.Transaction
	// effects is what the statements have read and written.
	effects statementEffects
	// access is nil below SERIALIZABLE. It outlasts ROLLBACK TO, and readConflicts outlasts the transaction.
	access        *kv.AccessSet
	readConflicts readConflicts
	// assignments has the setval calls that a later schema change may have to follow. They outlast ROLLBACK TO.
	assignments []ddl.SequenceAssignment
	// writeMemory covers the buffers of writes.
	writeMemory exec.Reservation
	// hasWriteEstimate is set while writeMemory includes the pendingBytes of the current row.
	hasWriteEstimate bool
	// keyChanges are those of the running statement, or nil.
	keyChanges *foreignkey.Recorder
	// viewOwner is the current user while REFRESH runs a query, or nil.
	viewOwner *catalog.Principal
	// keyStatement is the running statement that enforces a foreign key, or nil.
	keyStatement *foreignkey.Statement
	// A portal up to lastCommittedPortalNumber is a cursor WITH HOLD of an earlier transaction.
	lastCommittedPortalNumber uint64
	locks                     lockState
	// awaitedPauses has the timestamps of the pauses of updates for which the transaction has waited.
	awaitedPauses []uint64
	// usedSequenceLockEntries has the sequences that have given values at cluster version 3.
	usedSequenceLockEntries []*metapb.TableVersion
	// lockedTableIDs has the tables that the transaction has used with ChangesRows.
	lockedTableIDs []uint32
	updatePauses   []updatePause
	// importedTimestamp is that of SET TRANSACTION SNAPSHOT, or 0. exportedSnapshots pins those of pg_export_snapshot.
	importedTimestamp uint64
	exportedSnapshots []*kv.Reader
	// oldestExportedTimestamp is that of the last of those, and slotTimestamp that of ExportSlotSnapshot. Each is 0 without one.
	oldestExportedTimestamp, slotTimestamp atomic.Uint64
	// failedExportTimestamp is the oldestExportedTimestamp of a block that has failed, until its ROLLBACK.
	failedExportTimestamp atomic.Uint64
	// savepoints is in the order of creation.
	savepoints []savepoint
	// advisoryLocks is nil until the session uses one.
	advisoryLocks *kv.AdvisoryLocks
}

// New returns the transaction state of a session that has these settings and portals.
func New(services *Services, loginRoleID uint32, state *settings.State, portals Portals, sendNotice func(severity string, notice *sqlerror.Error)) *Transaction {
	t := &Transaction{services: services, settings: state, portals: portals, sendNotice: sendNotice, reader: services.Client.NewReader()}
	t.identity.loginRoleID = loginRoleID
	t.setStatus(StatusIdle)
	return t
}

// Open must precede the first statement, and Close must follow the last.
func (t *Transaction) Open(processID int32) {
	t.processID, t.locks.Holder = processID, t.services.Schemas.Locks.NewHolder(processID, t.GetID)
}

// GetStatus returns the transaction status. Any goroutine may call it.
func (t *Transaction) GetStatus() Status { return Status(t.status.Load()) }

// GetID returns the transaction ID, or 0 before the first write or row lock. Any goroutine may call it.
func (t *Transaction) GetID() uint64 { return t.id.Load() }

func (t *Transaction) setStatus(status Status) {
	if t.GetStatus() != status {
		t.status.Store(uint32(status))
	}
}

// BeginBlock makes the transaction last until Commit or Rollback.
func (t *Transaction) BeginBlock() {
	t.hasBegunOnStandby = t.IsOnStandby()
	t.setStatus(StatusInBlock)
}

// IsOnStandby also holds after a promotion, for a transaction that began before it. Meta has no record of the tables
// that the replay wrote, so it could not refuse a schema change that relies on an earlier snapshot.
func (t *Transaction) IsOnStandby() bool {
	return t.hasBegunOnStandby || t.services.Client.IsStandby() ||
		t.HasSnapshot() && !t.isTentative && !t.isReadingPast() && t.reader.Snapshot().Catalog.GetSettings().IsStandby
}

// Rollback discards the transaction.
func (t *Transaction) Rollback() { t.end(false) }

// Fail follows an error. It rolls back the transaction, unless that can return to a savepoint.
func (t *Transaction) Fail() {
	isBlock := t.GetStatus() != StatusIdle
	exportedTimestamp := cmp.Or(t.failedExportTimestamp.Load(), t.oldestExportedTimestamp.Load())
	if len(t.savepoints) > 0 {
		t.releaseAfterError(t.savepoints[len(t.savepoints)-1])
	} else {
		t.Rollback()
		if isBlock {
			t.failedExportTimestamp.Store(exportedTimestamp)
		}
	}
	if isBlock {
		t.setStatus(StatusFailed)
	}
}

// GetNumber returns the position of the transaction in its session, from 1.
func (t *Transaction) GetNumber() uint64 { return t.endedCount + 1 }

// GetExternalID returns a number that is unique in the cluster. Transactions get them in the order of their first calls.
func (t *Transaction) GetExternalID(ctx context.Context) (uint64, error) {
	const counterName, firstID = "transaction_ids", 3
	if t.externalID == 0 {
		offset, err := t.services.Client.ReserveCounter(ctx, counterName, 1)
		if err != nil {
			return 0, err
		}
		t.externalID = firstID + offset
	}
	return t.externalID, nil
}

// GetStartTime returns the value of now().
func (t *Transaction) GetStartTime() int64 {
	if t.startTime == 0 {
		t.startTime = datetime.ConvertFromTime(t.services.Client.Clock.ReadTime())
	}
	return t.startTime
}

// Commit ends the transaction, whether or not the commit succeeds.
func (t *Transaction) Commit(ctx context.Context) error {
	t.portals.CloseUnheld()
	err := t.CommitChanges(ctx)
	t.end(err == nil)
	return err
}

func (t *Transaction) end(isCommitted bool) {
	if !isCommitted {
		t.portals.CloseAfter(t.lastCommittedPortalNumber)
	}
	t.lastCommittedPortalNumber = t.portals.GetLastNumber()
	t.locks = lockState{Holder: t.locks.Holder}
	t.ReleaseSnapshot()
	t.endSnapshotSharing()
	t.rollBackAdvisoryLocks(0)
	t.settings.EndTransaction(isCommitted)
	t.startTime, t.savepoints, t.countedSchema = 0, nil, nil
	t.endedCount++
	t.externalID, t.hasBegunOnStandby = 0, false
	t.effects.foreignKeys, t.awaitedPauses = foreignkey.Queue{}, nil
	t.setStatus(StatusIdle)
}
