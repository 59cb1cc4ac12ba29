package continuous

import (
	"context"
	"slices"
	"sort"
)

// TimeRange is a period in which every time is restorable.
type TimeRange struct{ Start, End int64 }

// loggedRange is the period of some log files, whatever the clock did within it.
type loggedRange struct {
	TimeRange
	firstLogNumber, lastLogNumber uint64
}

// ListRanges returns the restorable periods, oldest first. It reads every file, and gives the error of each damaged or unreadable one to reportDamage.
func (a *Archive) ListRanges(ctx context.Context, reportDamage func(error)) ([]TimeRange, error) {
	bases, _, err := a.ListBases(ctx)
	if err != nil {
		return nil, err
	}
	return a.listRanges(ctx, bases, reportDamage)
}

func (a *Archive) listRanges(ctx context.Context, bases []*Base, reportDamage func(error)) (ranges []TimeRange, err error) {
	periods, err := a.listLoggedRanges(ctx, bases, reportDamage)
	if err != nil {
		return nil, err
	}
	runs, err := a.readClockRuns(ctx)
	for _, period := range periods {
		ranges = append(ranges, selectPassedTimes(period, runs)...)
	}
	return ranges, err
}

func (a *Archive) listLoggedRanges(ctx context.Context, bases []*Base, reportDamage func(error)) (ranges []loggedRange, err error) {
	if len(bases) == 0 {
		return nil, nil
	}
	numbers, err := a.listIntactLogs(ctx, reportDamage)
	var previous *Progress
	for _, base := range bases {
		if err != nil {
			return nil, err
		}
		if err = a.verifyBase(ctx, base); a.IsFileError(ctx, err) {
			reportDamage(err)
			// A restore of a later time starts from this base.
			if previous.GetChainStart() == base.Progress.ChainStart {
				ranges[len(ranges)-1].End = min(ranges[len(ranges)-1].End, base.Time-1)
			}
			previous, err = nil, nil
			continue
		}
		first, _ := slices.BinarySearch(numbers, base.Progress.LogNumber+1)
		last, endTime, isReached := base.Progress, base.Time, false
		sort.Search(len(numbers)-first, func(offset int) bool {
			if err != nil || numbers[first+offset] != base.Progress.LogNumber+1+uint64(offset) {
				return true
			}
			file, readError := a.ReadLog(ctx, numbers[first+offset])
			if !IsDamage(readError) {
				err = readError
			}
			if file.GetProgress().GetChainStart() != base.Progress.ChainStart {
				return true
			}
			if last = file.Progress; file.Interval.Through >= base.Export.Manifest.Timestamp {
				endTime, isReached = base.getEndTime(file), true
			}
			return false
		})
		if previous.GetChainStart() != base.Progress.ChainStart || previous.LogNumber <= base.Progress.LogNumber || !isReached {
			ranges = append(ranges, loggedRange{TimeRange: TimeRange{Start: base.Time}, firstLogNumber: base.Progress.LogNumber + 1})
		}
		ranges[len(ranges)-1].End, ranges[len(ranges)-1].lastLogNumber, previous = endTime, last.LogNumber, last
	}
	return ranges, err
}

// getEndTime returns the time up to which a file continues b. The first may have been read while b took its snapshot.
func (b *Base) getEndTime(file *LogFile) int64 {
	if file.Progress.LogNumber == b.Progress.LogNumber+1 {
		return max(file.Interval.EndTime, b.Time)
	}
	return file.Interval.EndTime
}

func (a *Archive) listLogNumbers(ctx context.Context) (numbers []uint64, err error) {
	shards, err := a.listEntries(ctx, logDirectory)
	for _, shard := range shards {
		files, err := a.listEntries(ctx, shard.name)
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			numbers = append(numbers, file.number)
		}
	}
	return numbers, err
}
