package metaclient

import (
	"context"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/version"
)

// EditSlot returns the slot after the action, which shows whether that was applied.
func (c *Client) EditSlot(ctx context.Context, action metapb.SlotAction, arguments *metapb.Slot) (*metapb.Slot, error) {
	reply := &metapb.Slot{}
	return reply, c.callProto(ctx, metapb.MethodEditSlot, backgroundProbeDelay, &metapb.EditSlotRequest{Action: action, Slot: arguments}, reply)
}

// ListSlots returns the consumers of the change log.
func (c *Client) ListSlots(ctx context.Context) ([]*metapb.Slot, error) {
	reply, err := c.FetchSlotList(ctx)
	return reply.Slots, err
}

// FetchSlotList calls metapb.MethodListSlots.
func (c *Client) FetchSlotList(ctx context.Context) (*metapb.SlotList, error) {
	reply := &metapb.SlotList{}
	if c.node.GetClusterVersion() < version.Sale {
		return reply, nil
	}
	return reply, c.callProto(ctx, metapb.MethodListSlots, backgroundProbeDelay, &metapb.Empty{}, reply)
}

// TruncateChangeLog calls metapb.MethodTruncateChangeLog.
func (c *Client) TruncateChangeLog(ctx context.Context, request *metapb.TruncateChangeLogRequest) error {
	return c.callProto(ctx, metapb.MethodTruncateChangeLog, backgroundProbeDelay, request, &metapb.Empty{})
}

// ReadChangeInterval calls metapb.MethodReadChangeInterval.
func (c *Client) ReadChangeInterval(ctx context.Context, request *metapb.ChangeIntervalRequest) (*metapb.ChangeIntervalReply, error) {
	reply := &metapb.ChangeIntervalReply{}
	return reply, c.callProto(ctx, metapb.MethodReadChangeInterval, backgroundProbeDelay, request, reply)
}

// GetPastState returns the timestamp and the catalog of an earlier state, and the time of meta's leader.
func (c *Client) GetPastState(ctx context.Context, request *metapb.PastStateRequest) (*metapb.PastStateReply, error) {
	reply := &metapb.PastStateReply{}
	return reply, c.callProto(ctx, metapb.MethodGetPastState, queryProbeDelay, request, reply)
}
