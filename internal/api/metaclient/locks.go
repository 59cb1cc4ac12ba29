package metaclient

import (
	"context"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

// WaitForLock waits in the queue of a key, for about a second at most.
func (c *Client) WaitForLock(ctx context.Context, request *metapb.LockWaitRequest) (*metapb.LockWaitReply, error) {
	reply := &metapb.LockWaitReply{}
	return reply, c.callProto(ctx, metapb.MethodWaitForLock, 3*backgroundProbeDelay, request, reply)
}

// ReleaseLocks tells the lock queues that a running transaction has released locks or stopped waiting.
func (c *Client) ReleaseLocks(ctx context.Context, request *metapb.LockReleaseRequest) error {
	return c.callProto(ctx, metapb.MethodReleaseLocks, urgentProbeDelay, request, &metapb.Empty{})
}

// Retain adds a pin, for a caller that already holds one.
func (s *Snapshot) Retain() { s.pinCount.Add(1) }

// GetLastWrite returns the timestamp of the last commit that used one of the tables, or 0.
func (c *Client) GetLastWrite(ctx context.Context, request *metapb.LastWriteRequest) (uint64, error) {
	reply := &metapb.LastWriteReply{}
	err := c.callProto(ctx, metapb.MethodGetLastWrite, urgentProbeDelay, request, reply)
	return reply.Timestamp, err
}
