package admin

import (
	"bytes"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

const (
	// boundsPerReader is the number of range bounds that are checked at one snapshot.
	boundsPerReader = 256
	// firstEntryBytes is the initial byte cap of a read of one entry.
	firstEntryBytes = 4 << 10
)

// boundEraser replaces the range bounds that may be keys of deleted rows. A bound stays if it has no value, is declared
// by split_count, or is a prefix of a live key. Any other advances to the next live key, so that no row changes its
// group, or is removed if its range is empty.
type boundEraser struct {
	client   *Client
	kvClient *kv.Client
	// indexIDs has the indexes whose bounds can hold erased values. It is nil before the first check.
	indexIDs map[uint32]bool
	// isAccepted has the bounds that may stay. They are not checked again, since later deletions need never end.
	isAccepted map[string]bool
	// dropTimestamp is 0, or follows the drop of the index that the last check has found pending.
	dropTimestamp uint64
}

// eraseBounds returns once the range map has no bound from a row that was deleted before the first call.
func (e *boundEraser) eraseBounds(ctx context.Context, progress Progress) error {
	const stage = "replacing the bounds of ranges"
	progress.report(stage, 0, 1)
	if err := e.runRounds(ctx, progress); err != nil {
		return fmt.Errorf("the stores may still hold deleted rows, and meta their keys, since range bounds were not replaced: %w", err)
	}
	progress.report(stage, 1, 1)
	return nil
}

// runRounds replaces bounds until a round finds nothing to do.
func (e *boundEraser) runRounds(ctx context.Context, progress Progress) error {
	// An import inherits the bounds of its table, so those that have begun by a replacement are checked too.
	includesImports := e.indexIDs == nil
	var stall stallDetector
	releasedCause := ""
	for replacementCount := 0; replacementCount < maxPassCount; {
		unchecked, pendingCause, err := e.listUncheckedRanges(ctx, includesImports)
		if err != nil {
			return err
		}
		hasReplaced, err := e.replaceBounds(ctx, unchecked)
		includesImports = hasReplaced
		switch {
		case err != nil:
			return err
		case hasReplaced:
			replacementCount++
		case pendingCause == "":
			return nil
		case e.dropTimestamp != 0 && pendingCause != releasedCause:
			// The retention of history would keep a dropped index as an open snapshot does.
			if err := e.client.eraseChangeLog(ctx, e.dropTimestamp, progress); err != nil {
				return err
			}
			releasedCause = pendingCause
		case stall.isStalled(pendingCause):
			return fmt.Errorf("waited %s for %s", stallTimeout, pendingCause)
		default:
			progress.report("waiting for "+pendingCause, 0, 1)
			if err := wait.Sleep(ctx, monitorInterval); err != nil {
				return err
			}
		}
	}
	return fmt.Errorf("other commands restored them %d times", maxPassCount)
}

// listUncheckedRanges returns the ranges whose start is not accepted yet, in key order. pendingCause is not empty
// if the bounds of further indexes cannot be edited yet.
func (e *boundEraser) listUncheckedRanges(ctx context.Context, includesImports bool) (unchecked []rangemap.Range, pendingCause string, err error) {
	// The jobs are read first, so that the indexes of one that ends in between are in the view.
	jobs, err := e.client.listJobRecords(ctx)
	if err != nil {
		return nil, "", err
	}
	view, err := e.client.getConfirmedView(ctx, e.kvClient)
	if err != nil {
		return nil, "", err
	}
	if e.indexIDs == nil {
		e.indexIDs, e.isAccepted = map[uint32]bool{}, map[string]bool{}
		for _, indexID := range view.Ranges.ListIndexIDs() {
			e.indexIDs[indexID] = true
		}
	}
	isEditable, err := e.decodeIndexes(view)
	if err != nil {
		return nil, "", err
	}
	for _, job := range jobs {
		for _, indexID := range job.IndexIds {
			if isImport := job.Kind == metapb.JobKind_JOB_KIND_IMPORT; isImport && includesImports || !isImport && job.IsOpen() {
				e.indexIDs[indexID] = isImport
			}
			if job.IsOpen() && e.indexIDs[indexID] {
				pendingCause = describeJob(job)
				delete(isEditable, indexID)
			}
		}
	}
	e.dropTimestamp = 0
	for current := range view.Ranges.All() {
		indexID := encoding.GetIndexID(current.Start)
		switch {
		case !e.indexIDs[indexID] || !hasColumnValue(current.Start) || e.isAccepted[string(current.Start)]:
		case isEditable[indexID]:
			unchecked = append(unchecked, current)
		case pendingCause == "":
			pendingCause = fmt.Sprintf("the snapshots that can read the dropped index %d", indexID)
			e.dropTimestamp = view.Timestamp
		}
	}
	return unchecked, pendingCause, nil
}

// decodeIndexes returns the IDs of the indexes in the catalog, and accepts their declared bounds. It excludes from the
// erasure those that an open transaction is building, since that began later.
func (e *boundEraser) decodeIndexes(view *feed.View) (isInCatalog map[uint32]bool, err error) {
	isInCatalog = map[uint32]bool{}
	for _, stored := range view.Catalog.ListTables() {
		table, err := catalog.DecodeDescriptor(stored.Id, stored.Version, stored.Definition)
		if err != nil {
			return nil, err
		}
		for _, index := range table.Indexes {
			if index.State == catalog.IndexBuilding && index.BuilderSnapshot >= view.GCWatermark {
				delete(e.indexIDs, index.ID)
				continue
			}
			isInCatalog[index.ID] = true
			for _, key := range table.ListSplitKeys(index, index.EvenSplit, nil) {
				e.isAccepted[string(key)] = true
			}
		}
	}
	return isInCatalog, nil
}

// hasColumnValue reports whether bound has more than an index ID and a hash bucket.
func hasColumnValue(bound []byte) bool {
	if _, isBucketed := encoding.GetBucket(bound); isBucketed {
		return len(bound) > encoding.IndexIDLength+encoding.BucketHeaderLength
	}
	return len(bound) > encoding.IndexIDLength
}

// replaceBounds accepts or replaces the start of each of ranges, and reports whether it has replaced any.
func (e *boundEraser) replaceBounds(ctx context.Context, ranges []rangemap.Range) (hasReplaced bool, err error) {
	starts, err := e.chooseStarts(ctx, ranges)
	if err != nil {
		return false, err
	}
	view, err := e.client.getView(ctx)
	if err != nil {
		return false, err
	}
	// Each gap has no live key, and joins the range before it.
	var gaps []rangemap.Range
	var splitKeys, mergeKeys [][]byte
	for i, current := range ranges {
		isEmpty := bytes.Equal(starts[i], current.End)
		if !isEmpty {
			e.isAccepted[string(starts[i])] = true
		}
		index := view.Ranges.GetIndex(encoding.GetIndexID(current.Start))
		if index == nil || bytes.Equal(starts[i], current.Start) {
			continue
		}
		if last := len(gaps) - 1; last >= 0 && bytes.Equal(gaps[last].End, current.Start) {
			gaps[last].End = starts[i]
		} else {
			gaps = append(gaps, rangemap.Range{Start: current.Start, End: starts[i], GroupID: index.FindBefore(current.Start).GroupID})
		}
		mergeKeys = append(mergeKeys, current.Start)
		if !isEmpty {
			splitKeys = append(splitKeys, starts[i])
		}
	}
	if len(gaps) == 0 {
		return false, nil
	}
	// Automatic moves abort no transaction, and automatic edits keep the range count that a user asked for.
	if err := e.client.moveRanges(ctx, gaps, true, nil); err != nil {
		return false, err
	}
	err = e.client.editRanges(ctx, splitKeys, func(chunk [][]byte) *metapb.EditRangesCommand {
		return &metapb.EditRangesCommand{SplitKeys: chunk, Automatic: true}
	})
	if err != nil {
		return false, err
	}
	return true, e.client.editRanges(ctx, mergeKeys, func(chunk [][]byte) *metapb.EditRangesCommand {
		return &metapb.EditRangesCommand{MergeKeys: chunk, Automatic: true}
	})
}

// chooseStarts returns the result of chooseStart for each of ranges.
func (e *boundEraser) chooseStarts(ctx context.Context, ranges []rangemap.Range) ([][]byte, error) {
	starts := make([][]byte, len(ranges))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxParallelCalls)
	for first := 0; first < len(ranges); first += boundsPerReader {
		reads.Go(func() error {
			reader := e.kvClient.NewReader()
			defer reader.End()
			err := reader.Begin(ctx)
			for i := first; i < min(first+boundsPerReader, len(ranges)) && err == nil; i++ {
				starts[i], err = chooseStart(ctx, reader, ranges[i])
				if _, exists := e.kvClient.Mirror.GetLatestView().Ranges.Find(ranges[i].Start); !exists {
					starts[i], err = ranges[i].Start, nil
				}
			}
			return err
		})
	}
	return starts, reads.Wait()
}

// chooseStart returns a prefix of the first live key of current that lies in current, or current.End if there is no such key.
func chooseStart(ctx context.Context, reader *kv.Reader, current rangemap.Range) (start []byte, err error) {
	var firstKey []byte
	scan := kv.Scan{Start: current.Start, End: current.End, PageBytes: firstEntryBytes, RowLimit: 1}
	for isComplete := false; !isComplete && firstKey == nil && err == nil; {
		isComplete, err = reader.ReadPage(ctx, &scan, nil, func(key, _ []byte) error {
			firstKey = bytes.Clone(key)
			return nil
		})
	}
	if firstKey == nil {
		return current.End, err
	}
	if bytes.HasPrefix(firstKey, current.Start) {
		return current.Start, nil
	}
	// A read of one value of the first column should need one range.
	if prefix := firstKey[:encoding.GetPrefixLength(firstKey)]; current.Contains(prefix) {
		return prefix, nil
	}
	return firstKey, nil
}
