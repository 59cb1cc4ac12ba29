package jobs

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/backup"
	"ordex.invalid/ordex.git/internal/api/backup/continuous"
	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/commitclock"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/bulk"
	"ordex.invalid/ordex.git/internal/gateway/changelog"
)

const (
	// logInterval is the time between two log files, and so about what the loss of the cluster costs.
	logInterval = time.Second
	// archiveStallTimeout is the time without a log file that counts as a problem.
	archiveStallTimeout = 10 * time.Second
)

var archiveLag = promauto.NewGaugeVec(prometheus.GaugeOpts{
	Name: "ordex_backup_lag_seconds", Help: "Age of the last archived time, for each continuous backup that the gateway runs.",
}, []string{"location"})

// archiver runs a continuous backup while it owns its slot. The slot's progress is the number of its last log file.
type archiver struct {
	*Manager
	slot     changelog.Slot
	location string
	archive  *continuous.Archive
	// The archive's elapsed time was 0 at originTime, on the monotonic clock.
	originTime time.Time
	// counters and knownIndexIDs are what the previous log files of this archiver have.
	counters      map[string]uint64
	knownIndexIDs map[uint32]bool

	// hasBase reports that the stream has had a base backup.
	hasBase atomic.Bool
	// isReading reports that no owner of the slot has failed since the last log file. One whose gateway has stopped has not failed.
	isReading atomic.Bool
	// baseChainStart identifies the chain of the newest base backup, or is 0.
	baseChainStart atomic.Uint64

	mutex      sync.Mutex
	definition *continuous.Definition
	// last is the previous log file, without records. Its interval is nil if the next starts a chain.
	last *continuous.LogFile
	// progressTime is when last was written, or when the archiver started.
	progressTime            time.Time
	logProblem, baseProblem string
}

func (m *Manager) runArchiver(ctx context.Context, slot changelog.Slot, observed *metapb.Slot) error {
	a := &archiver{
		Manager: m, slot: slot, location: observed.Name, knownIndexIDs: map[uint32]bool{},
		definition: &continuous.Definition{}, progressTime: time.Now(), logProblem: observed.Problem,
	}
	if err := proto.Unmarshal(observed.Definition, a.definition); err != nil {
		return err
	}
	a.isReading.Store(observed.IsReading)
	defer archiveLag.DeleteLabelValues(a.location)
	tasks, taskContext := errgroup.WithContext(ctx)
	definition := a.definition
	tasks.Go(func() error { return sendSlotHeartbeats(taskContext, a.updateSlot) })
	tasks.Go(func() error {
		err := a.resume(taskContext, definition, max(observed.Progress, definition.FirstLogNumber-1))
		for isFirst := true; err == nil; isFirst = false {
			startTime := time.Now()
			if err = a.writeLogUntilCurrent(taskContext); err == nil && isFirst {
				tasks.Go(func() error { return a.maintainBases(taskContext) })
			} else if isFirst && !sqlerror.HasCode(err, pgerrcode.ObjectInUse) {
				// The location may be full. The log's error is the one to report.
				_ = a.deleteExpiredFiles(taskContext)
			}
			if err == nil {
				err = wait.Sleep(taskContext, logInterval-time.Since(startTime))
			}
		}
		return err
	})
	return tasks.Wait()
}

func (a *archiver) updateSlot(ctx context.Context) error {
	a.mutex.Lock()
	last, problem := a.last, cmp.Or(a.logProblem, a.baseProblem)
	if problem == "" && time.Since(a.progressTime) > archiveStallTimeout {
		problem = fmt.Sprintf("no log file has been completed for %s", time.Since(a.progressTime).Round(time.Second))
	}
	a.mutex.Unlock()
	if last.GetInterval() != nil {
		archiveLag.WithLabelValues(a.location).Set(time.Since(time.UnixMicro(last.Interval.EndTime)).Seconds())
	}
	stored, err := a.slot.UpdateReader(ctx, last.GetInterval().GetThrough(), last.GetProgress().GetLogNumber(), problem, a.isReading.Load())
	definition := &continuous.Definition{}
	if err := cmp.Or(err, proto.Unmarshal(stored.GetDefinition(), definition)); err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.definition = definition
	return nil
}

func (a *archiver) newTakeoverError() error {
	return sqlerror.New(pgerrcode.ObjectInUse, "another cluster has taken over the location: run 'ordex backup stop'")
}

// resume continues after the log file with ownNumber. An earlier owner of the slot may have written one more,
// or any number whose progress meta has lost. The recovery has invalidated the slot, so a new chain follows those.
func (a *archiver) resume(ctx context.Context, definition *continuous.Definition, ownNumber uint64) (err error) {
	if a.archive, err = continuous.Open(ctx, a.location); err != nil {
		return err
	}
	lastNumber, err := a.archive.FindLastLogNumber(ctx)
	if err == nil && lastNumber > ownNumber {
		if isProgressLost, err := a.endsBeforeRecovery(ctx, definition.StreamId, lastNumber); isProgressLost {
			ownNumber = lastNumber
		} else if err != nil && !continuous.IsDamage(err) {
			return err
		}
	}
	if err != nil || lastNumber > ownNumber+1 {
		return cmp.Or(err, a.newTakeoverError())
	}
	if next, _ := a.archive.ReadLog(ctx, ownNumber+1); next != nil && next.Progress.StreamId != definition.StreamId {
		return a.newTakeoverError()
	}
	last, err := a.archive.ReadLog(ctx, ownNumber)
	if continuous.IsDamage(err) {
		var bases []*continuous.Base
		last = &continuous.LogFile{Progress: &continuous.Progress{}}
		if bases, _, err = a.archive.ListBases(ctx); len(bases) > 0 {
			last.Progress = bases[len(bases)-1].Progress
		}
	}
	if err != nil {
		return err
	}
	if last.Progress.StreamId != definition.StreamId {
		last.Interval = nil
	} else {
		a.hasBase.Store(!last.PrecedesFirstBase)
	}
	last.Progress.LogNumber, last.Progress.StreamId = ownNumber, definition.StreamId
	a.originTime = time.Now().Add(-time.Duration(last.Progress.ElapsedTime) * time.Microsecond)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.last = last
	return nil
}

// writeLogUntilCurrent writes one log file, or several if a backlog exceeds an interval.
func (a *archiver) writeLogUntilCurrent(ctx context.Context) error {
	for latestTimestamp := a.client.Mirror.GetLatestView().Timestamp; ; {
		file, err := a.writeLogFile(ctx)
		if err != nil {
			return err
		}
		a.mutex.Lock()
		a.last, a.progressTime, a.logProblem = &continuous.LogFile{Progress: file.Progress, Interval: file.Interval}, time.Now(), ""
		a.mutex.Unlock()
		a.isReading.Store(true)
		if err := a.updateSlot(ctx); err != nil || file.Interval.Through >= latestTimestamp {
			return err
		}
	}
}

// writeLogFile returns the file that follows a.last, which an earlier owner of the slot may have written.
func (a *archiver) writeLogFile(ctx context.Context) (*continuous.LogFile, error) {
	interval, err := a.slot.ReadInterval(ctx, a.last.Interval.GetThrough())
	if err != nil {
		return nil, err
	}
	progress := proto.CloneOf(a.last.Progress)
	progress.LogNumber++
	progress.ElapsedTime = time.Since(a.originTime).Microseconds()
	if interval.After != a.last.Interval.GetThrough() {
		progress.ChainStart = progress.LogNumber
	}
	// Below that version, the samples of a steady clock are not in order.
	if a.client.Node.GetClusterVersion() >= version.Correctness {
		progress.RecordClock(interval)
	}
	writer := a.archive.NewLogWriter(ctx, &continuous.LogFile{
		Progress: progress, Interval: interval, PrecedesFirstBase: !a.hasBase.Load(), AwaitsBase: a.baseChainStart.Load() != progress.ChainStart,
	})
	steps, stepContext := errgroup.WithContext(ctx)
	steps.Go(func() error { return a.slot.ReadChanges(stepContext, interval, writer.AddRecord) })
	steps.Go(func() error { return a.exportNewIndexes(stepContext, writer) })
	if progress.ChainStart != progress.LogNumber {
		steps.Go(func() error { return a.archive.CheckLogExists(stepContext, a.last.Progress.LogNumber) })
		steps.Go(func() error { return a.checkNoPromotion(stepContext, a.last.Progress) })
	}
	if err := steps.Wait(); err != nil {
		return nil, err
	}
	for _, edit := range interval.CatalogEdits {
		unmarkNewObjects(edit)
	}
	previousCounters := a.counters
	a.counters, interval.GroupIds, interval.Publications = maps.Clone(interval.Counters), nil, nil
	maps.DeleteFunc(interval.Counters, func(name string, value uint64) bool { return previousCounters[name] == value })
	if isCreated, err := writer.Commit(ctx); isCreated || err != nil {
		return writer.File, err
	}
	a.counters, a.knownIndexIDs = nil, map[uint32]bool{}
	existing, err := a.archive.ReadLog(ctx, progress.LogNumber)
	if err == nil && existing.Progress.StreamId != progress.StreamId {
		err = a.newTakeoverError()
	}
	if err == nil {
		err = a.checkOwnHistory(ctx, existing)
	}
	return existing, err
}

// checkNoPromotion leaves the next log file of the chain of progress to a standby that has asked for it.
func (a *archiver) checkNoPromotion(ctx context.Context, progress *continuous.Progress) error {
	isAnnounced, err := a.archive.IsPromotionAnnounced(ctx, progress)
	if isAnnounced {
		return a.newTakeoverError()
	}
	return err
}

// checkOwnHistory fails unless the cluster had the last commit of file when that was written. After a return of all its disks to
// an earlier state, it assigns those timestamps again, and later.
func (a *archiver) checkOwnHistory(ctx context.Context, file *continuous.LogFile) error {
	through := file.Interval.Through
	maxCommitTime := max(file.Interval.EndTime, commitclock.FindCommitTime(file.Interval.Clock, through))
	for after := file.Interval.After; after < through; {
		own, err := a.slot.ReadInterval(ctx, after)
		if err != nil {
			return err
		}
		view, err := a.client.RefreshView(ctx)
		if err != nil {
			return err
		}
		// Only the interval that reaches the commit has all its samples.
		if own.Through <= after || own.Through >= through && commitclock.IsCommittedAfter(own.Clock, view.Timestamp, through, maxCommitTime) {
			return sqlerror.Newf(pgerrcode.ObjectInUse, "log file %d has commits that the cluster lacks, so its disks have returned to an earlier state: run 'ordex backup stop'",
				file.Progress.LogNumber)
		}
		after = own.Through
	}
	return nil
}

// exportNewIndexes adds the ranges of the indexes that the interval of writer creates, and the entries of those that it publishes.
func (a *archiver) exportNewIndexes(ctx context.Context, writer *continuous.LogWriter) error {
	file, created := writer.File, &continuous.Export{Manifest: &bulkpb.Manifest{}}
	if len(file.Interval.CatalogEdits) == 0 {
		return nil
	}
	if _, err := a.client.RefreshView(ctx); err != nil {
		return err
	}
	for _, publication := range file.Interval.Publications {
		export, err := a.exportIndexes(ctx, writer.GetExportDirectory(publication.Timestamp), publication.IndexIds, publication.Timestamp)
		if err != nil {
			return err
		}
		file.Exports = append(file.Exports, export)
	}
	for _, edit := range file.Interval.CatalogEdits {
		for _, table := range edit.Tables {
			for _, index := range table.Indexes {
				if !a.knownIndexIDs[index.Id] {
					a.knownIndexIDs[index.Id] = true
					created.IndexIds = append(created.IndexIds, index.Id)
					created.Manifest.RangeStarts = append(created.Manifest.RangeStarts, a.client.ListRangeStarts(index.Id)...)
				}
			}
		}
	}
	file.Exports = append(file.Exports, created)
	return nil
}

// exportIndexes has the stores write indexes at a pinned timestamp to a directory of the archive.
func (a *archiver) exportIndexes(ctx context.Context, directory string, indexIDs []uint32, timestamp uint64) (*continuous.Export, error) {
	location := a.archive.GetLocation(directory)
	if err := backup.Initialize(ctx, location); err != nil {
		return nil, err
	}
	export := &continuous.Export{Directory: directory, IndexIds: indexIDs, Manifest: &bulkpb.Manifest{Timestamp: timestamp}}
	return export, a.runBackupJob(ctx, a.location, func(running bulk.Job) error {
		_, err := running.Export(ctx, location, indexIDs, export.Manifest, nil)
		return err
	})
}
