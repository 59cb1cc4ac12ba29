package jobs

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/backup/continuous"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/changelog"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/sequence"
)

const (
	followPollInterval         = logInterval / 10
	concurrentCounterCallCount = 32
)

// StartFollowing makes an empty cluster a standby of the continuous backup at location. It returns once the cluster has all that was archived before.
func (m *Manager) StartFollowing(ctx context.Context, location string) error {
	archive, err := continuous.Open(ctx, location)
	if err != nil {
		return err
	}
	slot, err := m.findSlot(ctx, location)
	if err == nil && slot.GetKind() != metapb.SlotKind_SLOT_KIND_STANDBY {
		err = m.createStandbySlot(ctx, archive, location, slot != nil)
	}
	if err != nil {
		return err
	}
	lastNumber, err := archive.FindLastLogNumber(ctx)
	return m.waitForSlot(ctx, location, func(slot *metapb.Slot) (bool, error) { return slot.Progress >= lastNumber, err })
}

func (m *Manager) createStandbySlot(ctx context.Context, archive *continuous.Archive, location string, isArchiving bool) error {
	unusedID, err := m.client.ReserveCounter(ctx, ddl.IDCounterName, 0)
	if err != nil {
		return err
	}
	if unusedID > 1 || isArchiving {
		return sqlerror.New(pgerrcode.ObjectNotInPrerequisiteState, "a standby needs a new cluster, which has never had a table or another object")
	}
	base, err := archive.FindNewestBase(ctx)
	if err != nil {
		return err
	}
	definition := &continuous.Standby{StreamId: rand.Uint64() | 1, BaseNumber: base.Number, BaseTimestamp: base.Export.Manifest.Timestamp, BaseProgress: base.Progress}
	return m.putSlot(ctx, location, metapb.SlotKind_SLOT_KIND_STANDBY, definition)
}

// follower applies an archive to a standby while it owns the slot. The slot's progress is the number of the last applied log file.
type follower struct {
	*Manager
	slot       changelog.Slot
	location   string
	archive    *continuous.Archive
	definition *continuous.Standby
	// isAtEnd reports that the last applied files ended the archive when they were read.
	isAtEnd bool
	// logNumber exceeds the slot's progress after a file without changes, which needs no commit.
	logNumber atomic.Uint64
	// isHealthy reports that the follower has overcome any earlier problem.
	isHealthy   atomic.Bool
	isPromoting atomic.Bool
}

func (m *Manager) runFollower(ctx context.Context, slot changelog.Slot, observed *metapb.Slot) (err error) {
	f := &follower{Manager: m, slot: slot, location: observed.Name, definition: &continuous.Standby{}}
	if err := proto.Unmarshal(observed.Definition, f.definition); err != nil {
		return err
	}
	if observed.State == metapb.SlotDetached {
		if _, err := m.raiseSuccessionCounter(ctx, f.definition.BaseProgress.GetStreamId(), observed.Progress+2); err != nil {
			return err
		}
		return m.completePromotion(ctx, observed.Name)
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		return sendSlotHeartbeats(ctx, func(ctx context.Context) error { return f.updateSlot(ctx, observed.Problem) })
	})
	tasks.Go(func() (err error) {
		if f.archive, err = continuous.Open(ctx, f.location); err != nil {
			return err
		}
		return f.follow(ctx, observed.Progress)
	})
	return tasks.Wait()
}

func (f *follower) updateSlot(ctx context.Context, problem string) error {
	if f.isHealthy.Load() {
		problem = ""
	}
	stored, err := f.slot.Update(ctx, 0, f.logNumber.Load(), problem)
	f.isPromoting.Store(stored.GetState() == metapb.SlotPromoting)
	return err
}

// follow returns changelog.ErrSlotLost after a promotion.
func (f *follower) follow(ctx context.Context, logNumber uint64) error {
	for checkTime := (time.Time{}); ; {
		nextNumber, err := f.applyNextFiles(ctx, logNumber)
		switch {
		case err != nil:
		case nextNumber > logNumber:
			logNumber, checkTime = nextNumber, time.Now()
			f.logNumber.Store(logNumber)
			// A live primary adds a file while a distant standby applies the previous ones.
			if f.isAtEnd && f.isPromoting.Load() {
				err = f.handleEnd(ctx, logNumber)
			}
		case time.Since(checkTime) > 3*logInterval || f.isPromoting.Load():
			checkTime, err = time.Now(), f.handleEnd(ctx, logNumber)
		default:
			err = wait.Sleep(ctx, followPollInterval)
		}
		if err != nil {
			return err
		}
		f.isHealthy.Store(true)
	}
}

// handleEnd verifies that no file is missing after logNumber. In a promotion, it ends the archive, and completes the promotion at that end.
func (f *follower) handleEnd(ctx context.Context, logNumber uint64) error {
	if err := f.archive.CheckEnd(ctx, logNumber); err != nil || !f.isPromoting.Load() {
		return err
	}
	if isReached, err := f.archive.EndChain(ctx, f.definition, logNumber); !isReached {
		return err
	}
	owner, err := f.archive.ReadOwner(ctx)
	if err != nil {
		return err
	}
	// The primary is fenced even if it has stopped its continuous backup.
	owner.IsReleased = false
	if err := f.archive.TakeOwnership(ctx, owner, f.getClusterID(), f.definition.StreamId); err != nil {
		return err
	}
	return f.completePromotion(ctx, f.location)
}

// completePromotion skips the sequence values that the primary may have issued after the last applied log file, and makes the cluster writable.
func (m *Manager) completePromotion(ctx context.Context, location string) error {
	view, err := m.client.RefreshView(ctx)
	if err != nil {
		return err
	}
	schema, err := ddl.DecodeArchivedCatalog(view.Catalog)
	if err != nil || !view.Catalog.GetSettings().IsStandby {
		return cmp.Or[error](err, changelog.ErrSlotLost)
	}
	if err := sequence.ReserveLostValues(ctx, m.client, schema); err != nil {
		return err
	}
	return cmp.Or[error](m.changes.DropSlot(ctx, location, metapb.SlotKind_SLOT_KIND_STANDBY), changelog.ErrSlotLost)
}
