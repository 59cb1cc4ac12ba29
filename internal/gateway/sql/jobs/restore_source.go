package jobs

import (
	"context"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/backup"
	"ordex.invalid/ordex.git/internal/api/backup/continuous"
	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/gateway/bulk"
	"ordex.invalid/ordex.git/internal/gateway/changelog"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
)

const (
	// archiveWaitTimeout is how long a restore waits for a future time, or for the archiver of another cluster.
	archiveWaitTimeout = 5 * logInterval
	// A replay has up to maxReplayWorkerCount workers, in a part of the gateway's query memory.
	maxReplayWorkerCount = 16
	replayMemoryDivisor  = 4
)

// RestoreRequest says what to restore. Its zero fields select all tables of the latest state.
type RestoreRequest struct {
	Location, BackupName string
	// Time selects a state of the continuous backup.
	Time *time.Time
	// NewTableName renames the one table.
	TableName, NewTableName string
}

// restoreSource is a backup, or a state of a continuous one.
type restoreSource struct {
	name     string
	manifest *bulkpb.Manifest
	// getLocation returns the location with the files of an index.
	getLocation func(indexID uint32) string
	archive     *continuous.Archive
	warnings    []string
	// plan is nil for a backup.
	plan *continuous.Plan
	// replayedBytes is the size of the changes that fillIndexes has applied.
	replayedBytes uint64
}

func (m *Manager) openRestoreSource(ctx context.Context, request RestoreRequest) (*restoreSource, error) {
	backups, err := backup.Open(ctx, request.Location)
	if err != nil {
		return nil, err
	}
	archive, err := continuous.Open(ctx, request.Location)
	if err != nil {
		return nil, err
	}
	var plan *continuous.Plan
	var warnings []string
	if request.Time != nil {
		waitError := m.waitUntilArchived(ctx, archive, request.Location, *request.Time)
		plan, err = archive.PlanTime(ctx, request.Time.UnixMicro())
		if sqlerror.HasCode(err, pgerrcode.InvalidParameterValue) && sqlerror.HasCode(waitError, pgerrcode.SystemError) {
			// A retry may find the time.
			err = sqlerror.New(pgerrcode.SystemError, sqlerror.Convert(waitError).Message).WithDetail(sqlerror.Convert(err).Message)
		}
	} else if request.BackupName == "" {
		_, waitError := m.waitUntilRestorable(ctx, request.Location)
		if warnings, err = describeArchiverProblem(waitError); err == nil || sqlerror.HasCode(err, pgerrcode.UndefinedObject) {
			plan, err = planLatestState(ctx, archive, backups)
		}
	}
	if err != nil {
		return nil, err
	}
	source := &restoreSource{getLocation: func(uint32) string { return request.Location }}
	if plan != nil {
		source, err = describePlan(archive, plan)
	} else {
		source.manifest, source.name, err = backups.ReadManifest(ctx, request.BackupName)
	}
	if err != nil {
		return nil, err
	}
	source.archive, source.warnings = archive, warnings
	return source, nil
}

// planLatestState returns nil if the location has no continuous backup, or a backup that is newer.
func planLatestState(ctx context.Context, archive *continuous.Archive, backups *backup.Archive) (*continuous.Plan, error) {
	names, err := backups.ListBackups(ctx)
	if err != nil {
		return nil, err
	}
	var backupTime time.Time
	for _, name := range names {
		if snapshotTime := backup.ParseTime(name); snapshotTime.After(backupTime) {
			backupTime = snapshotTime
		}
	}
	// Without the manifest, the times decide, and the restore of a newer backup reports the error.
	manifest, name, _ := backups.ReadManifest(ctx, "")
	plan, err := archive.PlanLatest(ctx, func(last *continuous.LogFile) bool {
		if base, _ := archive.FindChainBase(ctx, last.Progress); base != nil && base.Export.Manifest.ClusterId == manifest.GetClusterId() {
			// Within a cluster, timestamps are exact whatever the clocks show.
			return max(last.Interval.Through, base.Export.Manifest.Timestamp) <= manifest.GetTimestamp()
		}
		// The name of a backup has whole seconds.
		return time.UnixMicro(last.Interval.EndTime).Before(backupTime.Add(time.Second))
	})
	if manifest != nil && continuous.IsDamage(err) {
		damage := sqlerror.Convert(err)
		err = sqlerror.New(damage.Code, damage.Message).WithHint("The continuous backup is later than the last ordinary backup. Its start has failed, or its files are damaged. " +
			"To restore without its last commits, pass --backup " + name + ", or --at with a time of 'ordex backup list'.")
	}
	return plan, err
}

// waitUntilArchived returns why it could not wait for the cluster's own archiver. It ignores errors of the archive, which the plan reports.
func (m *Manager) waitUntilArchived(ctx context.Context, archive *continuous.Archive, location string, targetTime time.Time) (err error) {
	getLag := func(ctx context.Context) time.Duration {
		last, _ := archive.ReadLastLog(ctx)
		return targetTime.Sub(time.UnixMicro(last.GetInterval().GetEndTime()))
	}
	// The cluster's own archiver reaches every past time, however far it lags.
	if time.Until(targetTime) < archiveWaitTimeout {
		err = m.waitForArchiver(ctx, location, func(_ *metapb.Slot, isCurrent bool) (bool, error) { return isCurrent || getLag(ctx) <= 0, nil })
	}
	ctx, cancel := context.WithTimeout(ctx, archiveWaitTimeout)
	defer cancel()
	for {
		if lag := getLag(ctx); lag <= 0 || lag > archiveStallTimeout || wait.Sleep(ctx, logInterval/10) != nil {
			return err
		}
	}
}

func newCounterReader(counters map[string]uint64) func(*catalog.Sequence) (uint64, error) {
	return func(saved *catalog.Sequence) (uint64, error) { return counters[saved.GetCounterName()], nil }
}

func describePlan(archive *continuous.Archive, plan *continuous.Plan) (*restoreSource, error) {
	schema, err := ddl.DecodeArchivedCatalog(plan.Catalog)
	if err != nil {
		return nil, err
	}
	source := newPlanSource(archive, plan)
	_, _, err = describeEntries(schema, source.manifest, newCounterReader(plan.Counters))
	return source, err
}

// newPlanSource returns a source whose manifest has no descriptors.
func newPlanSource(archive *continuous.Archive, plan *continuous.Plan) *restoreSource {
	manifest := &bulkpb.Manifest{DatabaseSettings: plan.Catalog.GetSettings().Values}
	isAdded := map[*continuous.Export]bool{}
	for _, export := range plan.Exports {
		if isAdded[export] {
			continue
		}
		isAdded[export] = true
		manifest.Extents = append(manifest.Extents, export.Manifest.Extents...)
		for _, start := range export.Manifest.RangeStarts {
			if plan.Exports[encoding.GetIndexID(start)] == export {
				manifest.RangeStarts = append(manifest.RangeStarts, start)
			}
		}
	}
	getLocation := func(indexID uint32) string { return archive.GetLocation(plan.Exports[indexID].Directory) }
	return &restoreSource{name: continuous.FormatTime(plan.Time), manifest: manifest, getLocation: getLocation, plan: plan}
}

// fillIndexes gives the indexes of a restore their entries. newIndexIDs maps the IDs in source to those of the job.
func (m *Manager) fillIndexes(ctx context.Context, running bulk.Job, source *restoreSource, newIndexIDs map[uint32]uint32) error {
	err := running.Restore(ctx, source.getLocation, source.manifest, newIndexIDs)
	if source.plan == nil {
		return err
	}
	if err != nil {
		return source.plan.ExplainExportError(ctx, err)
	}
	workerCount := min(max(int(m.pool.GetLimitBytes())/replayMemoryDivisor/changelog.ApplierWorkerBytes, 1), maxReplayWorkerCount)
	if err := m.pool.Reserve(ctx, workerCount*changelog.ApplierWorkerBytes); err != nil {
		return err
	}
	defer m.pool.Release(workerCount * changelog.ApplierWorkerBytes)
	return changelog.ApplyChanges(ctx, m.client, workerCount, func(ctx context.Context, apply func(storepb.Change)) error {
		return source.plan.VisitChanges(ctx, func(change storepb.Change) {
			if indexID, isRestored := newIndexIDs[encoding.GetIndexID(change.Key)]; isRestored {
				encoding.AppendIndexID(change.Key[:0], indexID)
				apply(change)
				source.replayedBytes += uint64(len(change.Key) + len(change.Value))
			}
		})
	})
}
