package backup

import (
	"context"

	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
)

// concurrentCheckCount segment files are verified at once.
const concurrentCheckCount = 8

// VerifySegments reads the files of extents, and fails if one is missing or damaged. It skips those that a has found intact.
func (a *Archive) VerifySegments(ctx context.Context, extents []*bulkpb.BackupExtent) error {
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(concurrentCheckCount)
	isStarted := map[string]bool{"": true}
	for _, extent := range extents {
		for _, checksum := range [][]byte{extent.BaseChecksum, extent.DeltaChecksum} {
			if !isStarted[string(checksum)] {
				isStarted[string(checksum)] = true
				checks.Go(func() error { return a.verifySegment(ctx, checksum) })
			}
		}
	}
	return checks.Wait()
}

func (a *Archive) verifySegment(ctx context.Context, checksum []byte) error {
	name := getSegmentName(checksum)
	if _, isIntact := a.intactNames.Load(name); isIntact || ctx.Err() != nil {
		return ctx.Err()
	}
	file, _, err := a.files.Open(ctx, name)
	if err != nil {
		return a.convertError(err, name)
	}
	defer file.Close()
	if err = a.checkContent(name, file, checksum); err == nil {
		a.intactNames.Store(name, nil)
	}
	return err
}
