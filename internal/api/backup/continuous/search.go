package continuous

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/commitclock"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// concurrentLogCount log files are read or deleted at once.
const concurrentLogCount = 32

func (a *Archive) listRequiredBases(ctx context.Context) ([]*Base, error) {
	bases, _, err := a.ListBases(ctx)
	if err == nil && len(bases) == 0 {
		err = sqlerror.Newf(pgerrcode.UndefinedFile, "%s has no complete and intact base backup, so there is no restorable time", a.address).
			WithHint("ordex backup list shows the backups that --backup can restore.")
	}
	return bases, err
}

// buildPlan follows the chain of base until findEnd returns a sample of a file, or to its last file. With an error, the plan has the files before it.
func (a *Archive) buildPlan(ctx context.Context, base *Base, findEnd func(*metapb.ChangeInterval) (end commitclock.Sample, isFound bool)) (*Plan, error) {
	plan, firstNumber := a.newPlan(base), base.Progress.LogNumber+1
	lastNumber, err := a.FindLastLogNumber(ctx)
	readLog := func(ctx context.Context, index int) (*LogFile, error) {
		return a.ReadLog(ctx, firstNumber+uint64(index))
	}
	for file, err := range readAhead(ctx, int(lastNumber)+1-int(firstNumber), concurrentLogCount, readLog) {
		if err != nil || file.Progress.ChainStart != base.Progress.ChainStart {
			return plan, err
		}
		if file.Progress.StreamId != base.Progress.StreamId || file.Interval.After > plan.Timestamp {
			return plan, sqlerror.Newf(pgerrcode.DataCorrupted, "log file %d of %s does not continue the previous one", file.Progress.LogNumber, a.address)
		}
		if end, isFound := findEnd(file.Interval); isFound {
			plan.addLog(file, end)
			break
		}
		plan.addLog(file, commitclock.Sample{Time: base.getEndTime(file), Timestamp: file.Interval.Through})
	}
	return plan, err
}

// PlanTimestamp returns the plan of the latest archived state up to timestamp, from the newest base that is not beyond it.
func (a *Archive) PlanTimestamp(ctx context.Context, timestamp uint64) (*Plan, error) {
	bases, err := a.listRequiredBases(ctx)
	if err != nil {
		return nil, err
	}
	return a.planFromBase(ctx, selectBase(bases, timestamp), timestamp)
}

// findLastConfirmedLog skips the last log files if they are those of promotions, or of starts that did not complete a base backup.
// The file is nil if number is 0, or if it is damaged.
func (a *Archive) findLastConfirmedLog(ctx context.Context) (file *LogFile, number uint64, err error) {
	for number, err = a.FindLastLogNumber(ctx); number > 0; number = file.Progress.ChainStart - 1 {
		if file, err = a.ReadLog(ctx, number); IsDamage(err) {
			return nil, number, nil
		} else if err != nil {
			return nil, 0, err
		}
		// The file of EndChain has no time.
		isConfirmed := file.Interval.GetEndTime() != 0
		if file.PrecedesFirstBase {
			base, err := a.FindChainBase(ctx, file.Progress)
			if err != nil {
				return nil, 0, err
			}
			isConfirmed = base != nil
		}
		if isConfirmed {
			return file, number, nil
		}
	}
	return nil, 0, err
}

// PlanLatest returns the plan of the last archived state, or nil if there is none or isOutdated accepts its log file.
// It never falls back to an earlier state.
func (a *Archive) PlanLatest(ctx context.Context, isOutdated func(last *LogFile) bool) (*Plan, error) {
	last, lastNumber, err := a.findLastConfirmedLog(ctx)
	if lastNumber == 0 || last != nil && isOutdated(last) {
		return nil, err
	}
	plan, err := a.PlanTimestamp(ctx, math.MaxUint64)
	if err == nil && plan.LogNumber < lastNumber {
		err = addLastTime(sqlerror.Newf(pgerrcode.UndefinedFile, "%s has no complete and intact base backup for log file %d", a.address, lastNumber), plan.Time)
	}
	return plan, err
}

func (a *Archive) planFromBase(ctx context.Context, base *Base, timestamp uint64) (*Plan, error) {
	plan, err := a.buildPlan(ctx, base, func(interval *metapb.ChangeInterval) (commitclock.Sample, bool) {
		return commitclock.Sample{Time: interval.EndTime, Timestamp: timestamp}, interval.Through >= timestamp
	})
	return plan, addLastTime(err, plan.Time)
}

// PlanTime returns the plan of the state at targetTime.
func (a *Archive) PlanTime(ctx context.Context, targetTime int64) (*Plan, error) {
	bases, err := a.listRequiredBases(ctx)
	if err != nil {
		return nil, err
	}
	runs, err := a.readClockRuns(ctx)
	if err != nil {
		return nil, err
	}
	if overlap := runs.FindOverlap(targetTime); overlap != nil {
		return nil, a.newTimeError(targetTime, commitclock.DescribeOverlap(overlap, FormatTime))
	}
	base := selectBaseByRun(bases, runs, targetTime)
	if base == nil {
		base = a.selectSearchStart(ctx, bases, targetTime)
	}
	if base == nil {
		return nil, a.newTimeError(targetTime, "the first restorable time is "+FormatTime(bases[0].Time))
	}
	search, baseTimestamp := commitclock.NewSearch(targetTime), base.Export.Manifest.Timestamp
	// A base backup of cluster version 4 lacks the commits just before its time, so the log decides that time too.
	search.Add(commitclock.Sample{Time: base.Time - 1, Timestamp: baseTimestamp})
	plan, err := a.buildPlan(ctx, base, func(interval *metapb.ChangeInterval) (commitclock.Sample, bool) {
		if interval.Through >= baseTimestamp {
			search.AddChunks(interval.Clock, baseTimestamp)
			search.Add(commitclock.Sample{Time: interval.EndTime, Timestamp: interval.Through})
		}
		return commitclock.Sample{Time: targetTime, Timestamp: search.GetTimestamp()}, search.IsFinal()
	})
	// A later base with the timestamp of targetTime may be damaged, which must not affect the times before it.
	candidates := slices.DeleteFunc(selectChain(bases, base), func(other *Base) bool {
		return other.Number > base.Number && other.Export.Manifest.Timestamp == search.GetTimestamp()
	})
	switch closest := selectBase(candidates, search.GetTimestamp()); {
	case search.IsFinal() && closest == base || err != nil && !IsDamage(err):
		return plan, err
	case search.IsFinal() || search.GetTimestamp() != 0 && targetTime <= plan.Time:
		if lastTime, isInGap := search.FindGap(); isInGap {
			return nil, a.newTimeError(targetTime, "the cluster was down or its clock jumped, and the last restorable time before it is "+FormatTime(lastTime))
		}
		plan, err = a.planFromBase(ctx, closest, search.GetTimestamp())
		plan.Time = targetTime
		return plan, err
	case base.Time == targetTime:
		return a.newPlan(base), nil
	case err != nil:
		return nil, addLastTime(err, plan.Time)
	}
	return nil, a.newTimeError(targetTime, "the last restorable time before it is "+FormatTime(plan.Time))
}

func (a *Archive) newTimeError(targetTime int64, alternative string) error {
	return sqlerror.Newf(pgerrcode.InvalidParameterValue, "%s does not have the time %s; %s", a.address, FormatTime(targetTime), alternative).
		WithHint("ordex backup list shows the restorable times.")
}

// selectSearchStart returns the newest base up to targetTime, or nil. If the clock was set back within its chain, the
// times of bases prove nothing, so it returns the chain's first.
func (a *Archive) selectSearchStart(ctx context.Context, bases []*Base, targetTime int64) (start *Base) {
	const maxClockError = int64(time.Minute / time.Microsecond)
	for _, base := range bases {
		if base.Time <= targetTime {
			start = base
		}
	}
	chain := selectChain(bases, cmp.Or(start, bases[0]))
	if last, _ := a.ReadLastLog(ctx); last.GetProgress().GetChainStart() == chain[0].Progress.ChainStart {
		chain = append(chain, &Base{Time: last.Interval.EndTime, Progress: last.Progress})
	}
	for index, later := range chain[1:] {
		if earlier := chain[index]; later.Time-earlier.Time+maxClockError < later.Progress.ElapsedTime-earlier.Progress.ElapsedTime {
			return chain[0]
		}
	}
	return start
}

func selectChain(bases []*Base, member *Base) []*Base {
	return slices.DeleteFunc(slices.Clone(bases), func(base *Base) bool { return base.Progress.ChainStart != member.Progress.ChainStart })
}

// selectBase returns the newest base that is not beyond timestamp, or the first.
func selectBase(bases []*Base, timestamp uint64) *Base {
	for len(bases) > 1 && bases[len(bases)-1].Export.Manifest.Timestamp > timestamp {
		bases = bases[:len(bases)-1]
	}
	return bases[len(bases)-1]
}
