package continuous

import (
	"cmp"
	"context"
	"iter"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/backup"
	"ordex.invalid/ordex.git/internal/api/commitclock"
	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

const promotionName = "promotion"

// A plan of PlanNextFiles ends with the file that reaches one of these limits.
const (
	maxFollowedFileCount = 64
	maxFollowedBytes     = concurrentPartCount * partBytes
)

// PlanNextFiles reads minConcurrentLogCount files at once, and one more for each logCountLatency that a request takes.
// That exceeds what a primary adds during the three requests of a plan.
const (
	minConcurrentLogCount = 6
	logCountLatency       = time.Second / 4
)

// FindNewestBase returns the base backup from which a standby starts.
func (a *Archive) FindNewestBase(ctx context.Context) (*Base, error) {
	bases, err := a.listRequiredBases(ctx)
	if err != nil {
		return nil, err
	}
	return bases[len(bases)-1], nil
}

// PlanBase returns the plan of a base backup alone.
func (a *Archive) PlanBase(ctx context.Context, number uint64) (*Plan, error) {
	base := &Base{}
	if err := a.readFile(ctx, getBaseName(number), base); err != nil {
		return nil, err
	}
	return a.newPlan(base), nil
}

// PlanNextFiles returns the plan of some log files after logNumber, for a standby whose catalog they change.
// It returns nil if the next one does not exist yet, or is the one that EndChain has created.
func (a *Archive) PlanNextFiles(ctx context.Context, standby *Standby, logNumber uint64, catalog *feed.Catalog) (*Plan, error) {
	plan := a.newEmptyPlan(standby.BaseTimestamp, catalog)
	plan.LogNumber = logNumber
	// The plan's records begin at about startBytes of the log.
	var startBytes int64
	for file, err := range a.readLogsAfter(ctx, logNumber) {
		switch progress := file.GetProgress(); {
		case standby.follows(progress):
			if plan.LogNumber == logNumber {
				startBytes = int64(progress.LogBytes) - int64(len(file.PartNames))*partBytes
			}
			plan.addFollowedLog(file)
		case plan.LogNumber > logNumber:
			plan.IsAtEnd = isMissing(err)
			return plan, nil
		case isMissing(err) || progress.GetStreamId() == standby.StreamId:
			return nil, nil
		default:
			return nil, cmp.Or[error](err, sqlerror.Newf(pgerrcode.ObjectNotInPrerequisiteState,
				"log file %d of %s follows a gap or a promotion, so only a new standby can continue", logNumber+1, a.address))
		}
		if int64(file.Progress.LogBytes)-startBytes >= maxFollowedBytes {
			break
		}
	}
	return plan, nil
}

// addFollowedLog is addLog for a whole file. It keeps the file's own block, which saves a request.
func (p *Plan) addFollowedLog(file *LogFile) {
	previousCount := len(p.blocks)
	p.addLog(file, commitclock.Sample{Time: file.Interval.EndTime, Timestamp: file.Interval.Through})
	if len(p.blocks) > previousCount {
		p.blocks[len(p.blocks)-1].content = file.Block
	}
	// The earlier files have less than maxFollowedBytes together.
	p.concurrentBlockCount = concurrentPartCount
	if len(file.PartNames) <= concurrentPartCount {
		p.concurrentBlockCount = len(p.blocks)
	}
}

// readLogsAfter yields up to maxFollowedFileCount log files. Most polls find none, so it reads the first alone. It reads the others
// concurrently, since the primary adds one each second, however long a request takes.
func (a *Archive) readLogsAfter(ctx context.Context, logNumber uint64) iter.Seq2[*LogFile, error] {
	return func(yield func(*LogFile, error) bool) {
		startTime := time.Now()
		if !yield(a.ReadLog(ctx, logNumber+1)) {
			return
		}
		maxBatchSize := minConcurrentLogCount + int(time.Since(startTime)/logCountLatency)
		// An unused read is not canceled, which would close its connection. In a batch, it ends together with the others.
		for fileCount := 1; fileCount < maxFollowedFileCount; fileCount += maxBatchSize {
			readLog := func(_ context.Context, index int) (*LogFile, error) {
				return a.ReadLog(ctx, logNumber+uint64(fileCount+index+1))
			}
			batchSize := min(maxBatchSize, maxFollowedFileCount-fileCount)
			for file, err := range readAhead(ctx, batchSize, batchSize, readLog) {
				if !yield(file, err) {
					return
				}
			}
		}
	}
}

// CheckEnd fails if the log file after logNumber was written, and is missing.
func (a *Archive) CheckEnd(ctx context.Context, logNumber uint64) error {
	if lastNumber, err := a.FindLastLogNumber(ctx); err != nil || lastNumber == logNumber {
		return err
	}
	return a.CheckLogExists(ctx, logNumber+1)
}

// EndChain creates a log file after the last one of the standby's chain, so that the primary can never write again.
// It reports whether that file follows logNumber. If not, the standby has more files to apply.
func (a *Archive) EndChain(ctx context.Context, standby *Standby, logNumber uint64) (isReached bool, err error) {
	last, err := a.ReadLastLog(ctx)
	if err != nil {
		return false, err
	}
	// A live primary adds a file each second, and may do so between any read and the next request. So it is asked to stop.
	// One of release 0.4 does not, so later rounds try several numbers without a read.
	for round := 0; standby.follows(last.Progress); round++ {
		if round == 1 {
			last, err = a.AnnouncePromotion(ctx, standby)
		} else {
			last, err = a.createEndFile(ctx, standby, last.Progress, 1+round/4)
		}
		if err != nil {
			return false, err
		}
	}
	next, err := a.ReadLog(ctx, logNumber+1)
	return next.GetProgress().GetStreamId() == standby.StreamId, err
}

// AnnouncePromotion makes IsPromotionAnnounced true for the standby's chain, and then returns the last log file.
func (a *Archive) AnnouncePromotion(ctx context.Context, standby *Standby) (*LogFile, error) {
	if _, err := a.writeFile(ctx, a.files.Write, promotionName, standby); err != nil {
		return nil, err
	}
	return a.ReadLastLog(ctx)
}

// IsPromotionAnnounced reports whether a standby is ending the chain of progress, whose writer must then add no file.
func (a *Archive) IsPromotionAnnounced(ctx context.Context, progress *Progress) (bool, error) {
	standby := &Standby{}
	err := a.readFile(ctx, promotionName, standby)
	if IsDamage(err) {
		return false, nil
	}
	return err == nil && standby.follows(progress), err
}

// createEndFile tries up to attemptCount numbers after the file of progress, and returns the last file that it has reached.
func (a *Archive) createEndFile(ctx context.Context, standby *Standby, progress *Progress, attemptCount int) (*LogFile, error) {
	progress.ClockRuns, progress.StreamId = progress.getCurrentRuns(), standby.StreamId
	end := &LogFile{Progress: progress, Interval: &metapb.ChangeInterval{}}
	for attempt := range attemptCount {
		progress.LogNumber++
		progress.ChainStart, progress.ClockLogNumber = progress.LogNumber, progress.LogNumber
		name := getShardedName(logDirectory, progress.LogNumber)
		if isCreated, err := a.writeFile(ctx, a.files.Create, name, end); err != nil {
			return nil, err
		} else if !isCreated {
			continue
		}
		if attempt > 0 {
			// The skipped files may be those of a promotion, whose log this one must not end.
			previous, err := a.ReadLog(ctx, progress.LogNumber-1)
			if err != nil {
				return nil, err
			}
			if !standby.follows(previous.Progress) {
				return previous, backup.ConvertFileError(a.files.RemoveAll(ctx, name), a.GetLocation(name))
			}
		}
		_, err := a.writeFile(ctx, a.files.Write, headName, progress)
		return end, err
	}
	return a.ReadLog(ctx, progress.LogNumber)
}

// follows reports whether progress is in the chain of the standby.
func (s *Standby) follows(progress *Progress) bool {
	return progress.GetChainStart() == s.BaseProgress.ChainStart && progress.GetStreamId() == s.BaseProgress.StreamId
}
