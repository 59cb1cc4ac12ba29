package metaclient

import (
	"context"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
)

// WaitForLock waits in the queue of a key, for about a second at most.
func (c *Client) WaitForLock(ctx context.Context, request *metapb.LockWaitRequest) (*metapb.LockWaitReply, error) {
	reply := &metapb.LockWaitReply{}
	return reply, c.callProto(ctx, metapb.MethodWaitForLock, 3*backgroundProbeDelay, request, reply)
}

// ReleaseLocks tells the lock queues that a running transaction has released locks or stopped waiting.
func (c *Client) ReleaseLocks(ctx context.Context, transaction *storepb.Transaction) error {
	return c.callProto(ctx, metapb.MethodReleaseLocks, urgentProbeDelay, transaction, &metapb.Empty{})
}
