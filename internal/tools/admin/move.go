package admin

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/meta/state"
)

const (
	// maxMovesPerBatch leaves capacity in meta for the balancer and for other commands.
	maxMovesPerBatch = state.MaxActiveMoves / 2
	maxSpansPerMove  = 128
	// moveStallTimeout is how long moves may keep being cancelled before MoveRanges gives up.
	moveStallTimeout = time.Minute
	// stallTimeout is how long a command waits for moves or a job without progress. It exceeds meta's timeout of one transfer.
	stallTimeout = 11 * time.Minute
)

// Scatter moves each range of a table to another group, at random but evenly, and returns when all have arrived.
func (c *Client) Scatter(ctx context.Context, tableName string, progress Progress) error {
	layout, err := c.GetLayout(ctx, tableName)
	if err != nil {
		return err
	}
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	var targets []rangemap.Range
	for _, index := range layout.Indexes {
		targets = append(targets, assignOwners(index, layout.GroupIDs, random)...)
	}
	return c.MoveRanges(ctx, targets, progress)
}

// assignOwners returns current with new owners, evenly. Many ranges are assigned in random bundles of
// one source, since the ranges of a bundle are one move: 100,000 ranges then need 7,000 moves.
func assignOwners(current []rangemap.Range, groupIDs []uint32, random *rand.Rand) []rangemap.Range {
	const bundlesPerGroup = 16
	assigned := slices.Clone(current)
	random.Shuffle(len(assigned), func(i, j int) { assigned[i], assigned[j] = assigned[j], assigned[i] })
	slices.SortStableFunc(assigned, func(a, b rangemap.Range) int { return cmp.Compare(a.GroupID, b.GroupID) })
	bundles := slices.Collect(slices.Chunk(assigned, max(1, len(assigned)/len(groupIDs)/bundlesPerGroup)))
	sources := make([]uint32, len(bundles))
	for i, bundle := range bundles {
		sources[i] = bundle[0].GroupID
	}
	for i, destination := range chooseDestinations(sources, groupIDs, random) {
		for j := range bundles[i] {
			bundles[i][j].GroupID = destination
		}
	}
	return assigned
}

// chooseDestinations returns a group for each source. The groups' counts differ by at most one, and a
// destination equals its source only if some swaps find no way around that.
func chooseDestinations(sources, groupIDs []uint32, random *rand.Rand) []uint32 {
	const maxSwapCount = 16
	var destinations []uint32
	for len(destinations) < len(sources) {
		for _, i := range random.Perm(len(groupIDs)) {
			destinations = append(destinations, groupIDs[i])
		}
	}
	// Swaps reach the unused end only while every group occurs once, which keeps the counts even.
	swapLimit := max(len(sources), len(groupIDs))
	for i, source := range sources {
		for attempt := 0; attempt < maxSwapCount && destinations[i] == source; attempt++ {
			if j := random.IntN(swapLimit); j >= len(sources) || destinations[i] != sources[j] {
				destinations[i], destinations[j] = destinations[j], destinations[i]
			}
		}
	}
	return destinations[:len(sources)]
}

// MoveRanges moves the keys of each target to the target's GroupID, and returns when each has been there.
// The targets are disjoint, and need not match current boundaries.
func (c *Client) MoveRanges(ctx context.Context, targets []rangemap.Range, progress Progress) error {
	return c.moveRanges(ctx, targets, false, progress)
}

// moveRanges is MoveRanges. An automatic move is cancelled and repeated where another would abort a long transaction.
func (c *Client) moveRanges(ctx context.Context, targets []rangemap.Range, isAutomatic bool, progress Progress) error {
	pending, lastProgress := slices.Clone(targets), time.Now()
	for {
		view, err := c.getView(ctx)
		if err != nil {
			return err
		}
		var batch moveBatch
		previousCount := len(pending)
		pending = slices.DeleteFunc(pending, func(target rangemap.Range) bool { return !batch.add(view, target) })
		doneCount := len(targets) - len(pending)
		progress.report("moving ranges", doneCount, len(targets))
		if len(pending) == 0 {
			return nil
		}
		if i := slices.IndexFunc(pending, func(target rangemap.Range) bool {
			group := view.Topology.GetGroup(target.GroupID)
			return group == nil || group.IsDropped
		}); i >= 0 {
			return fmt.Errorf("group %d does not exist", pending[i].GroupID)
		}
		if len(pending) < previousCount {
			lastProgress = time.Now()
		} else if time.Since(lastProgress) > moveStallTimeout {
			return fmt.Errorf("%d ranges have not moved for %s; see 'ordex admin status' and the log of the meta leader", len(pending), moveStallTimeout)
		}
		if err := c.runMoves(ctx, &metapb.BeginMovesCommand{Moves: batch.moves, Automatic: isAutomatic}, func(spanCount int) {
			progress.report("moving ranges", min(doneCount+spanCount, len(targets)-1), len(targets))
		}); err != nil {
			return err
		}
	}
}

// moveBatch collects the moves that are begun together.
type moveBatch struct {
	moves []*storepb.Move
	// open has the move that still takes spans, by source and destination.
	open map[[2]uint32]*storepb.Move
}

// add adds the parts of target that another group owns, if the batch has capacity, and reports whether there are any.
func (w *moveBatch) add(view *feed.View, target rangemap.Range) (isPending bool) {
	for current := range view.Ranges.Clip(target.Start, target.End) {
		if current.GroupID == target.GroupID {
			continue
		}
		isPending = true
		pair := [2]uint32{current.GroupID, target.GroupID}
		if move := w.open[pair]; move == nil || len(move.Spans) == maxSpansPerMove {
			if len(w.moves) == maxMovesPerBatch {
				continue
			}
			if w.open == nil {
				w.open = map[[2]uint32]*storepb.Move{}
			}
			w.open[pair] = &storepb.Move{SourceGroupId: pair[0], DestinationGroupId: pair[1]}
			w.moves = append(w.moves, w.open[pair])
		}
		w.open[pair].Spans = append(w.open[pair].Spans, &storepb.Span{Start: current.Start, End: current.End})
	}
	return isPending
}

// runMoves begins moves and waits until each has been switched or cancelled, and has ended.
func (c *Client) runMoves(ctx context.Context, command *metapb.BeginMovesCommand, reportEnded func(spanCount int)) error {
	var moveIDs []uint64
	err := callMeta(ctx, func(ctx context.Context) (err error) {
		moveIDs, err = c.meta.BeginMoves(ctx, command)
		return err
	})
	if err != nil {
		return err
	}
	return c.waitForMoves(ctx, moveIDs, func(isActive func(moveID uint64) bool) {
		endedCount := 0
		for i, moveID := range moveIDs {
			if moveID != 0 && !isActive(moveID) {
				endedCount += len(command.Moves[i].Spans)
			}
		}
		reportEnded(endedCount)
	})
}

// listMoves returns the ascending IDs of the moves that have not ended.
func (c *Client) listMoves(ctx context.Context) (activeIDs []uint64, err error) {
	err = callMeta(ctx, func(ctx context.Context) (err error) {
		activeIDs, err = c.meta.ListMoves(ctx)
		return err
	})
	return activeIDs, err
}

// waitForMoves returns once all of moveIDs have ended. It calls observe after each poll.
func (c *Client) waitForMoves(ctx context.Context, moveIDs []uint64, observe func(isActive func(moveID uint64) bool)) error {
	var stall stallDetector
	for range wait.Tick(ctx, pollInterval) {
		activeIDs, err := c.listMoves(ctx)
		if err != nil {
			return err
		}
		isActive := func(moveID uint64) bool {
			_, found := slices.BinarySearch(activeIDs, moveID)
			return found
		}
		observe(isActive)
		if !slices.ContainsFunc(moveIDs, isActive) {
			return nil
		}
		// The end of an earlier move is progress too, since moves queue for their stores.
		remainingCount, _ := slices.BinarySearch(activeIDs, slices.Max(moveIDs)+1)
		if stall.isStalled(fmt.Sprint(remainingCount)) {
			return fmt.Errorf("none of %d moves has ended for %s; see 'ordex admin status' and the log of the meta leader", remainingCount, stallTimeout)
		}
	}
	return context.Cause(ctx)
}

// stallDetector follows the state of something that a command waits for.
type stallDetector struct {
	state      string
	changeTime time.Time
}

// isStalled reports whether state, which is not empty, has been the same for stallTimeout.
func (d *stallDetector) isStalled(state string) bool {
	if state != d.state {
		d.state, d.changeTime = state, time.Now()
	}
	return time.Since(d.changeTime) > stallTimeout
}

// Merge merges neighboring ranges until each index of a table has at most count.
func (c *Client) Merge(ctx context.Context, tableName string, count int, progress Progress) error {
	if count < 1 {
		return fmt.Errorf("the range count is %d, expected at least 1", count)
	}
	layout, err := c.GetLayout(ctx, tableName)
	if err != nil {
		return err
	}
	var runs [][]rangemap.Range
	for _, index := range layout.Indexes {
		for i := 0; i < count && len(index) > count; i++ {
			runs = append(runs, index[i*len(index)/count:(i+1)*len(index)/count])
		}
	}
	return c.MergeRanges(ctx, runs, progress)
}

// MergeRanges makes one range of each run of neighbors, in the group of the run's first range.
func (c *Client) MergeRanges(ctx context.Context, runs [][]rangemap.Range, progress Progress) error {
	var targets []rangemap.Range
	var keys [][]byte
	for _, run := range runs {
		targets = append(targets, rangemap.Range{Start: run[0].Start, End: run[len(run)-1].End, GroupID: run[0].GroupID})
		for _, merged := range run[1:] {
			keys = append(keys, merged.Start)
		}
	}
	if err := c.MoveRanges(ctx, targets, progress); err != nil {
		return err
	}
	return c.editRanges(ctx, keys, func(chunk [][]byte) *metapb.EditRangesCommand { return &metapb.EditRangesCommand{MergeKeys: chunk} })
}
