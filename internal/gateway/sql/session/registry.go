package session

import (
	"cmp"
	"context"
	"crypto/subtle"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

const (
	// maxRelayedSessionCount bounds the sessions that a gateway lists for another.
	maxRelayedSessionCount = 1000
	stateIdle              = "idle"
)

var errTerminated = sqlerror.New(pgerrcode.AdminShutdown, "terminating connection due to administrator command")

// addSession gives s a process ID that is unique in the cluster.
func (e *Engine) addSession(s *Session) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for s.processID == 0 || e.sessions[s.processID] != nil {
		e.lastSessionNumber = (e.lastSessionNumber + 1) % metapb.ProcessIDsPerGateway
		s.processID = metapb.GetFirstProcessID(e.client.GetGatewayID()) + e.lastSessionNumber
	}
	e.sessions[s.processID] = s
}

func (e *Engine) removeSession(s *Session) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	delete(e.sessions, s.processID)
}

func (e *Engine) listSessions() []*Session {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.Collect(maps.Values(e.sessions))
}

// CancelAll ends every running statement of this gateway with cause.
func (e *Engine) CancelAll(cause error) {
	for _, s := range e.listSessions() {
		s.Cancel(cause)
	}
}

// serveSessions answers another gateway. If it has too many sessions, it omits idle ones first.
func (e *Engine) serveSessions(request *metapb.SessionsRequest) *metapb.SessionsReply {
	if request.Signal != nil {
		return &metapb.SessionsReply{IsSignaled: e.signalLocalSession(request.Signal)}
	}
	sessions := e.describeLocalSessions()
	omittedCount := max(len(sessions)-maxRelayedSessionCount, 0)
	excessCount := omittedCount
	sessions = slices.DeleteFunc(sessions, func(session *metapb.Session) bool {
		if session.State == stateIdle {
			excessCount--
		}
		return session.State == stateIdle && excessCount >= 0
	})
	return &metapb.SessionsReply{Sessions: sessions[:min(len(sessions), maxRelayedSessionCount)], OmittedSessionCount: uint32(omittedCount)}
}

func (e *Engine) describeLocalSessions() (descriptions []*metapb.Session) {
	for _, s := range e.listSessions() {
		descriptions = append(descriptions, s.describe())
	}
	return descriptions
}

// describeAllSessions lists the sessions of every gateway, and warns if some are missing.
func (s *Session) describeAllSessions() []*metapb.Session {
	others, err := s.engine.client.CallOtherGateways(s.activity.ctx, &metapb.SessionsRequest{})
	if err != nil {
		s.sendWarning(pgerrcode.Warning, "pg_stat_activity lacks the sessions of the other gateways: "+err.Error())
	} else if others.SilentGatewayCount+others.OmittedSessionCount > 0 {
		s.sendWarning(pgerrcode.Warning, fmt.Sprintf("pg_stat_activity lacks %d gateways that did not answer, and %d sessions beyond the first %d of each other gateway",
			others.SilentGatewayCount, others.OmittedSessionCount, maxRelayedSessionCount))
	}
	descriptions := append(s.engine.describeLocalSessions(), others.GetSessions()...)
	slices.SortFunc(descriptions, func(a, b *metapb.Session) int { return cmp.Compare(a.ProcessId, b.ProcessId) })
	return descriptions
}

// describe may run on any goroutine.
func (s *Session) describe() *metapb.Session {
	a := &s.activity
	a.mutex.Lock()
	defer a.mutex.Unlock()
	description := &metapb.Session{
		ProcessId: s.processID, ApplicationName: strings.ToValidUTF8(a.settings.values["application_name"], ""), ClientAddress: s.clientAddress,
		State: stateIdle, Query: truncateText(a.text), OpenTime: s.openTime.UnixMicro(),
	}
	if !a.startTime.IsZero() {
		description.QueryTime = a.startTime.UnixMicro()
	}
	switch status := Status(s.transaction.sharedStatus.Load()); {
	case a.isRunning:
		description.State = "active"
	case status == StatusInBlock:
		description.State = "idle in transaction"
	case status == StatusFailed:
		description.State = "idle in transaction (aborted)"
	}
	return description
}

// SignalBackend implements expr.Session.
func (s *Session) SignalBackend(processID int32, terminates bool) (bool, error) {
	if err := s.confirmSnapshot(); err != nil {
		return false, err
	}
	return s.engine.signalSession(s.activity.ctx, &metapb.SessionSignal{ProcessId: processID, Terminates: terminates})
}

// CancelWithKey serves the protocol's cancel request, which has no reply. Behind a load balancer it may
// be for a session of another gateway.
func (e *Engine) CancelWithKey(ctx context.Context, processID int32, key [CancelKeyBytes]byte) {
	_, _ = e.signalSession(ctx, &metapb.SessionSignal{ProcessId: processID, CancelKey: key[:]})
}

// signalSession reports whether the session exists, on any gateway.
func (e *Engine) signalSession(ctx context.Context, signal *metapb.SessionSignal) (bool, error) {
	request := &metapb.SessionsRequest{Signal: signal}
	if request.IsFor(e.client.GetGatewayID()) {
		return e.signalLocalSession(signal), nil
	}
	reply, err := e.client.CallOtherGateways(ctx, request)
	if err == nil && reply.SilentGatewayCount > 0 {
		err = sqlerror.Newf(pgerrcode.SystemError, "the gateway of process %d did not answer", signal.ProcessId)
	}
	return reply.GetIsSignaled(), err
}

func (e *Engine) signalLocalSession(signal *metapb.SessionSignal) bool {
	e.mutex.Lock()
	target := e.sessions[signal.ProcessId]
	e.mutex.Unlock()
	switch {
	case target == nil || signal.CancelKey != nil && subtle.ConstantTimeCompare(signal.CancelKey, target.cancelKey[:]) != 1:
		return false
	case signal.Terminates:
		target.client.Disconnect()
		target.Cancel(errTerminated)
	default:
		target.Cancel(errCanceledByUser)
	}
	return true
}
