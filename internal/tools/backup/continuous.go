package backup

import (
	"cmp"
	"context"
	"time"

	archive "ordex.invalid/ordex.git/internal/api/backup"
	"ordex.invalid/ordex.git/internal/api/backup/continuous"
)

// StartContinuous makes the cluster archive every commit, and keep each time restorable for retention. It returns when a base
// backup is complete, whose time is the name in the result.
func StartContinuous(ctx context.Context, options Options, retention time.Duration) (Result, error) {
	if err := archive.Initialize(ctx, options.Location); err != nil {
		return Result{}, err
	}
	return runJob(ctx, options, "backup", "ordex_start_continuous_backup", retention.String())
}

// StopContinuous ends the archiving, after the commits that precede the call.
func StopContinuous(ctx context.Context, options Options) (warnings []string, err error) {
	result, err := runJob(ctx, options, "backup", "ordex_stop_continuous_backup")
	return result.Warnings, err
}

// Listing describes what a location can restore. Its JSON form is the output of `ordex backup list --json`.
type Listing struct {
	Ranges      []TimeRange `json:"restorable_ranges"`
	BackupNames []string    `json:"backups"`
}

// TimeRange is a period of a continuous backup, with both of its ends.
type TimeRange struct {
	From string `json:"from"`
	To   string `json:"to"`
}

// List reads a location, without a cluster.
func List(ctx context.Context, location string) (Listing, error) {
	listing := Listing{Ranges: []TimeRange{}, BackupNames: []string{}}
	location, err := normalizeLocation(location)
	if err != nil {
		return listing, err
	}
	backups, err := archive.Open(ctx, location)
	if err != nil {
		return listing, err
	}
	log, err := continuous.Open(ctx, location)
	if err != nil {
		return listing, err
	}
	ranges, rangeError := log.ListRanges(ctx)
	for _, period := range ranges {
		listing.Ranges = append(listing.Ranges, TimeRange{continuous.FormatTime(period.Start), continuous.FormatTime(period.End)})
	}
	names, err := backups.ListBackups(ctx)
	for _, name := range names {
		// A file with another name is a renamed backup, or belongs to another program.
		if archive.ParseTime(name).IsZero() {
			if _, _, err := backups.ReadManifest(ctx, name); err != nil {
				continue
			}
		}
		listing.BackupNames = append(listing.BackupNames, name)
	}
	return listing, cmp.Or(rangeError, err)
}

// Follow makes a new cluster a read-only standby of a continuous backup. It returns once the cluster has what was archived before.
func Follow(ctx context.Context, options Options) error {
	_, err := runJob(ctx, options, "restore", "ordex_follow")
	return err
}
