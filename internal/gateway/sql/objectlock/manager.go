// Package objectlock is a gateway's part of the locks of tables and sequences.
//
// Queries, writes and nextval take weak locks, which do not conflict with each other. A gateway grants them in its own memory,
// without a call, unless its view announces a conflicting strong lock. Schema changes and LOCK TABLE take strong locks in meta's
// log (meta/objectlock). Meta announces such a request in the feed, and then recalls the weak locks: each gateway applies the
// announcement and reports its holders, until none is left. A holder is recorded before it looks at the view, so it either
// sees the announcement or is reported.
//
// No clock affects safety. Meta stops waiting for a silent gateway, but each commit names the timestamps of its weak locks,
// and is refused if a conflicting lock has been granted since.
package objectlock

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/gateway/kv"
)

// maxListedLockCount bounds the weak locks of one gateway in pg_locks.
const maxListedLockCount = 10_000

// Manager answers meta's recalls for all sessions of a gateway.
type Manager struct {
	client  *kv.Client
	mutex   sync.Mutex
	holders map[*Holder]struct{}
}

// NewManager returns the manager of the gateway of client.
func NewManager(client *kv.Client) *Manager {
	m := &Manager{client: client, holders: map[*Holder]struct{}{}}
	transport.HandleProto(client.Node, metapb.MethodRecall, m.serveRecall)
	return m
}

func (m *Manager) listHolders() []*Holder {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Collect(maps.Keys(m.holders))
}

// serveRecall returns no error, which meta would take for a node without sessions.
func (m *Manager) serveRecall(ctx context.Context, request *metapb.RecallRequest) (*metapb.RecallReply, error) {
	reply := &metapb.RecallReply{IsIncomplete: m.advanceView(ctx, request.Timestamp) != nil}
	switch {
	case reply.IsIncomplete:
	case request.SelectsAll:
		for _, holder := range m.listHolders() {
			locks := holder.describeLocks(isAnyLock)
			reply.Locks = append(reply.Locks, locks[:min(len(locks), maxListedLockCount-len(reply.Locks))]...)
		}
	case request.Lock != nil:
		reply.Locks = m.waitForBlockers(request)
	}
	return reply, nil
}

// advanceView returns when the gateway's latest view is at or after timestamp.
func (m *Manager) advanceView(ctx context.Context, timestamp uint64) (err error) {
	if m.client.Mirror.GetLatestView().Timestamp < timestamp {
		_, err = m.client.RefreshView(ctx)
	}
	return err
}

// waitForBlockers returns one lock of each session that still blocks request.Lock after request.WaitDuration.
func (m *Manager) waitForBlockers(request *metapb.RecallRequest) (blockers []*metapb.WeakLock) {
	listBlockers := func(holder *Holder) []*metapb.WeakLock {
		return holder.describeLocks(func(lock weakLock) bool {
			return lock.timestamp < request.Timestamp && request.Lock.Excludes(holder.getOwnerID(), lock.objectID, lock.mode)
		})
	}
	holders := slices.DeleteFunc(m.listHolders(), func(holder *Holder) bool { return len(listBlockers(holder)) == 0 })
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(request.WaitDuration))
	defer cancel()
	for _, holder := range holders {
		for released := holder.releases.Subscribe(); ctx.Err() == nil && len(listBlockers(holder)) > 0; released = holder.releases.Subscribe() {
			select {
			case <-released:
			case <-ctx.Done():
			}
		}
		if locks := listBlockers(holder); len(locks) > 0 {
			blockers = append(blockers, locks[0])
		}
	}
	return blockers
}
