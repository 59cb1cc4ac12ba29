package meta

import (
	"cmp"
	"context"
	"math"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ordex.invalid/ordex.git/internal/api/commitclock"
	"ordex.invalid/ordex.git/internal/api/metapb"
)

// slotOwnerTimeout is the time without an update after which the owner of a logical slot counts as dead.
const slotOwnerTimeout = pinTimeout

var slotLagGauge = promauto.NewGaugeVec(prometheus.GaugeOpts{
	Name: "ordex_meta_slot_lag_seconds", Help: "Age of the oldest commit that the consumer of each slot has not confirmed. It is +Inf for an invalid slot.",
}, []string{"slot", "kind"})

// slotMonitor reports the lag of each slot, and releases the logical slots of dead sessions.
type slotMonitor struct {
	leader *leader
	// observations has the revision of each slot, by name.
	observations map[string]slotObservation
}

type slotObservation struct {
	ownerID, revision uint64
	firstSeenAt       time.Time
}

func (m *slotMonitor) checkSlots(ctx context.Context, now time.Time) (err error) {
	observations := map[string]slotObservation{}
	for _, slot := range m.leader.machine.ListSlots() {
		observation, isKnown := m.observations[slot.Name]
		if !isKnown || observation.ownerID != slot.OwnerId || observation.revision != slot.Revision {
			observation = slotObservation{slot.OwnerId, slot.Revision, now}
		}
		observations[slot.Name] = observation
		delete(m.observations, slot.Name)
		if slot.Kind != metapb.SlotKind_SLOT_KIND_STANDBY {
			slotLagGauge.WithLabelValues(slot.Name, strings.ToLower(strings.TrimPrefix(slot.Kind.String(), "SLOT_KIND_"))).Set(m.computeLagSeconds(slot))
		}
		if slot.IsLogical() && slot.OwnerId != 0 && now.Sub(observation.firstSeenAt) > slotOwnerTimeout {
			request := &metapb.EditSlotRequest{Action: metapb.SlotAction_SLOT_ACTION_RELEASE, Slot: slot}
			err = cmp.Or(err, m.leader.propose(ctx, metapb.MethodEditSlot, request, nil))
		}
	}
	for droppedName := range m.observations {
		slotLagGauge.DeletePartialMatch(prometheus.Labels{"slot": droppedName})
	}
	m.observations = observations
	return err
}

func (m *slotMonitor) computeLagSeconds(slot *metapb.Slot) float64 {
	l := m.leader
	if slot.State == metapb.SlotInvalid {
		return math.Inf(1)
	}
	if !slot.Needs(l.machine.GetView().Timestamp) {
		return 0
	}
	currentTime := l.readWallTime()
	commitTime := cmp.Or(commitclock.FindCommitTime(l.machine.ListClockChunks(), slot.Cursor+1), currentTime)
	return max(time.UnixMicro(currentTime).Sub(time.UnixMicro(commitTime)).Seconds(), 0)
}
