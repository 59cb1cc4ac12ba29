package metaclient

import (
	"context"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

// PauseBalancer calls metapb.MethodPauseBalancer.
func (c *Client) PauseBalancer(ctx context.Context) error {
	return c.callProto(ctx, metapb.MethodPauseBalancer, backgroundProbeDelay, &metapb.Empty{}, &metapb.Empty{})
}

// EraseJobFailures calls metapb.MethodEraseJobFailures.
func (c *Client) EraseJobFailures(ctx context.Context, timestamp uint64) (*metapb.ErasureTimestamp, error) {
	reply := &metapb.ErasureTimestamp{}
	return reply, c.callProto(ctx, metapb.MethodEraseJobFailures, backgroundProbeDelay, &metapb.ErasureTimestamp{Timestamp: timestamp}, reply)
}
