package session

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"time"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
	"ordex.invalid/ordex.git/internal/gateway/sql/plancache"
)

// Session is the state of one client connection. It implements expr.Session.
type Session struct {
	engine        *Engine
	client        Client
	reader        *kv.Reader
	processID     int32
	cancelKey     [CancelKeyBytes]byte
	clientAddress string
	openTime      time.Time
	activity      activity
	settings      settingsState
	transaction   transaction

	// statements and portals are keyed by name. The unnamed ones have the empty name.
	statements map[string]*preparedStatement
	portals    map[string]*portal
	// unnamedPortal is reused, and is not in portals.
	unnamedPortal    portal
	lastPortalNumber uint64
	// textStatement and parsedStatements are reused by ExecuteText.
	textStatement    preparedStatement
	parsedStatements []plancache.Statement[*compiledPlan]
	execution        mutation.Execution
}

// OpenSession returns a session with the settings of the startup message. The caller must close it.
func (e *Engine) OpenSession(client Client, clientAddress string, startupSettings map[string]string) (*Session, error) {
	initial := defaultSettings
	for name, value := range startupSettings {
		var err error
		if initial, err = initial.withValue(name, value); err != nil {
			return nil, err
		}
	}
	s := &Session{
		engine: e, client: client, reader: e.client.NewReader(), clientAddress: clientAddress, openTime: time.Now(),
		settings:   settingsState{initial: initial, committed: initial, pending: initial, current: initial},
		statements: map[string]*preparedStatement{}, portals: map[string]*portal{},
	}
	s.activity.ctx, s.activity.cancel = context.WithCancelCause(context.Background())
	s.activity.settings = initial
	rand.Read(s.cancelKey[:])
	e.addSession(s)
	return s, nil
}

// Close rolls back the transaction and releases everything that the session holds.
func (s *Session) Close() {
	s.endStatement()
	s.endTransaction(false)
	s.engine.removeSession(s)
}

// FailTransaction rolls back the transaction after err, unless it can return to a savepoint, and returns
// err in the form for the client.
func (s *Session) FailTransaction(err error) *sqlerror.Error {
	isBlock := s.GetStatus() != StatusIdle
	if savepoints := s.transaction.savepoints; len(savepoints) > 0 {
		s.restorePortalsAndSettings(savepoints[len(savepoints)-1])
	} else {
		s.endTransaction(false)
	}
	if isBlock {
		s.setStatus(StatusFailed)
	}
	result := sqlerror.Convert(err)
	errorCounts.WithLabelValues(result.Code).Inc()
	if result.Code == pgerrcode.InternalError {
		slog.Error("internal error", "error", err, "pid", s.processID, "statement", truncateText(s.activity.text))
	}
	return result
}

// convertPosition turns the byte offset of an error in text into the character position that clients expect.
func convertPosition(err error, text string) error {
	cause, isSQLError := errors.AsType[*sqlerror.Error](err)
	if !isSQLError || cause.Position == 0 {
		return err
	}
	result := *cause
	result.Position = utf8.RuneCountInString(text[:min(cause.Position-1, len(text))]) + 1
	return &result
}

// GetOutputLimitBytes returns how much output the client may buffer, which counts against the budget (I14).
func (s *Session) GetOutputLimitBytes() int {
	return min(MaxOutputBytes, s.settings.current.memoryBudgetBytes/8)
}

// GetIdleTransactionTimeout returns how long the client may be silent in a transaction block, or 0.
func (s *Session) GetIdleTransactionTimeout() time.Duration {
	return s.settings.current.idleTransactionTimeout
}

// GetUser implements expr.Session.
func (s *Session) GetUser() string { return UserName }

// GetDatabase implements expr.Session.
func (s *Session) GetDatabase() string { return DatabaseName }

// GetBackendPID returns the number that identifies the session in the cluster.
func (s *Session) GetBackendPID() int32 { return s.processID }

// GetCancelKey returns the secret that Engine.CancelWithKey needs.
func (s *Session) GetCancelKey() []byte { return s.cancelKey[:] }

func (s *Session) sendWarning(code, message string) {
	s.sendNotice("WARNING", sqlerror.New(code, message))
}

// sendNotice sends a NOTICE or a WARNING unless client_min_messages suppresses it.
func (s *Session) sendNotice(severity string, notice *sqlerror.Error) {
	if level := s.settings.current.values["client_min_messages"]; level != "error" && (level != "warning" || severity == "WARNING") {
		s.client.SendNotice(severity, notice)
	}
}
