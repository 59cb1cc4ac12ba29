package backup

import (
	"cmp"
	"context"
	"fmt"
	"time"

	archive "ordex.invalid/ordex.git/internal/api/backup"
	"ordex.invalid/ordex.git/internal/api/backup/continuous"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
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
	// Warnings name the missing, damaged or unreadable files for which times or backups are omitted.
	Warnings []string `json:"warnings,omitempty"`
}

// TimeRange is a period of a continuous backup, with both of its ends.
type TimeRange struct {
	From string `json:"from"`
	To   string `json:"to"`
}

// List reads every file of a location, without a cluster.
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
	reportDamage := func(err error) { listing.Warnings = append(listing.Warnings, sqlerror.Convert(err).Message) }
	ranges, rangeError := log.ListRanges(ctx, reportDamage)
	for _, period := range ranges {
		listing.Ranges = append(listing.Ranges, TimeRange{continuous.FormatTime(period.Start), continuous.FormatTime(period.End)})
	}
	names, err := backups.ListBackups(ctx)
	for _, name := range names {
		manifest, _, err := backups.ReadManifest(ctx, name)
		// A file with another name is a renamed backup, or belongs to another program.
		if err != nil && archive.ParseTime(name).IsZero() {
			continue
		}
		if err == nil {
			err = backups.VerifySegments(ctx, manifest.Extents)
		}
		switch {
		case err == nil:
			listing.BackupNames = append(listing.BackupNames, name)
		case log.IsFileError(ctx, err):
			reportDamage(fmt.Errorf("the backup %s cannot be restored: %s", name, sqlerror.Convert(err).Message))
		default:
			return listing, err
		}
	}
	return listing, cmp.Or(rangeError, err)
}

// Follow makes a new cluster a read-only standby of a continuous backup. It returns once the cluster has what was archived before.
func Follow(ctx context.Context, options Options) error {
	_, err := runJob(ctx, options, "restore", "ordex_follow")
	return err
}
