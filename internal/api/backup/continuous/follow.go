package continuous

import (
	"cmp"
	"context"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/commitclock"
	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// A plan of PlanNextFiles ends with the file that reaches one of these limits.
const (
	maxFollowedFileCount  = 64
	maxFollowedBlockCount = 6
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
	for plan.LogNumber = logNumber; plan.LogNumber < logNumber+maxFollowedFileCount && len(plan.blocks) < maxFollowedBlockCount; {
		file, err := a.ReadLog(ctx, plan.LogNumber+1)
		switch progress := file.GetProgress(); {
		case standby.follows(progress):
			plan.addLog(file, commitclock.Sample{Time: file.Interval.EndTime, Timestamp: file.Interval.Through})
		case plan.LogNumber > logNumber:
			plan.IsAtEnd = isMissing(err)
			return plan, nil
		case isMissing(err) || progress.GetStreamId() == standby.StreamId:
			return nil, nil
		default:
			return nil, cmp.Or[error](err, sqlerror.Newf(pgerrcode.ObjectNotInPrerequisiteState,
				"log file %d of %s follows a gap or a promotion, so only a new standby can continue", logNumber+1, a.address))
		}
	}
	return plan, nil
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
	// A live primary adds a file each second, so an attempt takes only two requests. The read stops at the file of any promotion.
	for progress := last.Progress; standby.follows(progress); progress = last.Progress {
		progress.ClockRuns = progress.getCurrentRuns()
		progress.LogNumber++
		progress.ChainStart, progress.ClockLogNumber, progress.StreamId = progress.LogNumber, progress.LogNumber, standby.StreamId
		if _, err := a.NewLogWriter(ctx, &LogFile{Progress: progress, Interval: &metapb.ChangeInterval{}}).Commit(ctx); err != nil {
			return false, err
		}
		if last, err = a.ReadLog(ctx, progress.LogNumber); err != nil {
			return false, err
		}
	}
	next, err := a.ReadLog(ctx, logNumber+1)
	return next.GetProgress().GetStreamId() == standby.StreamId, err
}

// follows reports whether progress is in the chain of the standby.
func (s *Standby) follows(progress *Progress) bool {
	return progress.GetChainStart() == s.BaseProgress.ChainStart && progress.GetStreamId() == s.BaseProgress.StreamId
}
