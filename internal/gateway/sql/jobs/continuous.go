package jobs

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/backup"
	"ordex.invalid/ordex.git/internal/api/backup/continuous"
	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv"
)

const (
	// archiveProblemTimeout is how long a command waits for an archiver that reports a problem.
	archiveProblemTimeout = 15 * time.Second
)

func (m *Manager) findSlot(ctx context.Context, location string) (*metapb.Slot, error) {
	slots, err := m.changes.ListSlots(ctx)
	for _, slot := range slots {
		if slot.Name == location {
			return slot, nil
		}
	}
	return nil, err
}

// StartArchiving starts a continuous backup to an initialized location, or changes its retention. It returns when a base backup is complete.
func (m *Manager) StartArchiving(ctx context.Context, location string, retention time.Duration) (BackupSummary, error) {
	if retention < logInterval {
		return BackupSummary{}, sqlerror.Newf(pgerrcode.InvalidParameterValue, "the retention is %s, expected at least %s", retention, logInterval)
	}
	archive, err := continuous.Open(ctx, location)
	if err != nil {
		return BackupSummary{}, err
	}
	locks, err := m.lockLocation(ctx, location)
	if err != nil {
		return BackupSummary{}, err
	}
	defer locks.Close()
	definition, isNew, err := m.loadArchiveDefinition(ctx, archive, location)
	if err := cmp.Or(err, locks.CheckNotLost(ctx)); err != nil {
		return BackupSummary{}, err
	}
	definition.Retention = retention.Microseconds()
	var base *continuous.Base
	if err = m.putSlot(ctx, location, metapb.SlotKind_SLOT_KIND_ARCHIVE, definition); err == nil {
		base, err = m.waitUntilRestorable(ctx, location)
	}
	if err == nil && !isNew {
		err = m.verifyArchive(ctx, location, base)
	}
	if err == nil {
		err = m.confirmOwnership(ctx, archive, definition.StreamId)
	}
	if err != nil {
		if isNew {
			_ = m.dropArchiveSlot(context.WithoutCancel(ctx), location, locks) // Otherwise the cluster's status shows it.
		}
		return BackupSummary{}, err
	}
	tableCount := len(slices.DeleteFunc(new(feed.Catalog).Edit(base.Catalog).ListTables(), isArchivedObject))
	return BackupSummary{Name: continuous.FormatTime(base.Time), TableCount: tableCount, ByteCount: backup.SumSizes(base.Export.Manifest.Extents)}, nil
}

// loadArchiveDefinition returns the definition of the location's slot, or one that continues after any earlier writer.
func (m *Manager) loadArchiveDefinition(ctx context.Context, archive *continuous.Archive, location string) (_ *continuous.Definition, isNew bool, err error) {
	definition := &continuous.Definition{}
	if slot, err := m.findSlot(ctx, location); slot != nil || err != nil {
		return definition, false, cmp.Or(err, proto.Unmarshal(slot.GetDefinition(), definition))
	}
	backups, err := backup.Open(ctx, location)
	if err == nil {
		err = backups.CheckExclusiveCreation(ctx)
	}
	if err != nil {
		return nil, false, err
	}
	definition.StreamId = rand.Uint64()
	definition.FirstLogNumber, err = m.takeArchive(ctx, archive, definition.StreamId)
	return definition, true, err
}

// dropArchiveSlot fails if the lock of the location is lost, since another command may then have confirmed the slot.
func (m *Manager) dropArchiveSlot(ctx context.Context, location string, locks *kv.AdvisoryLocks) error {
	err := locks.CheckNotLost(ctx)
	if err == nil {
		err = m.changes.DropSlot(ctx, location, metapb.SlotKind_SLOT_KIND_ARCHIVE)
	}
	if err == nil {
		m.releaseArchive(ctx, location)
	}
	return err
}

func newNoArchiveError(location string) error {
	return sqlerror.Newf(pgerrcode.UndefinedObject, "the cluster has no continuous backup to %s", location).WithHint("ordex admin status lists the locations.")
}

// waitForSlot polls isDone, until the slot is dropped or has had a problem for archiveProblemTimeout.
func (m *Manager) waitForSlot(ctx context.Context, location string, isDone func(*metapb.Slot) (bool, error)) error {
	backoff, healthyTime := wait.NewBackoff(100*time.Millisecond, logInterval/2), time.Now()
	for {
		slot, err := m.findSlot(ctx, location)
		if slot == nil {
			return cmp.Or(err, newNoArchiveError(location))
		}
		if done, err := isDone(slot); done || err != nil {
			return err
		}
		if slot.Problem == "" {
			healthyTime = time.Now()
		} else if time.Since(healthyTime) > archiveProblemTimeout {
			return newArchiveProblemError(location, slot.Problem)
		}
		if err := backoff.Sleep(ctx); err != nil {
			return err
		}
	}
}

// waitForArchiver is waitForSlot for the slot of a continuous backup. isCurrent reports that the archiver has passed the commits and the time of this call.
func (m *Manager) waitForArchiver(ctx context.Context, location string, isDone func(slot *metapb.Slot, isCurrent bool) (bool, error)) error {
	view, err := m.client.RefreshView(ctx)
	if err != nil {
		return err
	}
	var first *metapb.Slot
	return m.waitForSlot(ctx, location, func(slot *metapb.Slot) (bool, error) {
		if slot.Kind != metapb.SlotKind_SLOT_KIND_ARCHIVE {
			return false, newNoArchiveError(location)
		}
		// The time of the next file may be from before this call.
		first = cmp.Or(first, slot)
		return isDone(slot, slot.Cursor >= view.Timestamp && slot.Progress > first.Progress+1)
	})
}

// waitUntilRestorable returns once a base backup and its log have all commits before this call. It returns that base, and verifies no file.
// If the archive cannot get them, the error has the code SystemError.
func (m *Manager) waitUntilRestorable(ctx context.Context, location string) (base *continuous.Base, err error) {
	view, err := m.client.RefreshView(ctx)
	if err != nil {
		return nil, err
	}
	readableTime := time.Now()
	err = m.waitForArchiver(ctx, location, func(slot *metapb.Slot, isCurrent bool) (_ bool, err error) {
		if isCurrent {
			readContext, cancel := context.WithTimeout(ctx, archiveProblemTimeout)
			defer cancel()
			base, err = findRestorableBase(readContext, slot, view.Timestamp)
		}
		if err == nil {
			readableTime = time.Now()
		} else if ctx.Err() == nil && time.Since(readableTime) > archiveProblemTimeout {
			return false, newArchiveProblemError(location, err.Error())
		}
		return base != nil, nil
	})
	return base, err
}

// findRestorableBase returns the base backup that the last log file of slot continues, or nil if that base is in progress or that file ends before timestamp.
func findRestorableBase(ctx context.Context, slot *metapb.Slot, timestamp uint64) (*continuous.Base, error) {
	definition := &continuous.Definition{}
	archive, err := continuous.Open(ctx, slot.Name)
	if err := cmp.Or(err, proto.Unmarshal(slot.Definition, definition)); err != nil {
		return nil, err
	}
	// The cursor proves nothing, since it skips the commits of a gap.
	last, err := archive.ReadLog(ctx, slot.Progress)
	if err != nil || last.Progress.StreamId != definition.StreamId || last.PrecedesFirstBase || last.AwaitsBase || last.Interval.Through < timestamp {
		return nil, err
	}
	base, err := archive.FindChainBase(ctx, last.Progress)
	if base == nil {
		return nil, cmp.Or(err, fmt.Errorf("log file %d has no complete and intact base backup", slot.Progress))
	}
	if base.Progress.LogNumber < definition.MinBaseLogNumber {
		return nil, nil
	}
	return base, nil
}

// verifyArchive reads the files from which base restores the latest state. If one is damaged, it waits for a new base backup, and
// still fails with the code SystemError, since the times before that are lost. The caller holds the lock of the location.
func (m *Manager) verifyArchive(ctx context.Context, location string, base *continuous.Base) error {
	slot, err := m.findSlot(ctx, location)
	if slot == nil {
		return cmp.Or(err, newNoArchiveError(location))
	}
	archive, damage := continuous.Open(ctx, location)
	if damage == nil {
		damage = verifyUnlessReplaced(ctx, archive, base, slot.Progress)
	}
	if damage == nil || ctx.Err() != nil {
		return context.Cause(ctx)
	}
	problem := sqlerror.Convert(damage).Message
	if !continuous.IsDamage(damage) || m.client.Node.GetClusterVersion() < version.Correctness {
		return newArchiveProblemError(location, problem)
	}
	definition := &continuous.Definition{}
	err = proto.Unmarshal(slot.Definition, definition)
	if definition.MinBaseLogNumber = slot.Progress + 1; err == nil {
		err = m.putSlot(ctx, location, metapb.SlotKind_SLOT_KIND_ARCHIVE, definition)
	}
	if err == nil {
		base, err = m.waitUntilRestorable(ctx, location)
	}
	if err != nil {
		return err
	}
	return sqlerror.Newf(pgerrcode.SystemError, "%s; a new base backup has the times from %s on", problem, continuous.FormatTime(base.Time))
}

// verifyUnlessReplaced ignores the files that have expired during the call, because a later base backup has replaced base.
func verifyUnlessReplaced(ctx context.Context, archive *continuous.Archive, base *continuous.Base, lastLogNumber uint64) error {
	damage := archive.Verify(ctx, base, lastLogNumber)
	if continuous.IsDamage(damage) {
		if bases, _, _ := archive.ListBases(ctx); len(bases) > 0 && bases[0].Number > base.Number && bases[0].Progress.StreamId == base.Progress.StreamId {
			return nil
		}
	}
	return damage
}

func newArchiveProblemError(location, problem string) error {
	return sqlerror.Newf(pgerrcode.SystemError, "cannot use the archive %s: %s", location, problem)
}

// describeArchiverProblem turns an error of newArchiveProblemError into a warning, and returns any other.
func describeArchiverProblem(err error) (warnings []string, _ error) {
	if sqlerror.HasCode(err, pgerrcode.SystemError) {
		return []string{"the archive lacks the last commits: " + sqlerror.Convert(err).Message}, nil
	}
	return nil, err
}

// StopArchiving ends a continuous backup once all earlier commits are restorable. If it cannot archive them or finds a damaged file, it ends with a warning.
func (m *Manager) StopArchiving(ctx context.Context, location string) (warnings []string, err error) {
	locks, err := m.lockLocation(ctx, location)
	if err != nil {
		return nil, err
	}
	defer locks.Close()
	base, err := m.waitUntilRestorable(ctx, location)
	if warnings, err = describeArchiverProblem(err); base != nil {
		err = m.verifyArchive(ctx, location, base)
	}
	if sqlerror.HasCode(err, pgerrcode.SystemError) {
		warnings = []string{sqlerror.Convert(err).Message}
	} else if err != nil {
		return nil, err
	}
	return warnings, m.dropArchiveSlot(ctx, location, locks)
}
