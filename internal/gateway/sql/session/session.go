package session

import (
	"context"
	"errors"
	"log/slog"
	"time"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/activity"
	"ordex.invalid/ordex.git/internal/gateway/sql/admission"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
	"ordex.invalid/ordex.git/internal/gateway/sql/plancache"
	"ordex.invalid/ordex.git/internal/gateway/sql/publisher"
	"ordex.invalid/ordex.git/internal/gateway/sql/settings"
	"ordex.invalid/ordex.git/internal/gateway/sql/transaction"
)

// components has the objects that make up a session, each with one concern.
type components struct {
	engine         *Engine
	client         Client
	backend        *activity.Backend
	ticket         *admission.Ticket
	settings       *settings.State
	transaction    *transaction.Transaction
	statements     statementSet
	portals        portalSet
	sequenceValues sequenceValues
	// execution is reused by every statement that writes.
	execution   mutation.Execution
	stateMemory exec.Reservation
	partRows    partRows
	// slots is nil until the session uses a replication slot.
	slots *publisher.Slots
	// keyCount is the number of keys that the queries closed by the running statement have read.
	keyCount int
	// indexSizes caches the bytes of each index, by ID, for the running statement.
	indexSizes map[uint32]uint64
}

// Session handles the protocol messages of one client connection.
type Session struct {
	components
	// textStatement and parsedStatements are reused by ExecuteText.
	textStatement    preparedStatement
	parsedStatements []plancache.Statement[*compiledPlan]
	textMemory       statementMemory
	// acceptsReplicationCommands is set by the startup parameter replication. slotSnapshot pins the snapshot that the last one has exported, or is nil.
	acceptsReplicationCommands bool
	slotSnapshot               *kv.Reader
}

// OpenSession returns a session of an allowed login, with the settings of the startup message. The caller must close it.
func (e *Engine) OpenSession(client Client, login Login, clientAddress string, startupSettings map[string]string) (*Session, error) {
	state, err := settings.NewSessionState(login.role, e.services.Client.IsStandby, login.databaseSettings, startupSettings)
	if err != nil {
		return nil, err
	}
	if role := login.schema.FindObject(catalog.KindRole, state.Current.RoleName); role != nil {
		state.PinRole(role.ID)
	}
	s := &Session{components: components{engine: e, client: client, ticket: e.admission.NewTicket(), settings: state}}
	s.textMemory = s.newTextMemory()
	s.statements.initialize(&s.components)
	s.portals.initialize(&s.components)
	s.transaction = transaction.New(&e.services, login.role.ID, state, &s.portals, s.sendNotice)
	s.backend = e.registry.Add(wait.WithSuspendable(context.Background(), s.ticket), client, login.role, clientAddress, state.Current, s.transaction)
	s.transaction.Open(s.backend.ProcessID)
	state.CheckSuperuser = func(action string) error { return s.transaction.CheckSuperuser(s.getContext(), action) }
	return s, nil
}

// GetBackend returns the part of the session that other goroutines may use.
func (s *Session) GetBackend() *activity.Backend { return s.backend }

// GetStatus returns the transaction status.
func (s *Session) GetStatus() transaction.Status { return s.transaction.GetStatus() }

// ReleaseUnusedSnapshot must be called before more input is read.
func (s *Session) ReleaseUnusedSnapshot() { s.transaction.ReleaseUnusedSnapshot() }

// PrepareForIdle precedes ReadyForQuery. It reports the settings that have changed, and releases memory.
func (s *Session) PrepareForIdle() {
	s.settings.ReportChanges(s.client.SendSetting)
	s.releaseText()
	s.stateMemory.ShrinkTo(s.engine.pool, s.getStateBytes(0))
}

// FailTransaction rolls back the transaction after err, unless it can return to a savepoint, and returns
// err in the form for the client.
func (s *Session) FailTransaction(err error) *sqlerror.Error {
	result := s.hideRowValues(sqlerror.Convert(err))
	s.transaction.Fail()
	errorCounts.WithLabelValues(result.Code).Inc()
	if result.Code == pgerrcode.InternalError {
		slog.Error("internal error", "error", err, "pid", s.backend.ProcessID, "statement", s.backend.GetText())
	}
	return result
}

// Close rolls back the transaction and releases everything that the session holds.
func (s *Session) Close() {
	s.backend.EndStatement()
	s.portals.CloseAfter(0)
	s.transaction.Close()
	s.closeReplication()
	s.releaseText()
	s.stateMemory.Release(s.engine.pool)
	s.engine.registry.Remove(s.backend)
}

// convertPosition turns the byte offset of an error in text into the character position that clients expect.
func convertPosition(err error, text string) error {
	return mapPosition(err, func(position int) int { return utf8.RuneCountInString(text[:min(position-1, len(text))]) + 1 })
}

func mapPosition(err error, convert func(position int) int) error {
	cause, isSQLError := errors.AsType[*sqlerror.Error](err)
	if !isSQLError || cause.Position == 0 {
		return err
	}
	result := *cause
	result.Position = convert(cause.Position)
	return &result
}

// GetOutputLimitBytes returns how much output the client may buffer, which counts against the budget (I14).
func (c *components) GetOutputLimitBytes() int {
	return min(MaxOutputBytes, c.settings.Current.MemoryBudgetBytes/8)
}

// GetIdleTransactionTimeout returns how long the client may be silent in a transaction block, or 0.
func (s *Session) GetIdleTransactionTimeout() time.Duration {
	return s.settings.Current.IdleTransactionTimeout
}

func (c *components) sendWarning(code, message string) {
	c.sendNotice("WARNING", sqlerror.New(code, message))
}

// sendNotice sends notice unless client_min_messages suppresses it.
func (c *components) sendNotice(severity string, notice *sqlerror.Error) {
	if c.settings.Current.IsSeveritySent(severity) {
		c.client.SendNotice(severity, notice)
	}
}

func (c *components) getContext() context.Context { return c.backend.GetContext() }
