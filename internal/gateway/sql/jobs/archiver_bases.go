package jobs

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/backup"
	"ordex.invalid/ordex.git/internal/api/backup/continuous"
	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
)

// A base backup is due after half the retention, or once the log is as large as the last base, and at least minChainBytes.
const minChainBytes = 1 << 30

// The newest base backup and its log are verified after minVerificationInterval, or after verificationPauseFactor times the duration of the last verification.
const (
	minVerificationInterval = time.Minute
	verificationPauseFactor = 100
)

// maintainBases takes base backups and deletes the expired ones, beside the writer of the log, until ctx ends.
func (a *archiver) maintainBases(ctx context.Context) error {
	backoff := wait.NewBackoff(logInterval, time.Minute)
	for {
		err := a.takeNextBase(ctx)
		a.setBaseProblem(err)
		if err == nil {
			backoff.Reset()
		} else if err := backoff.Sleep(ctx); err != nil {
			return err
		}
	}
}

func (a *archiver) setBaseProblem(err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.baseProblem = ""; err != nil {
		a.baseProblem = "cannot take or delete a base backup: " + err.Error()
	}
}

func (a *archiver) getProgress() (latest *continuous.Progress, definition *continuous.Definition) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return proto.CloneOf(a.last.Progress), a.definition
}

// takeNextBase deletes what expires until a base backup is due, and then takes it. A start that fails deletes nothing.
func (a *archiver) takeNextBase(ctx context.Context) error {
	bases, nextNumber, err := a.archive.ListBases(ctx)
	if latest, _ := a.getProgress(); len(bases) > 0 && bases[len(bases)-1].Progress.StreamId == latest.StreamId {
		a.hasBase.Store(true)
		a.baseChainStart.Store(bases[len(bases)-1].Progress.ChainStart)
		err = a.archive.CreateOwner(ctx, a.getClusterID(), latest.StreamId)
	}
	verificationTime := time.Now().Add(minVerificationInterval)
	for first := (*continuous.Base)(nil); err == nil; err = wait.Sleep(ctx, logInterval) {
		latest, definition := a.getProgress()
		if newest := len(bases) - 1; newest >= 0 && bases[newest].Progress.StreamId != latest.StreamId && bases[newest].Progress.LogNumber > latest.LogNumber {
			return a.newTakeoverError()
		}
		if oldest := continuous.FindOldestNeededBase(bases, latest, definition.Retention); oldest != nil && oldest != first && a.hasBase.Load() {
			// A location that forbids deletions must still get its base backups.
			first = oldest
			a.setBaseProblem(a.archive.RemoveBefore(ctx, oldest))
			latest, _ = a.getProgress()
		}
		isDue := isBaseDue(bases, latest, definition)
		if startTime := time.Now(); !isDue && startTime.After(verificationTime) {
			isDue = a.isDamaged(ctx, bases[len(bases)-1], latest.LogNumber)
			verificationTime = time.Now().Add(max(minVerificationInterval, verificationPauseFactor*time.Since(startTime)))
			latest, _ = a.getProgress()
		}
		if isDue {
			return a.takeBase(ctx, &continuous.Base{Number: nextNumber, Progress: latest})
		}
	}
	return err
}

// deleteExpiredFiles is for an archiver that has not started maintainBases. A start that fails deletes nothing.
func (a *archiver) deleteExpiredFiles(ctx context.Context) error {
	bases, _, err := a.archive.ListBases(ctx)
	latest, definition := a.getProgress()
	oldest := continuous.FindOldestNeededBase(bases, latest, definition.Retention)
	if err != nil || oldest == nil || bases[len(bases)-1].Progress.StreamId != latest.StreamId {
		return err
	}
	return a.archive.RemoveBefore(ctx, oldest)
}

// isDamaged reports whether base or its log has a missing or damaged file. An inaccessible location is a problem that the writer of the log reports.
func (a *archiver) isDamaged(ctx context.Context, base *continuous.Base, lastLogNumber uint64) bool {
	damage := a.archive.Verify(ctx, base, lastLogNumber)
	if _, err := continuous.Open(ctx, a.location); err != nil || !continuous.IsDamage(damage) {
		return false
	}
	slog.Error("the archive is damaged, so a new base backup is due", "location", a.location, "error", damage)
	return true
}

func isBaseDue(bases []*continuous.Base, latest *continuous.Progress, definition *continuous.Definition) bool {
	if len(bases) == 0 {
		return true
	}
	newest := bases[len(bases)-1]
	return newest.Progress.ChainStart != latest.ChainStart || latest.ElapsedTime-newest.Progress.ElapsedTime >= definition.Retention/2 ||
		newest.Progress.LogNumber < definition.MinBaseLogNumber && definition.MinBaseLogNumber <= latest.LogNumber ||
		latest.LogBytes >= newest.Progress.LogBytes+max(backup.SumSizes(newest.Export.Manifest.Extents), minChainBytes)
}

// takeBase completes base at the latest timestamp, which is therefore not older than its log file.
func (a *archiver) takeBase(ctx context.Context, base *continuous.Base) error {
	// The snapshot only pins the later timestamp that meta returns together with its time.
	return a.schemas.WithSnapshot(ctx, func(*kv.Reader) error {
		present, err := a.slot.ReadInterval(ctx, math.MaxUint64)
		if err != nil {
			return err
		}
		entries, err := a.slot.ReadCatalog(ctx, present.Through)
		if err != nil {
			return err
		}
		schema, err := ddl.DecodeArchivedCatalog(entries)
		if err != nil {
			return err
		}
		if _, err := a.client.RefreshView(ctx); err != nil {
			return err
		}
		base.Time, base.Counters, base.Catalog = present.EndTime, present.Counters, entries.Encode()
		unmarkNewObjects(base.Catalog)
		base.Progress.ElapsedTime = time.Since(a.originTime).Microseconds()
		description := &bulkpb.Manifest{}
		_, indexIDs, err := describeEntries(schema, description, newCounterReader(base.Counters))
		if err := cmp.Or(err, checkRestoredSize(description)); err != nil {
			return err
		}
		if base.Export, err = a.exportIndexes(ctx, continuous.GetBaseDirectory(base.Number), indexIDs, present.Through); err != nil {
			return err
		}
		return a.archive.WriteBase(ctx, base)
	})
}
