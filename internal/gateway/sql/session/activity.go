package session

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// maxReportedTextBytes limits the statement text in logs and in the activity listing.
const maxReportedTextBytes = 1024

var (
	errCanceledByUser   = sqlerror.New(pgerrcode.QueryCanceled, "canceling statement due to user request")
	errStatementTimeout = sqlerror.New(pgerrcode.QueryCanceled, "canceling statement due to statement timeout")
)

// activity is the part of a session that other goroutines see. The session's goroutine writes it under
// the mutex, and may read it without.
type activity struct {
	mutex sync.Mutex
	// ctx is the one stop signal (I16). It serves statement after statement until one is canceled.
	ctx       context.Context
	cancel    context.CancelCauseFunc
	isRunning bool
	text      string
	startTime time.Time
	// timeout is that of the running statement, or 0. timer is created on first use.
	timeout  time.Duration
	timer    *time.Timer
	settings *settings
}

// beginStatement makes the session cancelable until endStatement.
func (s *Session) beginStatement(text string) {
	a := &s.activity
	now := time.Now()
	a.mutex.Lock()
	a.isRunning, a.text, a.startTime = true, text, now
	a.settings, a.timeout = s.settings.current, s.settings.current.statementTimeout
	a.mutex.Unlock()
	switch {
	case a.timeout == 0:
	case a.timer == nil:
		a.timer = time.AfterFunc(a.timeout, s.cancelIfTimedOut)
	default:
		a.timer.Reset(a.timeout)
	}
}

func (s *Session) endStatement() {
	a := &s.activity
	if a.timeout > 0 {
		a.timer.Stop()
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isRunning = false; len(a.text) > maxReportedTextBytes {
		a.text = truncateText(a.text)
	}
	if a.ctx.Err() != nil {
		a.ctx, a.cancel = context.WithCancelCause(context.Background())
		s.client.SetInterrupted(false)
	}
}

// recordStatement adds the statement that has just ended to the metrics and the slow-query log.
func (s *Session) recordStatement(kind statementKind, rowCount int64, err error) {
	duration := time.Since(s.activity.startTime)
	statementDurations[kind].Observe(duration.Seconds())
	if threshold := s.engine.config.SlowQueryThreshold; threshold <= 0 || duration < threshold {
		return
	}
	code := pgerrcode.SuccessfulCompletion
	if err != nil {
		code = sqlerror.Convert(err).Code
	}
	slog.Warn("slow statement", "duration", duration, "pid", s.processID, "client", s.clientAddress,
		"row_count", rowCount, "sqlstate", code, "statement", s.activity.text)
}

func truncateText(text string) string {
	return strings.Clone(strings.ToValidUTF8(text[:min(len(text), maxReportedTextBytes)], ""))
}

// Cancel ends the running statement, if there is one, with cause. Any goroutine may call it.
func (s *Session) Cancel(cause error) {
	s.activity.mutex.Lock()
	defer s.activity.mutex.Unlock()
	s.cancelLocked(cause)
}

// cancelIfTimedOut checks the time again, since the timer may have fired for an earlier statement.
func (s *Session) cancelIfTimedOut() {
	a := &s.activity
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.timeout > 0 && time.Since(a.startTime) >= a.timeout {
		s.cancelLocked(errStatementTimeout)
	}
}

func (s *Session) cancelLocked(cause error) {
	if a := &s.activity; a.isRunning && a.ctx.Err() == nil {
		a.cancel(cause)
		s.client.SetInterrupted(true)
	}
}

// GetCancellation returns the cause with which the running statement was canceled, or nil.
func (s *Session) GetCancellation() error {
	if s.activity.ctx.Err() == nil {
		return nil
	}
	return context.Cause(s.activity.ctx)
}

// GetStatementContext implements expr.Session.
func (s *Session) GetStatementContext() context.Context { return s.activity.ctx }
