package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/base/wait"
)

// slotCatchUpTimeout is how long an erasure waits for the consumers of the change log.
const slotCatchUpTimeout = time.Minute

// eraseChangeLog releases the change log and meta's history up to timestamp, and invalidates the slots that do not pass it in time.
func (c *Client) eraseChangeLog(ctx context.Context, timestamp uint64, progress Progress) error {
	if c.node.GetClusterVersion() < version.Sale {
		return nil
	}
	for start := time.Now(); time.Since(start) < slotCatchUpTimeout; {
		slots, err := c.listSlots(ctx)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(slots, func(slot *metapb.Slot) bool { return slot.Needs(timestamp) })
		if index < 0 {
			break
		}
		progress.report(fmt.Sprintf("waiting for %s to read the change log", slots[index].Name), 0, 1)
		if err := wait.Sleep(ctx, 10*pollInterval); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, metaTimeout)
	defer cancel()
	return c.meta.TruncateChangeLog(ctx, &metapb.TruncateChangeLogRequest{MinCursor: timestamp, Reason: "'ordex admin erase' has removed unread commits"})
}
