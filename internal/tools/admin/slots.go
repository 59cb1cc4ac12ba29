package admin

import (
	"context"
	"fmt"
	"io"
	"strings"

	"ordex.invalid/ordex.git/internal/api/metapb"
)

// SlotStatus describes a consumer of the change log.
type SlotStatus struct {
	// Name is that of a replication slot, or the location of a continuous backup.
	Name string `json:"name"`
	// State is starting, active or invalid, or in a standby following, promoting or detached.
	State string `json:"state"`
	// The consumer has the commits up to Timestamp, which is 0 in a standby.
	Timestamp uint64 `json:"timestamp"`
	Problem   string `json:"problem,omitempty"`
}

func (c *Client) listSlots(ctx context.Context) ([]*metapb.Slot, error) {
	ctx, cancel := context.WithTimeout(ctx, metaTimeout)
	defer cancel()
	return c.meta.ListSlots(ctx)
}

func (s *Status) addSlots(slots []*metapb.Slot) {
	s.Slots = []SlotStatus{}
	for _, slot := range slots {
		if slot.Kind == metapb.SlotKind_SLOT_KIND_STANDBY {
			slot.Cursor = 0
		}
		s.Slots = append(s.Slots, SlotStatus{slot.Name, strings.ToLower(strings.TrimPrefix(slot.State.String(), "SLOT_STATE_")), slot.Cursor, slot.Problem})
		if slot.Problem != "" && slot.IsLogical() {
			s.Warnings = append(s.Warnings, fmt.Sprintf("the replication slot %s is invalid: %s", slot.Name, slot.Problem))
		} else if slot.Problem != "" {
			s.Warnings = append(s.Warnings, fmt.Sprintf("the archive %s has a problem: %s", slot.Name, slot.Problem))
		}
	}
}

func (s *Status) writeSlots(w io.Writer) {
	if len(s.Slots) > 0 {
		fmt.Fprintln(w, "\nARCHIVE OR SLOT\tSTATE\tTIMESTAMPS BEHIND")
	}
	for _, slot := range s.Slots {
		lag := "-"
		if slot.Timestamp != 0 {
			lag = fmt.Sprint(s.Timestamp - min(s.Timestamp, slot.Timestamp))
		}
		fmt.Fprintf(w, "%s\t%s\t%s\n", slot.Name, slot.State, lag)
	}
}
