package kv

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"time"

	"ordex/internal/store/storepb"
)

const (
	// resolveDelay lets the resolutions of a group share one log entry. Until then, a store that meets
	// an intent asks meta.
	resolveDelay = 25 * time.Millisecond
	// maxQueuedResolutions bounds the queue of a group. The group's sweeper resolves what is dropped.
	maxQueuedResolutions = 1 << 14
	resolverDrainTimeout = time.Second
)

// resolver turns the intents of decided transactions into versions, in the background.
type resolver struct {
	client *Client
	mutex  sync.Mutex
	// queues has an entry for each group whose goroutine is running.
	queues map[uint32][]*storepb.Resolution
}

func newResolver(client *Client) *resolver {
	return &resolver{client: client, queues: map[uint32][]*storepb.Resolution{}}
}

func (r *resolver) add(groupIDs iter.Seq[uint32], resolution *storepb.Resolution) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for groupID := range groupIDs {
		queue, isRunning := r.queues[groupID]
		if len(queue) < maxQueuedResolutions {
			r.queues[groupID] = append(queue, resolution)
		}
		if !isRunning {
			r.client.goroutines.Go(func() { r.runGroup(groupID) })
		}
	}
}

func (r *resolver) runGroup(groupID uint32) {
	ctx := r.client.ctx
	for sleep(ctx, resolveDelay) == nil {
		r.mutex.Lock()
		resolutions := r.queues[groupID]
		r.queues[groupID] = nil
		r.mutex.Unlock()
		if err := r.client.resolveIntents(ctx, groupID, resolutions); err != nil && ctx.Err() == nil {
			slog.Warn("leaving intents to the group's sweeper", "group", groupID, "transactions", len(resolutions), "error", err)
		}
		if r.removeIfEmpty(groupID) {
			return
		}
	}
}

func (r *resolver) removeIfEmpty(groupID uint32) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isEmpty := len(r.queues[groupID]) == 0
	if isEmpty {
		delete(r.queues, groupID)
	}
	return isEmpty
}

// drain waits briefly for the queues to empty.
func (r *resolver) drain() {
	for deadline := readClock() + resolverDrainTimeout; readClock() < deadline; time.Sleep(resolveDelay) {
		r.mutex.Lock()
		groupCount := len(r.queues)
		r.mutex.Unlock()
		if groupCount == 0 {
			return
		}
	}
}

// resolveIntents returns once the group holds no intent of the given transactions.
func (c *Client) resolveIntents(ctx context.Context, groupID uint32, resolutions []*storepb.Resolution) error {
	for len(resolutions) > 0 {
		outcome, err := c.callLeader(ctx, groupID, storepb.MethodResolve, &storepb.ResolveRequest{GroupId: groupID, Resolutions: resolutions})
		if err != nil {
			return err
		}
		if outcome.Code != storepb.Code_CODE_OK {
			return fmt.Errorf("group %d refused a resolution with %s: %s", groupID, outcome.Code, outcome.Message)
		}
		resolutions = slices.DeleteFunc(resolutions, func(resolution *storepb.Resolution) bool {
			return !slices.Contains(outcome.Unfinished, resolution.TransactionId)
		})
	}
	return nil
}
