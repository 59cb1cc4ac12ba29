package continuous

import (
	"context"
	"math"
	"slices"

	"ordex.invalid/ordex.git/internal/api/commitclock"
	"ordex.invalid/ordex.git/internal/api/metapb"
)

// maxClockRunCount bounds the runs that each log file repeats.
const maxClockRunCount = 256

// RecordClock extends the clock runs by the interval of the log file of p.
func (p *Progress) RecordClock(interval *metapb.ChangeInterval) {
	var runs commitclock.Runs
	if p.ClockLogNumber+1 == p.LogNumber {
		runs = p.ClockRuns
	}
	if p.ChainStart == p.LogNumber {
		firstTime := interval.EndTime
		if len(interval.Clock) > 0 {
			firstTime = commitclock.GetSample(interval.Clock[0], 0).Time
		}
		runs.Begin(firstTime, p.LogNumber)
	}
	runs.AddChunks(interval.Clock, p.LogNumber)
	runs.Add(interval.EndTime, p.LogNumber)
	p.ClockRuns, p.ClockLogNumber = runs[max(len(runs)-maxClockRunCount, 0):], p.LogNumber
}

// getCurrentRuns returns nil if the writer of p has not extended the runs.
func (p *Progress) getCurrentRuns() commitclock.Runs {
	if p.GetClockLogNumber() != p.GetLogNumber() {
		return nil
	}
	return p.GetClockRuns()
}

// selectBaseByRun returns the newest base that precedes the moment at which a run passed targetTime, or nil.
func selectBaseByRun(bases []*Base, runs commitclock.Runs, targetTime int64) (start *Base) {
	index := slices.IndexFunc(runs, func(run *metapb.ClockRun) bool { return run.StartTime < targetTime && targetTime <= run.EndTime })
	if index < 0 {
		return nil
	}
	for _, base := range bases {
		run, logNumber := runs[index], base.Progress.LogNumber
		isBefore := logNumber < run.FirstLogNumber
		if run.StartTime <= base.Time && base.Time <= run.EndTime {
			isBefore = base.Time <= targetTime
		}
		if isBefore && (index+1 == len(runs) || logNumber < runs[index+1].FirstLogNumber) {
			start = base
		}
	}
	return start
}

// readClockRuns returns those of the last log file or, if that is damaged, those of the head.
func (a *Archive) readClockRuns(ctx context.Context) (commitclock.Runs, error) {
	last, err := a.ReadLastLog(ctx)
	if !IsDamage(err) {
		return last.GetProgress().getCurrentRuns(), err
	}
	head, err := a.readHead(ctx)
	return head.getCurrentRuns(), err
}

// selectPassedTimes returns the parts of period that the clock has passed in its log files, and in no others.
func selectPassedTimes(period loggedRange, runs commitclock.Runs) (ranges []TimeRange) {
	if len(runs) == 0 {
		return []TimeRange{period.TimeRange}
	}
	// Nothing is known of the clock before the first run.
	if runs[0].FirstLogNumber >= period.firstLogNumber {
		ranges = []TimeRange{period.TimeRange}
		if runs[0].FirstLogNumber <= period.lastLogNumber {
			ranges[0].End = min(period.End, runs[0].StartTime)
		}
	}
	if period.Start > period.End {
		// The clock was ahead when it dated the base backup.
		period.Start = math.MinInt64
	}
	for index, run := range runs {
		if run.FirstLogNumber > period.lastLogNumber || index+1 < len(runs) && runs[index+1].FirstLogNumber < period.firstLogNumber {
			continue
		}
		parts := []TimeRange{{max(run.StartTime+1, period.Start), min(run.EndTime, period.End)}}
		for _, other := range runs {
			if other != run && other.StartTime < other.EndTime {
				parts = subtractRun(parts, other)
			}
		}
		ranges = append(ranges, parts...)
	}
	return joinRanges(ranges)
}

func subtractRun(ranges []TimeRange, run *metapb.ClockRun) (rest []TimeRange) {
	for _, period := range ranges {
		rest = append(rest, TimeRange{period.Start, min(period.End, run.StartTime)}, TimeRange{max(period.Start, run.EndTime+1), period.End})
	}
	return slices.DeleteFunc(rest, isEmptyRange)
}

func isEmptyRange(period TimeRange) bool { return period.Start > period.End }

// joinRanges removes the empty ranges, and merges the adjacent ones.
func joinRanges(ranges []TimeRange) (joined []TimeRange) {
	for _, period := range slices.DeleteFunc(ranges, isEmptyRange) {
		if last := len(joined) - 1; last >= 0 && joined[last].End+1 == period.Start {
			joined[last].End = period.End
		} else {
			joined = append(joined, period)
		}
	}
	return joined
}
