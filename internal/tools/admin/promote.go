package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	// promotionProblemTimeout is how long a promotion waits for a standby that reports a problem, or nothing.
	promotionProblemTimeout = 15 * time.Second
	// promotionProgressTimeout is how long it waits for any other. A distant one applies no file while it overtakes a live primary.
	promotionProgressTimeout = time.Minute
)

// Promote makes a standby writable. Unless isForced, the standby first applies the rest of its archive, and ends it for the primary.
func (c *Client) Promote(ctx context.Context, isForced bool) error {
	// The first call tells the client the cluster version.
	if _, err := c.getClusterStatus(ctx); err != nil {
		return err
	}
	slots, err := c.listSlots(ctx)
	if len(slots) == 0 || slots[0].Kind != metapb.SlotKind_SLOT_KIND_STANDBY {
		return cmp.Or(err, errors.New("the cluster is not a standby"))
	}
	action := metapb.SlotAction_SLOT_ACTION_PROMOTE
	if isForced {
		action = metapb.SlotAction_SLOT_ACTION_DETACH
	}
	callContext, cancel := context.WithTimeout(ctx, metaTimeout)
	defer cancel()
	_, err = c.meta.EditSlot(callContext, action, slots[0])
	for previous, progressTime, healthyTime := slots[0], time.Now(), time.Now(); err == nil; err = wait.Sleep(ctx, pollInterval) {
		if slots, err = c.listSlots(ctx); len(slots) == 0 || slots[0].Kind != metapb.SlotKind_SLOT_KIND_STANDBY {
			return err
		}
		slot := slots[0]
		if slot.Progress != previous.Progress {
			progressTime, healthyTime = time.Now(), time.Now()
		} else if slot.Revision != previous.Revision && slot.Problem == "" && slot.State != metapb.SlotDetached {
			healthyTime = time.Now()
		}
		previous = slot
		if time.Since(healthyTime) <= promotionProblemTimeout && time.Since(progressTime) <= promotionProgressTimeout {
			continue
		}
		if slot.State == metapb.SlotDetached {
			return fmt.Errorf("no gateway has completed the promotion within %s; the first one that is available will", promotionProblemTimeout)
		}
		return fmt.Errorf("the standby has not reached the end of %s (%s). It is promoted when it does; --force promotes it now, without the rest", slot.Name,
			cmp.Or(slot.Problem, fmt.Sprintf("it has applied no log file for %s; stop the primary if that is running", time.Since(progressTime).Truncate(time.Second))))
	}
	return err
}
