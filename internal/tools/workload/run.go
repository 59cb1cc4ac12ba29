package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

// RunOptions configures a run. Only DSNs is required.
type RunOptions struct {
	// DSNs share the connections evenly. A broken connection moves on to the next DSN.
	DSNs []string
	// PeerDSNs are other gateways. Each gets one connection that rereads writes as soon as they are acknowledged.
	PeerDSNs []string
	// Balance pairs each connection with one to another gateway, of PeerDSNs if there are any, which takes
	// over as the first becomes slower. It is off because it doubles the connections and hides a slow gateway
	// from the result; set it to measure what an application's pool would see (journal/decisions/client-balancing.md).
	Balance bool
	// Mix is one of ListMixes. The default is peak.
	Mix string
	// Rate is this driver's reads per second in an open loop, and writes come on top.
	// Zero runs a closed loop.
	Rate float64
	// WriteRate, unless 0, replaces the writes per second that Mix gives an open loop.
	WriteRate float64
	// Surge raises both rates at the start of the measurement.
	Surge Surge
	// RetriesRefusals repeats a request at once after SQLSTATE 53000, until Timeout. Its latency includes all attempts.
	RetriesRefusals bool
	// ConnectionCount is 64 by default. An open loop opens WriteConnectionCount more for writes
	// (by default a quarter as many), so that blocked writes do not delay reads.
	ConnectionCount, WriteConnectionCount int
	// Warmup precedes Duration (10 s by default). Its answers are verified but not measured.
	Warmup, Duration time.Duration
	// StartTime is the start of the warmup, shared by all shards. The default is once connected.
	StartTime time.Time
	Shard     Shard
	// Literal sends SQL text with the values inlined instead of prepared statements.
	Literal bool
	// PageLimit, JoinLimit and WriteLimit are the latency limits, 20, 50 and 50 ms by default.
	PageLimit, JoinLimit, WriteLimit time.Duration
	// Timeout ends a request and its connection. The default is 10 s.
	Timeout time.Duration
	// MaxQueueDelay is how long an open-loop request waits for a free connection before it is
	// dropped as a miss. The default is 1 s.
	MaxQueueDelay time.Duration
	// Seed determines the requests. The default is random.
	Seed uint64
	// WriteLogPath, if set, records every write, for VerifyWrites.
	WriteLogPath string
	// SkipsAudit leaves AuditSale to the caller.
	SkipsAudit bool

	// OnMeasurementStart and OnMeasurementEnd are called at the bounds of Duration.
	OnMeasurementStart, OnMeasurementEnd func()
	// OnSecond receives each measured second, one second after its end.
	OnSecond func(Second)
	// OnInterval receives, after each Interval of Duration, the requests that ended in it. The result has no Errors and no Timeline.
	OnInterval func(*Result)
	Interval   time.Duration
}

func (o *RunOptions) normalize() error {
	if len(o.DSNs) == 0 {
		return errNoDSN
	}
	if min(o.Rate, o.WriteRate) < 0 || min(o.ConnectionCount, o.WriteConnectionCount) < 0 || min(o.Warmup, o.Duration, o.PageLimit, o.JoinLimit, o.WriteLimit, o.Timeout, o.MaxQueueDelay) < 0 {
		return errors.New("the rate, connection counts, durations and limits must not be negative")
	}
	if o.Balance && len(o.DSNs)+len(o.PeerDSNs) < 2 {
		return errors.New("--balance needs a second --dsn or a --peer-dsn")
	}
	o.Mix = cmp.Or(o.Mix, "peak")
	o.ConnectionCount = cmp.Or(o.ConnectionCount, 64)
	o.WriteConnectionCount = cmp.Or(o.WriteConnectionCount, max(4, o.ConnectionCount/4))
	o.Duration = cmp.Or(o.Duration, 10*time.Second)
	o.Interval = cmp.Or(o.Interval, o.Duration)
	o.PageLimit = cmp.Or(o.PageLimit, 20*time.Millisecond)
	o.JoinLimit = cmp.Or(o.JoinLimit, 50*time.Millisecond)
	o.WriteLimit = cmp.Or(o.WriteLimit, 50*time.Millisecond)
	o.Timeout = cmp.Or(o.Timeout, 10*time.Second)
	o.MaxQueueDelay = cmp.Or(o.MaxQueueDelay, time.Second)
	o.Seed = cmp.Or(o.Seed, rand.Uint64())
	o.Shard = o.Shard.normalize()
	return nil
}

var errNoDSN = errors.New("at least one DSN is required")

// driver holds what the workers of a run share.
type driver struct {
	options  RunOptions
	mix      mix
	shop     *shop.Shop
	clock    clock
	writer   *writer
	recorder *recorder
	// writtenCustomerIDs passes acknowledged writes to the freshness checks that are idle.
	writtenCustomerIDs chan int64
}

// Run drives a mix against a shop that Load has loaded. Errors of single requests and wrong
// answers are counted in the result; see Result.GetWrongAnswerError. If ctx ends early, the
// result covers the time until then.
func Run(ctx context.Context, options RunOptions) (*Result, error) {
	if err := options.normalize(); err != nil {
		return nil, err
	}
	d := &driver{options: options, writtenCustomerIDs: make(chan int64)}
	var err error
	d.mix, err = findMix(options.Mix)
	if err != nil {
		return nil, err
	}
	var hasSale bool
	d.shop, hasSale, err = openShop(ctx, options.DSNs[0])
	if err != nil {
		return nil, err
	}
	if d.mix.isSale && !hasSale {
		return nil, ErrNoSale
	}
	ctx, closeConnections := context.WithCancelCause(ctx)
	defer closeConnections(nil)
	workers := d.createWorkers()
	if err := connectWorkers(ctx, workers); err != nil {
		return nil, err
	}
	log, err := createWriteLog(options.WriteLogPath)
	if err != nil {
		return nil, err
	}
	d.clock.start = time.Now()
	if !options.StartTime.IsZero() {
		// Adding the offset keeps the monotonic reading.
		d.clock.start = d.clock.start.Add(options.StartTime.Sub(d.clock.start))
	}
	d.writer = &writer{shop: d.shop, shard: options.Shard, clock: d.clock, log: log, abortRun: closeConnections, reservedIDs: map[int64]struct{}{}}
	if d.mix.isSale {
		d.writer.restocker = &restocker{}
	}
	d.recorder = newRecorder(&d.options)
	result := d.run(ctx, workers)
	if cause := context.Cause(ctx); errors.Is(cause, errWriteLog) {
		return result, errors.Join(cause, log.close())
	}
	if d.mix.isSale && !options.SkipsAudit && options.Shard.Index == 0 && ctx.Err() == nil {
		result.AuditedOrderCount, err = auditSale(ctx, options.DSNs, d.shop)
		if errors.Is(err, ErrWrongAnswer) {
			d.recorder.recordWrongAnswer(err)
			err = nil
		}
	}
	return result, errors.Join(err, log.close())
}

func newGateways(dsns []string) (gateways []*gateway) {
	for _, dsn := range dsns {
		gateways = append(gateways, &gateway{dsn: dsn})
	}
	return gateways
}

// newConnections spreads the workers evenly over gateways, and the alternates of each gateway evenly over the others.
func (d *driver) newConnections(workerIndex int, gateways, peers []*gateway) []*connection {
	primary := &connection{gateways: gateways, gatewayIndex: d.options.Shard.Index + workerIndex}
	if !d.options.Balance {
		return []*connection{primary}
	}
	if len(peers) == 0 {
		peers = slices.DeleteFunc(slices.Clone(gateways), func(other *gateway) bool { return other == primary.getGateway() })
	}
	return []*connection{primary, {gateways: peers, gatewayIndex: workerIndex / len(gateways)}}
}

func (d *driver) createWorkers() []*worker {
	var workers []*worker
	gateways, peers := newGateways(d.options.DSNs), newGateways(d.options.PeerDSNs)
	var streamCount uint64
	newRandom := func() *rand.Rand {
		streamCount++
		return rand.New(rand.NewPCG(d.options.Seed, uint64(d.options.Shard.Index)<<32|streamCount))
	}
	addWorkers := func(count int, schedule *schedule, writeProbability float64, statements []*statement) {
		for range count {
			workers = append(workers, &worker{
				driver: d, random: newRandom(), schedule: schedule, writeProbability: writeProbability, statements: statements,
				connections: d.newConnections(len(workers), gateways, peers), page: pageChecker{shop: d.shop},
			})
		}
	}
	options, writesPerRead, readStatements := &d.options, d.mix.writesPerRead, d.mix.getReadStatements()
	switch {
	case options.Rate > 0:
		addWorkers(options.ConnectionCount, newSchedule(options, options.Rate, newRandom()), 0, readStatements)
		if writeRate := cmp.Or(options.WriteRate, options.Rate*writesPerRead); writeRate > 0 {
			addWorkers(options.WriteConnectionCount, newSchedule(options, writeRate, newRandom()), 1, d.mix.getWriteStatements())
		}
	case writesPerRead > 0:
		addWorkers(options.ConnectionCount, nil, writesPerRead/(1+writesPerRead), slices.Concat(readStatements, d.mix.getWriteStatements()))
	default:
		addWorkers(options.ConnectionCount, nil, 0, readStatements)
	}
	for index := range peers {
		workers = append(workers, &worker{
			driver: d, checksFreshness: true, statements: []*statement{pageQueries[operationNewest].statement},
			connections: []*connection{{gateways: peers, gatewayIndex: index}}, page: pageChecker{shop: d.shop},
		})
	}
	return workers
}

func connectWorkers(ctx context.Context, workers []*worker) error {
	var group errgroup.Group
	group.SetLimit(32)
	for _, w := range workers {
		for _, c := range w.connections {
			group.Go(func() error { return w.connect(ctx, c) })
		}
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("open %d connections: %w", len(workers), err)
	}
	return nil
}

func (d *driver) getEnd() time.Duration { return d.options.Warmup + d.options.Duration }

func (d *driver) run(ctx context.Context, workers []*worker) *Result {
	var group, freshnessChecks sync.WaitGroup
	d.clock.sleepUntil(ctx, 0)
	for _, w := range workers {
		if w.checksFreshness {
			freshnessChecks.Go(func() { w.checkFreshness(ctx) })
		} else {
			group.Go(func() { w.run(ctx) })
		}
	}
	exportContext, stopExports := context.WithCancel(ctx)
	if d.mix.hasExports {
		for index, exportClient := range []ExportClient{FastClient, SlowClient, StalledClient} {
			group.Go(func() { d.repeatExport(exportContext, exportClient, index) })
		}
	}
	if d.options.OnInterval != nil {
		group.Go(func() { d.reportIntervals(ctx) })
	}
	measuredDuration := d.observeMeasurement(ctx)
	stopExports()
	group.Wait()
	close(d.writtenCustomerIDs)
	freshnessChecks.Wait()
	return d.recorder.finish(d.clock.start.Add(d.options.Warmup), measuredDuration)
}

// observeMeasurement makes the callbacks, and returns the measured duration when it has ended.
func (d *driver) observeMeasurement(ctx context.Context) time.Duration {
	options := &d.options
	if !d.clock.sleepUntil(ctx, options.Warmup) {
		return 0
	}
	if options.OnMeasurementStart != nil {
		options.OnMeasurementStart()
	}
	for index := 0; options.OnSecond != nil; index++ {
		reportTime := options.Warmup + time.Duration(index+2)*time.Second
		if reportTime > d.getEnd() || !d.clock.sleepUntil(ctx, reportTime) {
			break
		}
		options.OnSecond(d.recorder.getSecond(index))
	}
	d.clock.sleepUntil(ctx, d.getEnd())
	measuredDuration := min(d.clock.getElapsed()-options.Warmup, options.Duration)
	if options.OnMeasurementEnd != nil {
		options.OnMeasurementEnd()
	}
	return measuredDuration
}

func (d *driver) reportIntervals(ctx context.Context) {
	startTime, interval := d.options.Warmup, d.options.Interval
	for dueTime := startTime + interval; dueTime <= d.getEnd() && d.clock.sleepUntil(ctx, dueTime); dueTime += interval {
		now := d.clock.getElapsed()
		d.options.OnInterval(d.recorder.finishInterval(now - startTime))
		startTime = now
	}
}

// repeatExport runs exports of one client type back to back until ctx ends.
func (d *driver) repeatExport(ctx context.Context, exportClient ExportClient, dsnIndex int) {
	for ; ctx.Err() == nil; dsnIndex++ {
		result, err := runExport(ctx, d.shop, d.options.DSNs[dsnIndex%len(d.options.DSNs)], ExportOptions{Client: exportClient})
		if ctx.Err() != nil && !errors.Is(err, ErrWrongAnswer) {
			err = nil
		}
		d.recorder.recordExport(exportClient, result, err)
		if err != nil {
			sleep(ctx, reconnectDelay)
		}
	}
}
