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
	return c.callProto(ctx, metapb.MethodReleaseLocks, queryProbeDelay, request, &metapb.Empty{})
}

// Retain adds a pin, for a caller that already holds one.
func (s *Snapshot) Retain() { s.pinCount.Add(1) }

// GetLastWrite returns the timestamp of the last commit that used one of the tables, or 0.
func (c *Client) GetLastWrite(ctx context.Context, request *metapb.LastWriteRequest) (uint64, error) {
	reply := &metapb.LastWriteReply{}
	err := c.callProto(ctx, metapb.MethodGetLastWrite, queryProbeDelay, request, reply)
	return reply.Timestamp, err
}

// ListLocks returns what the leader knows of locks, without confirming that it is the leader.
func (c *Client) ListLocks(ctx context.Context, request *metapb.LockListRequest) ([]*metapb.LockStatus, error) {
	reply := &metapb.LockListReply{}
	err := c.callProto(ctx, metapb.MethodListLocks, backgroundProbeDelay, request, reply)
	return reply.Locks, err
}

// AddAdvisoryOwner returns the ID of a new owner. A repeated call adds an unused one, which lasts as long as the gateway.
func (c *Client) AddAdvisoryOwner(ctx context.Context, owner *metapb.AdvisoryOwner) (uint64, error) {
	reply := &metapb.AdvisoryVersion{}
	err := c.callProto(ctx, metapb.MethodAddAdvisoryOwner, queryProbeDelay, owner, reply)
	return reply.OwnerId, err
}

// ChangeAdvisoryLocks logs a change.
func (c *Client) ChangeAdvisoryLocks(ctx context.Context, change *metapb.AdvisoryChange) (*metapb.AdvisoryReply, error) {
	reply := &metapb.AdvisoryReply{}
	return reply, c.callProto(ctx, metapb.MethodChangeAdvisoryLocks, queryProbeDelay, change, reply)
}

// RemoveAdvisoryOwner removes an owner with its locks.
func (c *Client) RemoveAdvisoryOwner(ctx context.Context, id uint64) error {
	return c.callProto(ctx, metapb.MethodRemoveAdvisoryOwners, queryProbeDelay, &metapb.AdvisoryOwnerIds{Ids: []uint64{id}}, &metapb.Empty{})
}

// ConfirmStatuses returns statuses that reflect every earlier commit and abort.
func (c *Client) ConfirmStatuses(ctx context.Context, transactions []*metapb.TransactionRef) (*metapb.StatusReply, error) {
	reply := &metapb.StatusReply{}
	return reply, c.callProto(ctx, metapb.MethodConfirmStatuses, queryProbeDelay, &metapb.StatusRequest{Transactions: transactions}, reply)
}

// CheckPreconditions returns the refusal that a commit with preconditions would get for them, or nil. It logs nothing.
func (c *Client) CheckPreconditions(ctx context.Context, preconditions []*metapb.Precondition) (*metapb.CommitResult, error) {
	reply := &metapb.StatusReply{}
	err := c.callProto(ctx, metapb.MethodConfirmStatuses, queryProbeDelay, &metapb.StatusRequest{Preconditions: preconditions}, reply)
	return reply.Refusal, err
}

// WaitForObjectLock waits for the lock of tables or sequences, for a fraction of a second at most unless a gateway is slow.
func (c *Client) WaitForObjectLock(ctx context.Context, request *metapb.ObjectLockWaitRequest) (*metapb.ObjectLockWaitReply, error) {
	reply := &metapb.ObjectLockWaitReply{}
	return reply, c.callProto(ctx, metapb.MethodWaitForObjectLock, backgroundProbeDelay, request, reply)
}

// SyncGateways returns when every gateway that meta hears from has a view at or after timestamp.
func (c *Client) SyncGateways(ctx context.Context, timestamp uint64) error {
	for {
		reply := &metapb.RecallReply{}
		if err := c.callProto(ctx, metapb.MethodSyncGateways, backgroundProbeDelay, &metapb.RecallRequest{Timestamp: timestamp}, reply); err != nil || !reply.IsIncomplete {
			return err
		}
	}
}
