package metaclient

import (
	"context"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

// BeginRecovery calls metapb.MethodBeginRecovery.
func (c *Client) BeginRecovery(ctx context.Context, command *metapb.BeginRecoveryCommand) error {
	return c.callProto(ctx, metapb.MethodBeginRecovery, backgroundProbeDelay, command, &metapb.Empty{})
}

// AdvanceRecovery calls metapb.MethodAdvanceRecovery.
func (c *Client) AdvanceRecovery(ctx context.Context, command *metapb.AdvanceRecoveryCommand) error {
	return c.callProto(ctx, metapb.MethodAdvanceRecovery, backgroundProbeDelay, command, &metapb.Empty{})
}
