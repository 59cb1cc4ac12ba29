package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

const (
	// catchUpTimeout is how long a request waits for the replica to apply its required position.
	catchUpTimeout = 5 * time.Second
	// A snapshot polls for the resolution of committed intents at intervals between these.
	minResolutionPoll, maxResolutionPoll = 2 * time.Millisecond, 100 * time.Millisecond
)

// openSnapshot returns the state that reference names, once this store's replica has resolved every
// intent that is visible in it. The caller must close it.
func (s *server) openSnapshot(ctx context.Context, reference *storepb.SnapshotRef) (*mvcc.Snapshot, error) {
	waitContext, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	err := s.waitApplied(waitContext, reference.GetGroupId(), replication.Position{Term: reference.GetRequiredTerm(), Index: max(reference.GetRequiredIndex(), 1)})
	for backoff := wait.NewBackoff(minResolutionPoll, maxResolutionPoll); err == nil; {
		var snapshot *mvcc.Snapshot
		var unresolved []*intents.Transaction
		snapshot, unresolved, err = s.engine.GetGroup(reference.GetGroupId()).OpenSnapshotAt(ctx, reference)
		if snapshot != nil {
			return snapshot, nil
		}
		if err == nil {
			err = errors.Join(s.statuses.fetch(ctx, unresolved, reference.Timestamp), backoff.Sleep(ctx))
		}
	}
	return nil, fmt.Errorf("read group %d on store %d: %w", reference.GetGroupId(), s.identity.StoreID, err)
}
