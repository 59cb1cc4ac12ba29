// Package activity tracks what the sessions of a cluster run, and cancels or terminates them.
package activity

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/password"
	"ordex.invalid/ordex.git/internal/gateway/sql/settings"
	"ordex.invalid/ordex.git/internal/gateway/sql/transaction"
)

// CancelKeyBytes is the size of the secret in a cancel request.
const CancelKeyBytes = 4

// maxReportedTextBytes limits the statement text in logs and in the activity listing.
const maxReportedTextBytes = 1024

var (
	errCanceledByUser   = sqlerror.New(pgerrcode.QueryCanceled, "canceling statement due to user request")
	errStatementTimeout = sqlerror.New(pgerrcode.QueryCanceled, "canceling statement due to statement timeout")
)

// Connection is the client connection of a Backend. Any goroutine may call its methods.
type Connection interface {
	// SetInterrupted, while true, keeps reads and writes from blocking.
	SetInterrupted(isInterrupted bool)
	// Disconnect ends the connection.
	Disconnect()
}

// Backend is the part of a session that other goroutines see. The session's goroutine writes it under
// the mutex, and may read it without.
type Backend struct {
	ProcessID     int32
	CancelKey     [CancelKeyBytes]byte
	ClientAddress string
	connection    Connection
	// sessionContext is the parent of each ctx.
	sessionContext context.Context
	// role is the session user, as it was at the login.
	role     *catalog.Object
	openTime time.Time
	// precedesVersion5 is set if the session may have exported a snapshot under a name without its process ID.
	precedesVersion5 bool
	// transaction is used only for its status, ID, used sequences, written tables and exports, which are atomic.
	transaction *transaction.Transaction
	// lockWaits caches the waits of all sessions, by process ID, for the running statement.
	lockWaits map[int32]*metapb.LockStatus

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
	settings *settings.Values
}

// GetContext returns the context of the running statement.
func (b *Backend) GetContext() context.Context { return b.ctx }

// GetStartTime returns the time at which the latest statement began.
func (b *Backend) GetStartTime() time.Time { return b.startTime }

// GetText returns the start of the latest statement's text, without a password.
func (b *Backend) GetText() string {
	return password.Redact(password.Truncate(b.text, maxReportedTextBytes))
}

// BeginStatement makes the session cancelable until EndStatement.
func (b *Backend) BeginStatement(text string, values *settings.Values) {
	now := time.Now()
	b.mutex.Lock()
	b.isRunning = true
	b.text, b.startTime = text, now
	b.settings, b.timeout = values, values.StatementTimeout
	b.mutex.Unlock()
	switch {
	case b.timeout == 0:
	case b.timer == nil:
		b.timer = time.AfterFunc(b.timeout, b.cancelIfTimedOut)
	default:
		b.timer.Reset(b.timeout)
	}
}

// EndStatement ends the statement's timeout, and replaces its context if it was canceled.
func (b *Backend) EndStatement() {
	if b.timeout > 0 {
		b.timer.Stop()
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isRunning, b.lockWaits = false, nil
	if len(b.text) > maxReportedTextBytes {
		b.text = password.Truncate(b.text, maxReportedTextBytes)
	}
	if b.ctx.Err() != nil {
		b.ctx, b.cancel = context.WithCancelCause(b.sessionContext)
		b.connection.SetInterrupted(false)
	}
}

// Cancel ends the running statement, if there is one, with cause. Any goroutine may call it.
func (b *Backend) Cancel(cause error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.cancelLocked(cause)
}

// cancelIfTimedOut checks the time again, since the timer may have fired for an earlier statement.
func (b *Backend) cancelIfTimedOut() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.timeout > 0 && time.Since(b.startTime) >= b.timeout {
		b.cancelLocked(errStatementTimeout)
	}
}

func (b *Backend) cancelLocked(cause error) {
	if b.isRunning && b.ctx.Err() == nil {
		b.cancel(cause)
		b.connection.SetInterrupted(true)
	}
}

// GetCancellation returns the cause with which the running statement was canceled, or nil.
func (b *Backend) GetCancellation() error {
	if b.ctx.Err() == nil {
		return nil
	}
	return context.Cause(b.ctx)
}

// describe may run on any goroutine.
func (b *Backend) describe() *metapb.Session {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	description := &metapb.Session{
		ProcessId: b.ProcessID, ApplicationName: strings.ToValidUTF8(b.settings.GetApplicationName(), ""), ClientAddress: b.ClientAddress,
		State: stateIdle, RoleId: b.role.ID, RoleName: b.role.Name, Query: b.GetText(), OpenTime: b.openTime.UnixMicro(), TransactionId: b.transaction.GetID(),
	}
	if !b.startTime.IsZero() {
		description.QueryTime = b.startTime.UnixMicro()
	}
	switch status := b.transaction.GetStatus(); {
	case b.isRunning:
		description.State = "active"
	case status == transaction.StatusInBlock:
		description.State = "idle in transaction"
	case status == transaction.StatusFailed:
		description.State = "idle in transaction (aborted)"
	}
	return description
}
