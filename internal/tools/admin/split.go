package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/google/btree"
	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/meta/ranges"
)

const (
	// MaxRangeCount is the largest number of ranges that an index can be split into at once.
	MaxRangeCount = 1_000_000
	// candidatesPerRange is the number of candidate split keys per resulting range. More give more even ranges.
	candidatesPerRange = 8
	// maxPiecesPerRange keeps the candidates of one range within what a store returns. Larger counts take two passes.
	maxPiecesPerRange  = 4096
	maxCandidateCount  = 1 << 50
	maxKeysPerEdit     = 20_000
	maxSpansPerRequest = 64
	maxParallelCalls   = 128
	// storeTimeout is how long a call to a group is repeated.
	storeTimeout = 20 * time.Second
)

// Split splits each index of a table into count ranges of about equal size. Existing boundaries stay,
// so an index that has more ranges keeps them; it gets fewer only if it has too few distinct keys.
func (c *Client) Split(ctx context.Context, tableName string, count int, progress Progress) error {
	if count < 1 || count > MaxRangeCount {
		return fmt.Errorf("the range count is %d, expected 1 to %d", count, MaxRangeCount)
	}
	layout, err := c.GetLayout(ctx, tableName)
	if err != nil {
		return err
	}
	for i := range layout.Indexes {
		stage := fmt.Sprintf("splitting index %d of %d into %d", i+1, len(layout.Indexes), count)
		if err := c.splitIndex(ctx, layout.Indexes[i], count, func(_ string, done, total int) { progress.report(stage, done, total) }); err != nil {
			return err
		}
	}
	return nil
}

// splitIndex makes passes until there are count ranges. One pass falls short where a range needs too many
// pieces, or where a few large rows hold most of its bytes and the others share too few candidates.
func (c *Client) splitIndex(ctx context.Context, targets []rangemap.Range, count int, progress Progress) error {
	for candidateCount, isFirst := count*candidatesPerRange, true; isFirst || len(targets) < count; isFirst = false {
		passCount, passCandidateCount := count, candidateCount
		if coarseCount := count / (maxPiecesPerRange / 4); isFirst && count > maxPiecesPerRange && len(targets) < coarseCount {
			passCount, passCandidateCount = coarseCount, coarseCount*candidatesPerRange
		} else {
			candidateCount = min(candidateCount*candidatesPerRange, maxCandidateCount)
		}
		isExhausted, err := c.splitOnce(ctx, targets, passCount, passCandidateCount, progress)
		if err != nil || isExhausted {
			return err
		}
		view, err := c.getView(ctx)
		if err != nil {
			return err
		}
		index := view.Ranges.GetIndex(encoding.GetIndexID(targets[0].Start))
		if index == nil {
			return errors.New("the index was dropped")
		}
		if index.Len() <= len(targets) && passCandidateCount == maxCandidateCount {
			return fmt.Errorf("the index stays at %d of %d ranges, which are merged as fast as they are split", index.Len(), count)
		}
		targets = slices.Collect(index.All())
	}
	return nil
}

// splitOnce chooses among about candidateCount keys. It reports whether more candidates could not yield a split.
func (c *Client) splitOnce(ctx context.Context, targets []rangemap.Range, count, candidateCount int, progress Progress) (isExhausted bool, err error) {
	// Each range is scanned twice at most: for its size, and for its split keys.
	scannedCount := 0
	reportScans := func(added int) {
		scannedCount += added
		progress.report("splitting", scannedCount, 2*len(targets))
	}
	sizes, err := c.measureRanges(ctx, targets, 0, reportScans)
	if err != nil {
		return false, err
	}
	var totalBytes uint64
	var divided []rangemap.Range
	pieceCounts := apportionPieces(sizes, count)
	for i, target := range targets {
		totalBytes += sizes[i].Bytes
		if pieceCounts[i] > 1 {
			divided = append(divided, target)
		}
	}
	pieceCounts = slices.DeleteFunc(pieceCounts, func(pieceCount int) bool { return pieceCount == 1 })
	reportScans(len(targets) - len(divided))
	splitBytes := max(1, totalBytes/uint64(candidateCount))
	sizes, err = c.measureRanges(ctx, divided, splitBytes, reportScans)
	if err != nil {
		return false, err
	}
	var keys [][]byte
	for i, size := range sizes {
		keys = append(keys, chooseEvenly(size.SplitKeys, pieceCounts[i])...)
	}
	return len(divided) == 0 || len(keys) == 0 && splitBytes == 1, c.SplitAt(ctx, keys)
}

// apportionPieces returns the number of pieces of each range: count in total if there are enough keys.
// If there are more ranges than that already, it divides only those above twice the requested size.
func apportionPieces(sizes []*storepb.SpanSize, count int) []int {
	pieceCounts := slices.Repeat([]int{1}, len(sizes))
	// Each further piece goes to the range whose pieces are the largest.
	getPieceBytes := func(i int) float64 { return float64(sizes[i].Bytes) / float64(pieceCounts[i]) }
	queue := btree.NewG(16, func(a, b int) bool { return cmp.Or(cmp.Compare(getPieceBytes(b), getPieceBytes(a)), a-b) < 0 })
	enqueue := func(i int) {
		if uint64(pieceCounts[i]) < sizes[i].KeyCount {
			queue.ReplaceOrInsert(i)
		}
	}
	var meanBytes float64
	for i, size := range sizes {
		meanBytes += float64(size.Bytes) / float64(count)
		enqueue(i)
	}
	for total := len(sizes); queue.Len() > 0; total++ {
		largest, _ := queue.DeleteMin()
		if total == count || total > count && getPieceBytes(largest) <= 2*meanBytes {
			break
		}
		pieceCounts[largest]++
		enqueue(largest)
	}
	return pieceCounts
}

// chooseEvenly returns the boundaries that divide the intervals between candidates into pieceCount runs.
func chooseEvenly(candidates [][]byte, pieceCount int) [][]byte {
	intervalCount := len(candidates) + 1
	if intervalCount <= pieceCount {
		return candidates
	}
	chosen := make([][]byte, pieceCount-1)
	for i := range chosen {
		chosen[i] = candidates[(i+1)*intervalCount/pieceCount-1]
	}
	return chosen
}

// SplitAt makes a range begin at each key.
func (c *Client) SplitAt(ctx context.Context, keys [][]byte) error {
	return c.editRanges(ctx, keys, func(chunk [][]byte) *metapb.EditRangesCommand { return &metapb.EditRangesCommand{SplitKeys: chunk} })
}

func (c *Client) editRanges(ctx context.Context, keys [][]byte, newCommand func([][]byte) *metapb.EditRangesCommand) error {
	for chunk := range slices.Chunk(keys, maxKeysPerEdit) {
		if err := callMeta(ctx, func(ctx context.Context) error { return c.meta.EditRanges(ctx, newCommand(chunk)) }); err != nil {
			return err
		}
	}
	return nil
}

// measureRanges returns the size of each target, and calls reportScans, one call at a time, as they arrive.
func (c *Client) measureRanges(ctx context.Context, targets []rangemap.Range, splitBytes uint64, reportScans func(int)) ([]*storepb.SpanSize, error) {
	view, err := c.getView(ctx)
	if err != nil {
		return nil, err
	}
	byGroup := map[uint32][]int{}
	for i, target := range targets {
		if current, found := view.Ranges.Find(target.Start); found {
			target = current // The balancer may have moved it.
		}
		byGroup[target.GroupID] = append(byGroup[target.GroupID], i)
	}
	results := make([]*storepb.SpanSize, len(targets))
	var mutex sync.Mutex
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxParallelCalls)
	for groupID, positions := range byGroup {
		calls.Go(func() error {
			for chunk := range slices.Chunk(positions, maxSpansPerRequest) {
				request := &storepb.MeasureRequest{GroupId: groupID, SplitBytes: splitBytes}
				for _, i := range chunk {
					request.Spans = append(request.Spans, &storepb.Span{Start: targets[i].Start, End: targets[i].End})
				}
				var sizes []*storepb.SpanSize
				if err := repeatCall(ctx, func() (err error) {
					sizes, err = ranges.MeasureSpans(ctx, c.node, view.Topology, request)
					return err
				}); err != nil {
					return err
				}
				mutex.Lock()
				for j, i := range chunk {
					results[i] = sizes[j]
				}
				reportScans(len(chunk))
				mutex.Unlock()
			}
			return nil
		})
	}
	return results, calls.Wait()
}

// repeatCall repeats a failing call to a store for storeTimeout.
func repeatCall(ctx context.Context, call func() error) error {
	for start := time.Now(); ; {
		err := call()
		if err == nil || time.Since(start) > storeTimeout || wait.Sleep(ctx, 4*pollInterval) != nil {
			return err
		}
	}
}
