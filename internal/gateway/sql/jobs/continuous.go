package jobs

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgerrcode"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/backup"
	"ordex.invalid/ordex.git/internal/api/backup/continuous"
	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/wait"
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
	definition, isNew, err := m.loadArchiveDefinition(ctx, archive, location)
	if err != nil {
		return BackupSummary{}, err
	}
	definition.Retention = retention.Microseconds()
	var base *continuous.Base
	if err = m.putSlot(ctx, location, metapb.SlotKind_SLOT_KIND_ARCHIVE, definition); err == nil {
		base, err = m.waitForBase(ctx, archive, location, definition.StreamId)
	}
	if err != nil {
		if isNew {
			_ = m.changes.DropSlot(context.WithoutCancel(ctx), location, metapb.SlotKind_SLOT_KIND_ARCHIVE) // Otherwise the cluster's status shows it.
		}
		return BackupSummary{}, err
	}
	tableCount := len(new(feed.Catalog).Edit(base.Catalog).ListTables())
	return BackupSummary{Name: continuous.FormatTime(base.Time), TableCount: tableCount, ByteCount: backup.SumSizes(base.Export.Manifest.Extents)}, nil
}

// loadArchiveDefinition returns the definition of the location's slot, or one that continues after any earlier writer.
func (m *Manager) loadArchiveDefinition(ctx context.Context, archive *continuous.Archive, location string) (_ *continuous.Definition, isNew bool, err error) {
	definition := &continuous.Definition{}
	if slot, err := m.findSlot(ctx, location); slot != nil || err != nil {
		return definition, false, cmp.Or(err, proto.Unmarshal(slot.GetDefinition(), definition))
	}
	earlierNumber, err := archive.FindLastLogNumber(ctx)
	if err == nil && earlierNumber > 0 {
		err = wait.Sleep(ctx, 3*logInterval)
	}
	if err != nil {
		return nil, false, err
	}
	// An archiver that was just stopped may still write one file.
	lastNumber, err := archive.FindLastLogNumber(ctx)
	if err == nil && lastNumber > earlierNumber+1 {
		err = sqlerror.Newf(pgerrcode.ObjectInUse, "another cluster is archiving to %s", location).WithHint("Run ordex backup stop there, or choose another location.")
	}
	return &continuous.Definition{StreamId: rand.Uint64(), FirstLogNumber: lastNumber + 1}, true, err
}

func (m *Manager) waitForBase(ctx context.Context, archive *continuous.Archive, location string, streamID uint64) (newest *continuous.Base, err error) {
	err = m.waitForSlot(ctx, location, func(slot *metapb.Slot) (bool, error) {
		bases, _, err := archive.ListBases(ctx)
		if len(bases) == 0 || slot.Problem != "" {
			return false, err
		}
		newest = bases[len(bases)-1]
		last, _ := archive.ReadLog(ctx, slot.Progress)
		return newest.Progress.StreamId == streamID && newest.Progress.ChainStart == last.GetProgress().GetChainStart(), nil
	})
	return newest, err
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
			return sqlerror.Newf(pgerrcode.SystemError, "cannot use the archive %s: %s", location, slot.Problem)
		}
		if err := backoff.Sleep(ctx); err != nil {
			return err
		}
	}
}

// waitForArchiver returns once the archive has the commits and the time of this call, or isDone.
func (m *Manager) waitForArchiver(ctx context.Context, location string, isDone func() bool) error {
	view, err := m.client.RefreshView(ctx)
	if err != nil {
		return err
	}
	var first *metapb.Slot
	return m.waitForSlot(ctx, location, func(slot *metapb.Slot) (bool, error) {
		// The time of the next file may be from before this call.
		first = cmp.Or(first, slot)
		return slot.Cursor >= view.Timestamp && slot.Progress > first.Progress+1 || isDone(), nil
	})
}

// StopArchiving ends a continuous backup once it has all earlier commits. If it cannot get them, it ends with a warning.
func (m *Manager) StopArchiving(ctx context.Context, location string) (warning string, err error) {
	err = m.waitForArchiver(ctx, location, func() bool { return false })
	if sqlerror.HasCode(err, pgerrcode.SystemError) {
		warning = "the archive lacks the last commits: " + sqlerror.Convert(err).Message
	} else if err != nil {
		return "", err
	}
	return warning, m.changes.DropSlot(ctx, location, metapb.SlotKind_SLOT_KIND_ARCHIVE)
}
