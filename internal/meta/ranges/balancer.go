package ranges

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

const (
	minRoundInterval = time.Second
	// roundIntervalPerRange lengthens the rounds of a large cluster, since each visits every range.
	roundIntervalPerRange = 10 * time.Microsecond
	// maxQueuedSamples bounds the samples that wait for the next round.
	maxQueuedSamples = 1 << 19
	// scrubBytesPerSecond bounds the scans that no decision is waiting for.
	scrubBytesPerSecond       = 1 << 20
	maxConcurrentMeasurements = 64
	measureTimeout            = time.Minute
)

// Balancer splits, merges and moves ranges by size and load, for one period of leadership. Stores do
// not know range boundaries, so it attributes their sampled keys to ranges. See plan for the policy.
type Balancer struct {
	cluster Cluster
	config  BalancerConfig
	random  *rand.Rand
	// measure is MeasureSpans and its duration, unless a test replaces it.
	measure  func(context.Context, *storepb.MeasureRequest) ([]*storepb.SpanSize, time.Duration, error)
	indexes  map[uint32]*indexStatistics
	hotSince map[uint32]time.Time
	// scrubBudget is in bytes, and is negative after a scan that exceeded it.
	scrubBudget float64
	surveys     map[uint32]*survey
	// The groups up to lastFilledGroupID have their share of the ranges. If fillGoalID is higher, those up to it are being filled.
	lastFilledGroupID, fillGoalID uint32
	// settledGroupCount is the number of healthy groups if the last round found nothing to do, and otherwise 0.
	settledGroupCount atomic.Int64
	progress          atomic.Pointer[metapb.BalancingProgress]

	// pauseMutex guards pauseDeadline, and is held while edits are proposed.
	pauseMutex    wait.Mutex
	pauseDeadline time.Time

	mutex       sync.Mutex
	samples     []*storepb.LoadSample
	rangeCounts map[uint32]RangeCounts
	storeLoads  map[uint32]StoreLoad
	drains      map[uint32]drain
}

// NewBalancer returns a balancer to which the sizes of all existing ranges are unknown.
func NewBalancer(cluster Cluster, config BalancerConfig) *Balancer {
	config.setDefaults()
	b := &Balancer{cluster: cluster, config: config, hotSince: map[uint32]time.Time{}, random: rand.New(rand.NewPCG(rand.Uint64(), 0))}
	b.surveys, b.storeLoads = map[uint32]*survey{}, map[uint32]StoreLoad{}
	b.measure = func(ctx context.Context, request *storepb.MeasureRequest) ([]*storepb.SpanSize, time.Duration, error) {
		start := time.Now()
		sizes, err := MeasureSpans(ctx, cluster.Node, cluster.Machine.GetView().Topology, request)
		return sizes, time.Since(start), err
	}
	return b
}

// Run balances until ctx ends.
func (b *Balancer) Run(ctx context.Context) {
	for last := time.Now(); ; {
		interval := max(minRoundInterval, time.Duration(b.cluster.Machine.GetView().Ranges.Len())*roundIntervalPerRange)
		if wait.Sleep(ctx, interval) != nil {
			return
		}
		now := time.Now()
		if err := b.runRound(ctx, now, now.Sub(last)); err != nil && ctx.Err() == nil {
			slog.Warn("balancing ranges failed", "error", err)
		}
		last = now
	}
}

// followView aligns the statistics with the indexes in the catalog, and with the dropped ones that a draining group has, and
// returns both. The sizes of a new index are unknown, since a job may have filled it.
func (b *Balancer) followView(view *feed.View, now time.Time) (indexes, dropped []*indexStatistics) {
	current := map[uint32]*indexStatistics{}
	followIndex := func(indexID uint32, isNamed bool) *indexStatistics {
		x := b.indexes[indexID]
		// An index gets its name when its backfill is published.
		if x == nil || !x.isNamed && isNamed {
			x = newIndexStatistics(indexID, view.Ranges.GetIndex(indexID), false)
			x.isNamed = isNamed
		}
		x.realign(view.Ranges.GetIndex(indexID), now.Add(mergeDelay))
		current[indexID] = x
		return x
	}
	for _, table := range view.Catalog.Tables {
		for _, index := range table.Indexes {
			indexes = append(indexes, followIndex(index.Id, index.Name != ""))
		}
	}
	for _, indexID := range b.cluster.Machine.ListDroppedIndexesToDrain() {
		// The list can be newer than view.
		if current[indexID] == nil && view.Ranges.GetIndex(indexID) != nil {
			dropped = append(dropped, followIndex(indexID, false))
		}
	}
	b.indexes = current
	return indexes, dropped
}

// followMoves marks the ranges that transfers move, and notes the moves that have failed since the last round.
func (b *Balancer) followMoves(transfers []*metapb.MoveRecord, now time.Time) {
	var unswitched []indexedRange
	for _, x := range b.indexes {
		x.isMoving = false
		for i := range x.ranges {
			r := &x.ranges[i]
			if r.getFutureOwner() != r.GroupID {
				unswitched = append(unswitched, indexedRange{r, x})
			} else if r.destinationID != 0 {
				r.reportedAt = now.Add(diskReportDelay)
			}
			r.destinationID = 0
		}
	}
	for _, record := range transfers {
		for _, span := range record.Move.Spans {
			x := b.indexes[encoding.GetIndexID(span.Start)]
			if x == nil {
				continue
			}
			for i := x.findRange(span.Start); i < len(x.ranges) && bytes.Compare(x.ranges[i].Start, span.End) < 0; i++ {
				if x.ranges[i].GroupID == record.Move.SourceGroupId {
					x.ranges[i].destinationID, x.isMoving = record.Move.DestinationGroupId, true
				}
			}
		}
	}
	for _, r := range unswitched {
		if r.destinationID == 0 {
			r.movableAt, r.index.retryAt = now.Add(moveRetryDelay), now.Add(moveRetryDelay)
		}
	}
}

func (b *Balancer) runRound(ctx context.Context, now time.Time, elapsed time.Duration) error {
	// The moves are read before the view, so that a switch in between cannot go unnoticed by both.
	transfers := slices.DeleteFunc(b.cluster.Machine.ListMoves(), func(record *metapb.MoveRecord) bool {
		return record.Phase != metapb.MovePhase_MOVE_PHASE_TRANSFERRING
	})
	// An operator's command has a layout of its own in mind.
	isOperatorMoving := slices.ContainsFunc(transfers, func(record *metapb.MoveRecord) bool { return !record.Automatic })
	view := b.cluster.Machine.GetView()
	indexes, dropped := b.followView(&view, now)
	followed := slices.Concat(indexes, dropped)
	b.followMoves(transfers, now)
	healthyIDs := b.listHealthyGroups(view.Topology)
	healthyCount := len(healthyIDs)
	b.applySamples()
	b.surveyGroups(ctx, now, view.Topology, followed)
	for _, x := range followed {
		x.endRound(elapsed)
	}
	b.publishRangeCounts(indexes)
	utilizations, totals := b.updateStoreLoads(view.Topology, elapsed), sumGroupTotals(followed, len(view.Topology.Groups))
	isDraining := b.trackDrains(now, view.Topology, totals)
	defer func() { b.updateProgress(uint64(b.estimateRemainingBytes(view.Topology, totals)), elapsed) }()
	p := newPlan(b.config, now, b.random, view.Topology, healthyIDs, followed)
	if len(p.groupIDs) == 0 || b.config.Disabled {
		return nil
	}

	if err := b.trackFilling(ctx, view.Topology, healthyCount, indexes); err != nil {
		return err
	}
	p.setUtilizations(utilizations)
	p.setFreeSpace(func(groupID uint32) float64 { return b.getFreeDiskShare(view.Topology.GetGroup(groupID)) })
	p.setSpareBytes(b.cluster.GetDiskUsage, followed)
	b.random.Shuffle(len(indexes), func(i, j int) { indexes[i], indexes[j] = indexes[j], indexes[i] })
	if b.wasPausedSince(now.Add(-elapsed)) {
		p.planDuringPause(indexes, len(transfers) > 0)
		return b.executePlan(ctx, p)
	}
	b.scrubBudget = min(b.scrubBudget, 0) + scrubBytesPerSecond*elapsed.Seconds()
	for _, x := range indexes {
		p.splitLargeRanges(x)
		if isDraining && !isOperatorMoving {
			p.evacuateRanges(x, p.isDraining)
		}
		if !x.isLoading && !isOperatorMoving {
			p.shedData(x)
			floor := b.cluster.Machine.GetRangeFloor(x.id)
			p.balanceData(x, floor)
			p.mergeSmallRanges(x, floor)
		}
		b.scrubBudget = p.scrub(x, b.scrubBudget)
	}
	if !isOperatorMoving {
		for _, x := range dropped {
			p.evacuateRanges(x, p.isDraining)
		}
		p.balanceLoad(indexes, b.hotSince)
	}
	b.settledGroupCount.Store(0)
	if len(transfers)+len(p.moves)+len(p.splitKeys) == 0 && !p.hasPendingDecision && !b.isFilling() && !isDraining && !slices.ContainsFunc(indexes, p.isUnsettled) {
		b.settledGroupCount.Store(int64(healthyCount))
	}
	return b.executePlan(ctx, p)
}

// IsSettled reports whether the last round saw all groups healthy, and found no range to split or move.
func (b *Balancer) IsSettled() bool {
	return b.config.Disabled || int(b.settledGroupCount.Load()) == len(b.cluster.Machine.GetView().Topology.ListGroups())
}

func (b *Balancer) applySamples() {
	b.mutex.Lock()
	samples := b.samples
	b.samples = nil
	b.mutex.Unlock()
	for _, sample := range samples {
		if len(sample.Key) >= encoding.IndexIDLength {
			if x := b.indexes[encoding.GetIndexID(sample.Key)]; x != nil {
				x.addSample(sample)
			}
		}
	}
}

func (b *Balancer) listHealthyGroups(topology *feed.Topology) (groupIDs []uint32) {
	for _, group := range topology.ListGroups() {
		if status := b.cluster.GetGroupStatus(group.Id); status.LeaderStoreID != 0 && !status.UnderReplicated && b.cluster.Machine.CanOwnRanges(group.Id) {
			groupIDs = append(groupIDs, group.Id)
		}
	}
	return groupIDs
}

// getFreeDiskShare returns the free share of the fullest disk that holds a replica of group.
func (b *Balancer) getFreeDiskShare(group *feed.Group) float64 {
	freeShare := 1.0
	for _, storeID := range group.StoreIds {
		if disk := b.cluster.GetDiskUsage(storeID); disk.CapacityBytes > 0 {
			freeShare = min(freeShare, float64(disk.AvailableBytes)/float64(disk.CapacityBytes))
		}
	}
	return freeShare
}

func (b *Balancer) executePlan(ctx context.Context, p *plan) error {
	// After a switch, the source would report an empty range.
	p.measurements = slices.DeleteFunc(p.measurements, func(m measurement) bool { return m.target.destinationID != 0 })
	if len(p.moves) > 0 {
		slog.Info("moving ranges", "move_count", len(p.moves))
		if err := b.cluster.Propose(ctx, metapb.MethodBeginMoves, &metapb.BeginMovesCommand{Moves: p.moves, Automatic: true}, nil); err != nil {
			return err
		}
	}
	splitKeys, measureErr := b.measureRanges(ctx, p.now, p.measurements)
	edits := &metapb.EditRangesCommand{SplitKeys: append(splitKeys, p.splitKeys...), MergeKeys: p.mergeKeys, Automatic: true}
	return cmp.Or(b.proposeEdits(ctx, p.now, edits), measureErr)
}

// measureRanges makes one request per group and split size, and returns the split keys of the ranges
// that proved too large.
func (b *Balancer) measureRanges(ctx context.Context, now time.Time, measurements []measurement) (splitKeys [][]byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, measureTimeout)
	defer cancel()
	type requestKey struct {
		groupID    uint32
		splitBytes uint64
	}
	batches := map[requestKey][]*rangeStatistics{}
	for _, m := range measurements {
		key := requestKey{m.target.GroupID, m.splitBytes}
		batches[key] = append(batches[key], m.target)
	}
	topology := b.cluster.Machine.GetView().Topology
	groupsPerStore := max(len(topology.ListGroups())/max(len(topology.ListStores()), 1), 1)
	var calls errgroup.Group
	var mutex sync.Mutex
	calls.SetLimit(maxConcurrentMeasurements)
	for key, targets := range batches {
		calls.Go(func() error {
			request := &storepb.MeasureRequest{GroupId: key.groupID, SplitBytes: key.splitBytes}
			for _, target := range targets {
				request.Spans = append(request.Spans, target.getSpan())
			}
			sizes, duration, err := b.measure(ctx, request)
			mutex.Lock()
			defer mutex.Unlock()
			b.surveys[key.groupID].recordDuration(now, duration, len(targets), groupsPerStore)
			for i, size := range sizes {
				targets[i].setMeasurement(size)
				if key.splitBytes > 0 && size.Bytes > 2*key.splitBytes {
					splitKeys = append(splitKeys, size.SplitKeys...)
					targets[i].isUnsplittable = len(size.SplitKeys) == 0
				}
			}
			return err
		})
	}
	err = calls.Wait()
	return splitKeys, err
}
