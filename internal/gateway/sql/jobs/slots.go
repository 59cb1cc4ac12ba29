package jobs

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/changelog"
)

func (m *Manager) putSlot(ctx context.Context, location string, kind metapb.SlotKind, definition proto.Message) error {
	encoded, _ := proto.Marshal(definition) // It has no strings.
	_, err := m.changes.PutSlot(ctx, location, kind, encoded)
	wait.Signal(m.slotAdded)
	return err
}

// RunArchiving runs the continuous backups, or the replay of a standby, that no other gateway runs, until ctx ends.
func (m *Manager) RunArchiving(ctx context.Context) {
	var watchers sync.WaitGroup
	defer watchers.Wait()
	var watchedNames sync.Map
	// A cluster is a standby at most once.
	for exportsLag := false; ctx.Err() == nil; {
		slots, _ := m.changes.ListSlots(ctx)
		for _, slot := range slots {
			if _, isWatched := watchedNames.Load(slot.Name); !isWatched && slot.Kind != metapb.SlotKind_SLOT_KIND_UNSPECIFIED && !slot.IsLogical() {
				watchedNames.Store(slot.Name, nil)
				if slot.Kind == metapb.SlotKind_SLOT_KIND_STANDBY && !exportsLag {
					exportsLag = true
					watchers.Go(func() { m.exportStandbyLag(ctx, slot.Name) })
				}
				watchers.Go(func() {
					defer watchedNames.Delete(slot.Name)
					m.watchSlot(ctx, slot)
				})
			}
		}
		select {
		case <-ctx.Done():
		case <-m.slotAdded:
		case <-time.After(changelog.OwnerTimeout):
		}
	}
}

// watchSlot works on the slot whenever it has no live owner, until it is dropped.
func (m *Manager) watchSlot(ctx context.Context, slot *metapb.Slot) {
	for revision, idleTime := slot.Revision, time.Duration(0); slot != nil; idleTime += changelog.HeartbeatInterval {
		if slot.Revision != revision {
			revision, idleTime = slot.Revision, 0
		}
		delay := changelog.HeartbeatInterval
		if slot.OwnerId == 0 || idleTime >= changelog.OwnerTimeout {
			if err := m.runSlot(ctx, slot); ctx.Err() == nil && !errors.Is(err, changelog.ErrSlotLost) {
				slog.Warn("the use of an archive was interrupted", "location", slot.Name, "error", err)
			}
			// Another gateway may be able to reach the location.
			delay *= 3
		}
		if wait.Sleep(ctx, delay) != nil {
			return
		}
		slot, _ = m.findSlot(ctx, slot.Name)
	}
}

func (m *Manager) runSlot(ctx context.Context, observed *metapb.Slot) error {
	slot, err := m.changes.ClaimSlot(ctx, observed, 0)
	if err != nil {
		return err
	}
	run := m.runArchiver
	if observed.Kind == metapb.SlotKind_SLOT_KIND_STANDBY {
		run = m.runFollower
	}
	if err = run(ctx, slot, observed); errors.Is(err, changelog.ErrSlotInvalid) {
		return errors.Join(err, slot.Restart(ctx))
	}
	// The shutdown of the gateway is no failure of the consumer.
	if ctx.Err() == nil {
		_, _ = slot.Update(ctx, 0, 0, err.Error())
	}
	return err
}

func sendSlotHeartbeats(ctx context.Context, updateSlot func(context.Context) error) error {
	for range wait.Tick(ctx, changelog.HeartbeatInterval) {
		if err := updateSlot(ctx); errors.Is(err, changelog.ErrSlotLost) {
			return err
		}
	}
	return ctx.Err()
}
