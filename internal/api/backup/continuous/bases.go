package continuous

import (
	"context"
	"errors"
	"path"

	"golang.org/x/sync/errgroup"
)

const baseDirectory = "bases"

// GetBaseDirectory returns the directory for the Export of a base backup. A later attempt reuses the files of an earlier one.
func GetBaseDirectory(number uint64) string { return path.Join(baseDirectory, formatNumber(number)) }

func getBaseName(number uint64) string { return path.Join(GetBaseDirectory(number), "base") }

// ListBases returns the base backups whose Base is intact, oldest first, and the number of the next.
func (a *Archive) ListBases(ctx context.Context) (bases []*Base, nextNumber uint64, err error) {
	directories, err := a.listEntries(ctx, baseDirectory)
	nextNumber = 1
	for _, directory := range directories {
		base := &Base{}
		nextNumber = directory.number + 1
		switch err := a.readFile(ctx, getBaseName(directory.number), base); {
		case err == nil && len(bases) > 0 && base.Progress.LogNumber < bases[len(bases)-1].Progress.LogNumber:
			// A fenced cluster has written it before it noticed its successor.
		case err == nil:
			bases = append(bases, base)
		case isMissing(err):
			nextNumber--
		case !IsDamage(err):
			return nil, 0, err
		}
	}
	return bases, nextNumber, err
}

// FindChainBase returns the newest base backup of the chain of progress, or nil.
func (a *Archive) FindChainBase(ctx context.Context, progress *Progress) (*Base, error) {
	bases, _, err := a.ListBases(ctx)
	if chain := selectChain(bases, &Base{Progress: progress}); len(chain) > 0 {
		return chain[len(chain)-1], nil
	}
	return nil, err
}

// WriteBase completes a base backup, unless another writer has completed one with its number.
func (a *Archive) WriteBase(ctx context.Context, base *Base) error {
	_, err := a.writeFile(ctx, a.files.Create, getBaseName(base.Number), base)
	return err
}

// FindOldestNeededBase returns the base that the times within retention before latest start from, or nil if they need all files.
func FindOldestNeededBase(bases []*Base, latest *Progress, retention int64) (oldest *Base) {
	for _, base := range bases {
		if latest.ElapsedTime-base.Progress.ElapsedTime >= retention && latest.LogNumber > base.Progress.LogNumber {
			oldest = base
		}
	}
	return oldest
}

// RemoveBefore deletes all that precedes base.
func (a *Archive) RemoveBefore(ctx context.Context, base *Base) error {
	directories, err := a.listEntries(ctx, baseDirectory)
	for _, directory := range directories {
		if err == nil && directory.number < base.Number {
			err = a.files.RemoveAll(ctx, getBaseName(directory.number))
		}
	}
	if err != nil {
		return err
	}
	firstLogNumber := base.Progress.LogNumber + 1
	err = a.removeEntriesBelow(ctx, baseDirectory, base.Number)
	for _, directory := range []string{logDirectory, dataDirectory} {
		err = errors.Join(err, a.removeEntriesBelow(ctx, directory, firstLogNumber-firstLogNumber%shardFileCount),
			a.removeEntriesBelow(ctx, path.Dir(getShardedName(directory, firstLogNumber)), firstLogNumber))
	}
	return err
}

func (a *Archive) removeEntriesBelow(ctx context.Context, directory string, number uint64) error {
	entries, err := a.listEntries(ctx, directory)
	var removals errgroup.Group
	removals.SetLimit(concurrentLogCount)
	for _, entry := range entries {
		if entry.number < number {
			removals.Go(func() error { return a.files.RemoveAll(ctx, entry.name) })
		}
	}
	return errors.Join(err, removals.Wait())
}
