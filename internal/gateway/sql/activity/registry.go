package activity

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/semaphore"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/settings"
	"ordex.invalid/ordex.git/internal/gateway/sql/transaction"
)

const (
	// maxRelayedSessionCount bounds the sessions that a gateway lists for another.
	maxRelayedSessionCount = 1000
	stateIdle              = "idle"
)

var errTerminated = sqlerror.New(pgerrcode.AdminShutdown, "terminating connection due to administrator command")

// Registry has the sessions of this gateway, and reaches those of the others.
type Registry struct {
	client     *kv.Client
	statements statementTable
	// lockListings admits one listing of granted locks, whose memory is reserved only after it has arrived.
	lockListings *semaphore.Weighted

	mutex             sync.Mutex
	sessions          map[int32]*Backend
	lastSessionNumber int32
}

// NewRegistry returns an empty registry that answers the other gateways through client.
func NewRegistry(client *kv.Client) *Registry {
	r := &Registry{client: client, lockListings: semaphore.NewWeighted(1), sessions: map[int32]*Backend{}}
	client.ServeSessions(r.serveSessions)
	client.Go(r.forgetDroppedIndexes)
	return r
}

// Add registers a session under a process ID that is unique in the cluster. The caller must remove it.
func (r *Registry) Add(
	ctx context.Context, connection Connection, role *catalog.Object, clientAddress string, values *settings.Values, state *transaction.Transaction,
) *Backend {
	b := &Backend{ClientAddress: clientAddress, connection: connection, role: role, openTime: time.Now(), settings: values, transaction: state}
	b.sessionContext, b.precedesVersion5 = ctx, r.client.Node.GetClusterVersion() < version.Correctness
	b.ctx, b.cancel = context.WithCancelCause(ctx)
	rand.Read(b.CancelKey[:])
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for b.ProcessID == 0 || r.sessions[b.ProcessID] != nil {
		r.lastSessionNumber = (r.lastSessionNumber + 1) % metapb.ProcessIDsPerGateway
		b.ProcessID = metapb.GetFirstProcessID(r.client.GetGatewayID()) + r.lastSessionNumber
	}
	r.sessions[b.ProcessID] = b
	return b
}

// List returns the sessions of every gateway. warning is empty unless some are missing.
func (r *Registry) List(ctx context.Context) (sessions []*metapb.Session, warning string) {
	sessions, warning = r.fetchSessions(ctx)
	if err := r.setWaitEvents(ctx, sessions); err != nil {
		warning = cmp.Or(warning, "pg_stat_activity lacks the waits for locks: "+err.Error())
	}
	return sessions, warning
}

func (r *Registry) fetchSessions(ctx context.Context) (sessions []*metapb.Session, warning string) {
	others, err := r.client.CallOtherGateways(ctx, &metapb.SessionsRequest{})
	if err != nil {
		warning = "pg_stat_activity lacks the sessions of the other gateways: " + err.Error()
	} else if others.SilentGatewayCount+others.OmittedSessionCount > 0 {
		warning = fmt.Sprintf("pg_stat_activity lacks %d gateways that did not answer, and %d sessions beyond the first %d of each other gateway",
			others.SilentGatewayCount, others.OmittedSessionCount, maxRelayedSessionCount)
	}
	sessions = append(r.describeLocalSessions(), others.GetSessions()...)
	slices.SortFunc(sessions, func(a, b *metapb.Session) int { return cmp.Compare(a.ProcessId, b.ProcessId) })
	return sessions, warning
}

// Remove unregisters a session.
func (r *Registry) Remove(b *Backend) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.sessions, b.ProcessID)
}

func (r *Registry) listSessions() []*Backend {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Values(r.sessions))
}

// CancelAll ends every running statement of this gateway with cause.
func (r *Registry) CancelAll(cause error) {
	for _, s := range r.listSessions() {
		s.Cancel(cause)
	}
}

// serveSessions answers another gateway. If it has too many sessions, it omits idle ones first.
func (r *Registry) serveSessions(request *metapb.SessionsRequest) *metapb.SessionsReply {
	if request.ListsStatements {
		return r.statements.serve(request)
	}
	if request.ListsUsage {
		return &metapb.SessionsReply{Usage: listLocalUsage(request.ResetsUsage)}
	}
	if request.ListsContention {
		reply := &metapb.SessionsReply{}
		r.client.AddContentionTo(reply, request.ResetsContention)
		return reply
	}
	if request.Signal != nil {
		return r.signalLocalSession(request.Signal)
	}
	sessions := r.describeLocalSessions()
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

func (r *Registry) describeLocalSessions() (descriptions []*metapb.Session) {
	for _, s := range r.listSessions() {
		descriptions = append(descriptions, s.describe())
	}
	return descriptions
}

// CancelWithKey serves the protocol's cancel request, which has no reply. Behind a load balancer it may
// be for a session of another gateway.
func (r *Registry) CancelWithKey(ctx context.Context, processID int32, key [CancelKeyBytes]byte) {
	_, _ = r.Signal(ctx, &metapb.SessionSignal{ProcessId: processID, CancelKey: key[:]})
}

// Signal reports whether the session exists, on any gateway.
func (r *Registry) Signal(ctx context.Context, signal *metapb.SessionSignal) (exists bool, err error) {
	var reply *metapb.SessionsReply
	request := &metapb.SessionsRequest{Signal: signal}
	if request.IsFor(r.client.GetGatewayID()) {
		reply = r.signalLocalSession(signal)
	}
	if reply == nil || signal.IsForAnyExporter() && !reply.IsSignaled {
		reply, err = r.client.CallOtherGateways(ctx, request)
	}
	if reply.GetIsDenied() && signal.ExportedTimestamp != 0 {
		return false, transaction.ErrExporterFailed
	} else if reply.GetIsDenied() {
		return false, sqlerror.Newf(pgerrcode.InsufficientPrivilege, "permission denied to cancel or terminate process %d", signal.ProcessId)
	}
	if err == nil && reply.SilentGatewayCount > 0 {
		err = sqlerror.Newf(pgerrcode.SystemError, "the gateway of process %d did not answer", signal.ProcessId)
	}
	return reply.GetIsSignaled(), err
}

func (r *Registry) signalLocalSession(signal *metapb.SessionSignal) *metapb.SessionsReply {
	if signal.IsForAnyExporter() {
		return &metapb.SessionsReply{IsSignaled: slices.ContainsFunc(r.listSessions(), func(b *Backend) bool {
			return b.precedesVersion5 && b.transaction.IsExporting(signal.ExportedTimestamp)
		})}
	}
	r.mutex.Lock()
	target := r.sessions[signal.ProcessId]
	r.mutex.Unlock()
	switch {
	case target == nil || signal.CancelKey != nil && subtle.ConstantTimeCompare(signal.CancelKey, target.CancelKey[:]) != 1:
		return &metapb.SessionsReply{}
	case signal.ExportedTimestamp != 0:
		return &metapb.SessionsReply{IsSignaled: target.transaction.IsExporting(signal.ExportedTimestamp), IsDenied: target.transaction.HasFailedAfterExport(signal.ExportedTimestamp)}
	case len(signal.RoleIds) > 0 && (target.role.Role.IsSuperuser || !slices.Contains(signal.RoleIds, target.role.ID)):
		return &metapb.SessionsReply{IsDenied: true}
	case signal.Terminates:
		target.connection.Disconnect()
		target.Cancel(errTerminated)
	default:
		target.Cancel(errCanceledByUser)
	}
	return &metapb.SessionsReply{IsSignaled: true}
}
