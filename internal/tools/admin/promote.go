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

// promotionProblemTimeout is how long a promotion waits for a standby that cannot read its archive.
const promotionProblemTimeout = 15 * time.Second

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
	for progress, progressTime := slots[0].Progress, time.Now(); err == nil; err = wait.Sleep(ctx, pollInterval) {
		if slots, err = c.listSlots(ctx); len(slots) == 0 || slots[0].Kind != metapb.SlotKind_SLOT_KIND_STANDBY {
			return err
		}
		if slots[0].Progress != progress {
			progress, progressTime = slots[0].Progress, time.Now()
		} else if time.Since(progressTime) > promotionProblemTimeout {
			if slots[0].State == metapb.SlotDetached {
				return fmt.Errorf("no gateway has completed the promotion within %s; the first one that is available will", promotionProblemTimeout)
			}
			return fmt.Errorf("the standby has not reached the end of %s (%s). It is promoted when it does; --force promotes it now, without the rest",
				slots[0].Name, cmp.Or(slots[0].Problem, "it has applied no log file for "+promotionProblemTimeout.String()))
		}
	}
	return err
}
